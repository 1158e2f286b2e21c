#include "sql/functions/regular_expression.h"

#include <cwctype>
#include <mutex>

#include "common/computation.h"
#include "common/hash_map.h"
#include "common/query_memory.h"
#include "sql/functions/pattern_cost.h"
#include "sql/functions/string_functions.h"
#include "sql/types/container_text.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

using std::string_view;

constexpr size_t kMaxCachedCount = 32;
constexpr size_t kMaxPatternSize = 1 << 16;
constexpr size_t kMaxTranslatedSize = 4 << 20;
// A class such as \w translates to thousands of ranges, and a bound multiplies them.
constexpr size_t kMaxOnLoopCompilationSize = 1024;
constexpr size_t kCompilationCostPerByte = 256;  // For AddWork().

Error MakeUnsupportedError(string_view construct) {
  return MakeError(sql_state::kFeatureNotSupported, "{} is not supported in a regular expression",
                   construct);
}

Error MakeInvalidError(string_view reason) {
  return MakeError(sql_state::kInvalidRegularExpression, "invalid regular expression: {}", reason);
}

// The members of a character class, and the other characters, as ranges of a bracket expression.
struct CharacterClass {
  const char* name;
  std::once_flag build_flag;
  std::array<std::string, 2> ranges;  // The second element is the complement.
};

void BuildRanges(CharacterClass& character_class) {
  constexpr char32_t kCodePointCount = 0x110000;
  const std::string_view name = character_class.name;
  const locale_t locale = GetUnicodeLocale();
  const wctype_t type = wctype_l(name == "word" ? "alnum" : character_class.name, locale);
  // PostgreSQL defines these three without the locale.
  const auto is_member = [&](char32_t character) {
    if (name == "ascii") return character < 0x80;
    if (name == "blank") return character == ' ' || character == '\t';
    if (name == "cntrl") return character < 0x20 || (character >= 0x7f && character < 0xa0);
    return iswctype_l(character, type, locale) != 0 || (character == '_' && name == "word");
  };
  for (char32_t begin = 0, end = 0; begin < kCodePointCount; begin = end) {
    const bool is_included = is_member(begin);
    while (end < kCodePointCount && is_member(end) == is_included) ++end;
    character_class.ranges[is_included ? 0 : 1] +=
        fmt::format("\\x{{{:x}}}-\\x{{{:x}}}", uint32_t{begin}, uint32_t{end} - 1);
  }
}

Result<string_view> GetClassRanges(string_view name, bool is_complement) {
  static auto* const classes = new std::array<CharacterClass, 14>{{{"alnum"},
                                                                   {"alpha"},
                                                                   {"ascii"},
                                                                   {"blank"},
                                                                   {"cntrl"},
                                                                   {"digit"},
                                                                   {"graph"},
                                                                   {"lower"},
                                                                   {"print"},
                                                                   {"punct"},
                                                                   {"space"},
                                                                   {"upper"},
                                                                   {"word"},
                                                                   {"xdigit"}}};
  for (CharacterClass& character_class : *classes) {
    if (character_class.name != name) continue;
    std::call_once(character_class.build_flag, BuildRanges, character_class);
    return string_view(character_class.ranges[is_complement ? 1 : 0]);
  }
  return MakeInvalidError("invalid character class");
}

// RE2's word boundaries know only ASCII. This puts each character between two copies of an ASCII
// byte of its class, at which the boundaries and the line anchors are right.
class PaddedText {
 public:
  // A surrogate, which no text contains. It precedes each character, so that only an empty match
  // can start within the padding.
  static constexpr string_view kMarker = "\xed\xa0\x80";
  static constexpr string_view kMarkerPattern = "\\x{d800}";

  explicit PaddedText(string_view text) : original_(text) {
    memory_charge_.SetSize(text.size() * (kPaddingSize + 1));
    while (!text.empty()) {
      AddWork(32);
      const char32_t character = ConsumeCharacter(text);
      char padding = character == '\n' ? '\n' : ' ';
      if (character == '_' || iswalnum_l(character, GetUnicodeLocale()) != 0) padding = '_';
      AppendCharacter(character, text_.append(1, padding).append(kMarker));
      text_ += padding;
    }
  }

  // As RE2::Match() on the original text. Requires: `offset` does not decrease between calls.
  bool FindMatch(const RE2& program, size_t offset, std::span<re2::StringPiece> groups) {
    while (cursor_.original_offset < offset) AdvanceCursor(cursor_);
    while (program.Match(text_, cursor_.padded_offset, text_.size(), RE2::UNANCHORED, groups.data(),
                         static_cast<int>(groups.size()))) {
      SeekCursor(cursor_, groups[0].begin());
      if (text_.data() + cursor_.padded_offset != groups[0].begin()) continue;
      for (re2::StringPiece& group : groups) {
        if (group.data() == nullptr) continue;
        Cursor cursor = cursor_;
        const size_t begin = SeekCursor(cursor, group.begin());
        group = original_.substr(begin, SeekCursor(cursor, group.end()) - begin);
      }
      return true;
    }
    return false;
  }

 private:
  static constexpr size_t kPaddingSize = kMarker.size() + 2;

  struct Cursor {
    size_t original_offset = 0;
    size_t padded_offset = 0;
  };

  void AdvanceCursor(Cursor& cursor) const {
    AddWork(8);
    const size_t size = TakeCharacters(original_.substr(cursor.original_offset), 1).size();
    cursor.original_offset += size;
    cursor.padded_offset += size + kPaddingSize;
  }

  // Moves to the first character at or after `position` in `text_`, and returns its original
  // offset.
  size_t SeekCursor(Cursor& cursor, const char* position) const {
    while (text_.data() + cursor.padded_offset < position) AdvanceCursor(cursor);
    return cursor.original_offset;
  }

  string_view original_;
  std::string text_;
  MemoryCharge memory_charge_;
  Cursor cursor_;
};

// Rewrites a pattern in RE2's syntax, for a PaddedText if `is_padded`.
class PatternTranslator {
 public:
  PatternTranslator(string_view pattern, const RE2::Options& options, bool is_padded = false)
      : rest_(pattern),
        is_padded_(is_padded),
        is_multiline_(!options.dot_nl()),
        ignores_case_(!options.case_sensitive()),
        output_(is_multiline_ ? "(?m)" : "") {}

  bool HasGreedyOperator() const { return has_greedy_; }
  bool HasLazyQuantifier() const { return has_lazy_; }
  bool HasWordBoundary() const { return has_word_boundary_; }
  const std::vector<PatternToken>& GetTokens() const { return tokens_; }

  Result<std::string> Translate() {
    if (rest_.starts_with("(?i)")) output_ += Take(4);
    while (!rest_.empty()) {
      const size_t token_offset = output_.size();
      const bool is_character = StartsWithCharacter();
      const bool adds_padding = is_padded_ && is_character;
      if (adds_padding) output_.append("(?:\\C").append(PaddedText::kMarkerPattern);
      if (ConsumeByte(rest_, '\\')) {
        RETURN_IF_ERROR(TranslateEscape(/*is_in_class=*/false));
      } else if (ConsumeByte(rest_, '[')) {
        RETURN_IF_ERROR(TranslateClass());
      } else if (rest_.starts_with("(?:")) {
        output_ += Take(3);
      } else if (rest_.starts_with("(?")) {
        return MakeUnsupportedError("a lookaround constraint or an embedded option");
      } else {
        TranslateOperator();
      }
      if (adds_padding) output_ += "\\C)";
      tokens_.push_back({output_.substr(token_offset), is_character});
    }
    return std::move(output_);
  }

 private:
  string_view Take(size_t size) {
    const string_view prefix = rest_.substr(0, size);
    rest_.remove_prefix(prefix.size());
    return prefix;
  }

  bool StartsWithBound() const { return rest_.size() > 1 && rest_[0] == '{' && IsDigit(rest_[1]); }

  // Whether the next token matches one character.
  bool StartsWithCharacter() const {
    if (rest_[0] == '\\') return rest_.substr(1, 1).find_first_of("AyYZ") == string_view::npos;
    return !StartsWithBound() && string_view("()|*+?^$").find(rest_[0]) == string_view::npos;
  }

  Status AppendClass(string_view name, bool is_complement, bool is_in_class) {
    if (is_in_class && rest_.starts_with('-') && !rest_.starts_with("-]"))
      return MakeInvalidError("invalid character range");
    if (ignores_case_ && (name == "upper" || name == "lower")) name = "alpha";
    ASSIGN_OR_RETURN(const string_view ranges, GetClassRanges(name, is_complement));
    output_.append(is_in_class ? "" : "[").append(ranges).append(is_in_class ? "" : "]");
    if (output_.size() > kMaxTranslatedSize)
      return MakeInvalidError("regular expression is too complex");
    return {};
  }

  void TranslateOperator() {
    const bool is_bound = StartsWithBound();
    const string_view token = Take(is_bound ? std::min(rest_.find('}'), rest_.size()) + 1
                                            : TakeCharacters(rest_, 1).size());
    output_ += token;
    if (token == "|") has_greedy_ = true;
    const bool is_range = is_bound && token.find(',') != string_view::npos;
    if (token != "*" && token != "+" && token != "?" && !is_range) return;
    const bool is_lazy = rest_.starts_with('?');
    (is_lazy ? has_lazy_ : has_greedy_) = true;
    if (is_lazy) output_ += Take(1);
  }

  Status TranslateEscape(bool is_in_class) {
    static constexpr std::pair<string_view, string_view> kEscapes[] = {
        {"y", "\\b"}, {"Y", "\\B"}, {"Z", "\\z"}, {"b", "\\x08"}, {"B", "\\\\"}, {"e", "\\x1b"}};
    const string_view escape = Take(TakeCharacters(rest_, 1).size());
    if (escape.empty()) return MakeInvalidError("invalid escape \\ sequence");
    const auto* known =
        std::ranges::find(kEscapes, escape, &std::pair<string_view, string_view>::first);
    if (known != std::end(kEscapes)) {
      has_word_boundary_ |= escape == "y" || escape == "Y";
      output_ += known->second;
    } else if (const size_t index = string_view("wWsS").find(escape); index != string_view::npos) {
      RETURN_IF_ERROR(
          AppendClass(index < 2 ? "word" : "space", /*is_complement=*/index % 2 == 1, is_in_class));
    } else if (escape == "u" || escape == "x") {
      const auto is_hex_digit = [](char byte) { return ParseHexDigit(byte) >= 0; };
      output_ +=
          fmt::format("\\x{{{}}}", escape == "u" ? Take(4) : ConsumeWhile(rest_, is_hex_digit));
    } else if (IsDigit(escape[0]) || string_view("mMcU").find(escape) != string_view::npos) {
      return MakeUnsupportedError(fmt::format("\\{}", escape));
    } else if (IsLetter(escape[0]) && string_view("AadDfnrtv").find(escape) == string_view::npos) {
      return MakeInvalidError("invalid escape \\ sequence");
    } else {
      output_.append(escape.size() == 1 ? "\\" : "").append(escape);
    }
    return {};
  }

  Status TranslateClass() {
    output_ += '[';
    if (ConsumeByte(rest_, '^')) output_ += is_multiline_ ? "^\\n" : "^";
    if (rest_.starts_with(']') || rest_.starts_with('-')) output_.append("\\").append(Take(1));
    while (!rest_.starts_with(']')) {
      if (rest_.empty()) return MakeInvalidError("brackets [] not balanced");
      if (rest_.starts_with("[.") || rest_.starts_with("[=") || rest_.starts_with("[:<:]") ||
          rest_.starts_with("[:>:]")) {
        return MakeUnsupportedError("a collating element or a word constraint");
      }
      if (ConsumeByte(rest_, '\\')) {
        RETURN_IF_ERROR(TranslateEscape(/*is_in_class=*/true));
        continue;
      }
      if (!rest_.starts_with("[:")) {
        output_ += Take(1);
        continue;
      }
      const size_t name_end = rest_.find(":]", 2);
      if (name_end == string_view::npos) return MakeInvalidError("brackets [] not balanced");
      RETURN_IF_ERROR(AppendClass(Take(name_end + 2).substr(2, name_end - 2),
                                  /*is_complement=*/false, /*is_in_class=*/true));
    }
    output_ += Take(1);
    return {};
  }

  string_view rest_;
  bool is_padded_;
  bool is_multiline_;
  bool ignores_case_;
  std::string output_;
  std::vector<PatternToken> tokens_;
  bool has_greedy_ = false;
  bool has_lazy_ = false;
  bool has_word_boundary_ = false;
};

}  // namespace

Result<std::shared_ptr<const RegularExpression>> RegularExpression::Compile(string_view pattern,
                                                                            string_view flags) {
  RE2::Options options(RE2::Quiet);
  options.set_dot_nl(true);
  for (const char flag : flags) {
    if (flag == 'i' || flag == 'c') {
      options.set_case_sensitive(flag == 'c');
    } else if (flag == 's' || flag == 'n' || flag == 'm') {
      options.set_dot_nl(flag == 's');
    } else if (string_view("bepqwx").find(flag) != string_view::npos) {
      return MakeUnsupportedError(fmt::format("the flag \"{}\"", flag));
    } else if (flag != 'g' && flag != 't') {
      return MakeError(sql_state::kInvalidParameterValue,
                       "invalid regular expression option in \"{}\"", flags);
    }
  }
  if (pattern.size() > kMaxPatternSize)
    return MakeInvalidError("regular expression is too complex");

  thread_local StringMap<std::shared_ptr<const RegularExpression>> caches[2][2];
  auto& cache = caches[options.case_sensitive()][options.dot_nl()];
  if (const auto found = cache.find(pattern); found != cache.end()) return found->second;

  PatternTranslator translator(pattern, options);
  ASSIGN_OR_RETURN(std::string translated, translator.Translate());
  options.set_longest_match(!translator.HasLazyQuantifier());
  const size_t size = translated.size() + EstimateMatchStepsPerByte(pattern);
  const bool is_large = size > kMaxOnLoopCompilationSize;
  std::optional<std::string> padded;
  if (translator.HasWordBoundary()) {
    ASSIGN_OR_RETURN(padded, PatternTranslator(pattern, options, /*is_padded=*/true).Translate());
  }
  std::vector<PatternToken> tokens;
  if (!translator.HasLazyQuantifier() && CaptureResolver::IsNeeded(translator.GetTokens()))
    tokens = translator.GetTokens();
  if (pattern.starts_with("(?i)")) options.set_case_sensitive(false);
  auto compile = [translated = std::move(translated), tokens = std::move(tokens),
                  padded = std::move(padded), options, is_large,
                  is_mixed = translator.HasLazyQuantifier() && translator.HasGreedyOperator()] {
    auto result = std::make_shared<RegularExpression>(translated, options, is_mixed);
    if (padded) result->padded_program_ = std::make_unique<RE2>(*padded, options);
    if (!tokens.empty() && result->program_.ok())
      result->capture_resolver_ = std::make_unique<CaptureResolver>(tokens, options);
    // Otherwise the first match compiles the reverse program, on the loop.
    if (is_large) result->program_.ReverseProgramSize();
    return result;
  };
  AddWork(size * kCompilationCostPerByte);
  auto expression =
      is_large ? RunOffLoop(OffLoopWork::kFunctionCall, std::move(compile)) : compile();
  for (const RE2* program : {&expression->program_, expression->padded_program_.get()}) {
    if (program != nullptr && !program->ok()) return MakeInvalidError(program->error());
  }
  if (cache.size() == kMaxCachedCount) cache.clear();
  cache.emplace(pattern, expression);
  return expression;
}

bool RegularExpression::NeedsPadding(string_view text) const {
  return padded_program_ != nullptr && CountCharacters(text) != text.size();
}

bool RegularExpression::Matches(string_view text) const {
  if (re2::StringPiece match; NeedsPadding(text))
    return PaddedText(text).FindMatch(*padded_program_, 0, {&match, 1});
  return RE2::PartialMatch(text, program_);
}

Result<std::vector<RegularExpression::Match>> RegularExpression::FindMatches(
    string_view text, size_t max_count) const {
  // PostgreSQL then gives the whole match the preference of its first quantifier.
  if (has_mixed_greediness_) {
    return MakeUnsupportedError("extracting a match that has both greedy and non-greedy parts");
  }
  std::optional<PaddedText> padded_text;
  if (NeedsPadding(text)) padded_text.emplace(text);
  std::vector<Match> matches;
  MemoryCharge memory_charge;
  std::vector<re2::StringPiece> groups(program_.NumberOfCapturingGroups() + 1);
  const auto find_match = [&](size_t offset) {
    if (padded_text) return padded_text->FindMatch(*padded_program_, offset, groups);
    return program_.Match(text, offset, text.size(), RE2::UNANCHORED, groups.data(),
                          static_cast<int>(groups.size()));
  };
  for (size_t offset = 0; matches.size() < max_count && find_match(offset);) {
    if (matches.size() * groups.size() > kMaxArraySize) return MakeStringSizeError();
    memory_charge.AddSize(sizeof(Match) + groups.size() * sizeof(string_view));
    AddWork(text.size() - offset);  // The search for the longest match may have read all of it.
    Match& match = matches.emplace_back();
    for (const re2::StringPiece group : groups) match.emplace_back(group.data(), group.size());
    if (capture_resolver_ != nullptr)
      RETURN_IF_ERROR(capture_resolver_->ResolveGroups(text, match));
    offset = match[0].end() - text.begin();
    if (!match[0].empty()) continue;
    if (offset == text.size()) break;
    offset += TakeCharacters(text.substr(offset), 1).size();
  }
  return matches;
}

}  // namespace snapshard::sql
