#include "sql/functions/regular_expression.h"

#include <cwctype>
#include <mutex>

#include "common/computation.h"
#include "common/hash_map.h"
#include "common/query_memory.h"
#include "sql/functions/string_functions.h"
#include "sql/types/container_text.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

using std::string_view;

constexpr size_t kMaxCachedCount = 32;
constexpr size_t kMaxPatternSize = 1 << 16;
constexpr size_t kMaxTranslatedSize = 4 << 20;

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

// Rewrites a pattern in RE2's syntax.
class PatternTranslator {
 public:
  PatternTranslator(string_view pattern, const RE2::Options& options)
      : rest_(pattern),
        is_multiline_(!options.dot_nl()),
        ignores_case_(!options.case_sensitive()),
        output_(is_multiline_ ? "(?m)" : "") {}

  bool HasGreedyOperator() const { return has_greedy_; }
  bool HasLazyQuantifier() const { return has_lazy_; }
  // Where the translation has \b or \B.
  const std::vector<size_t>& GetBoundaryOffsets() const { return boundary_offsets_; }

  Result<std::string> Translate() {
    if (rest_.starts_with("(?i)")) output_ += Take(4);
    while (!rest_.empty()) {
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
    }
    return std::move(output_);
  }

 private:
  string_view Take(size_t size) {
    const string_view prefix = rest_.substr(0, size);
    rest_.remove_prefix(prefix.size());
    return prefix;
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
    const bool is_bound = rest_.size() > 1 && rest_[0] == '{' && IsDigit(rest_[1]);
    const string_view token = Take(is_bound ? std::min(rest_.find('}'), rest_.size()) + 1 : 1);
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
      if (escape == "y" || escape == "Y") boundary_offsets_.push_back(output_.size());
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
  bool is_multiline_;
  bool ignores_case_;
  std::string output_;
  bool has_greedy_ = false;
  bool has_lazy_ = false;
  std::vector<size_t> boundary_offsets_;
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
  auto expression = std::make_shared<RegularExpression>(
      translated, options, translator.HasLazyQuantifier() && translator.HasGreedyOperator());
  if (!expression->program_.ok()) return MakeInvalidError(expression->program_.error());
  if (!translator.GetBoundaryOffsets().empty()) {
    for (const size_t offset : translator.GetBoundaryOffsets()) translated.replace(offset, 2, "()");
    expression->program_without_boundaries_ = std::make_unique<RE2>(translated, options);
  }
  if (cache.size() == kMaxCachedCount) cache.clear();
  cache.emplace(pattern, expression);
  return expression;
}

Status RegularExpression::CheckWordBoundaries(string_view text) const {
  if (!program_without_boundaries_ || !RE2::PartialMatch(text, *program_without_boundaries_))
    return {};
  while (!text.empty()) {
    const char32_t character = ConsumeCharacter(text);
    if (character >= 0x80 && iswalnum_l(character, GetUnicodeLocale()) != 0) {
      return MakeUnsupportedError("\\y or \\Y on text with non-ASCII letters");
    }
  }
  return {};
}

Result<bool> RegularExpression::Matches(string_view text) const {
  RETURN_IF_ERROR(CheckWordBoundaries(text));
  return RE2::PartialMatch(text, program_);
}

Result<std::vector<RegularExpression::Match>> RegularExpression::FindMatches(
    string_view text, size_t max_count) const {
  // PostgreSQL then gives the whole match the preference of its first quantifier.
  if (has_mixed_greediness_) {
    return MakeUnsupportedError("extracting a match that has both greedy and non-greedy parts");
  }
  RETURN_IF_ERROR(CheckWordBoundaries(text));
  std::vector<Match> matches;
  MemoryCharge memory_charge;
  std::vector<re2::StringPiece> groups(program_.NumberOfCapturingGroups() + 1);
  for (size_t offset = 0; matches.size() < max_count &&
                          program_.Match(text, offset, text.size(), RE2::UNANCHORED, groups.data(),
                                         static_cast<int>(groups.size()));) {
    if (matches.size() * groups.size() > kMaxArraySize) return MakeStringSizeError();
    memory_charge.AddSize(sizeof(Match) + groups.size() * sizeof(string_view));
    AddWork(text.size() - offset);  // The search for the longest match may have read all of it.
    Match& match = matches.emplace_back();
    for (const re2::StringPiece group : groups) match.emplace_back(group.data(), group.size());
    offset = match[0].end() - text.begin();
    if (!match[0].empty()) continue;
    if (offset == text.size()) break;
    offset += TakeCharacters(text.substr(offset), 1).size();
  }
  return matches;
}

}  // namespace snapshard::sql
