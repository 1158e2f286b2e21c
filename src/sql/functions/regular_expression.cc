#include "sql/functions/regular_expression.h"

#include <cwctype>

#include "common/computation.h"
#include "common/hash_map.h"
#include "common/query_memory.h"
#include "sql/functions/character_locale.h"
#include "sql/functions/pattern_cost.h"
#include "sql/functions/string_functions.h"
#include "sql/types/container_text.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

using std::string_view;

constexpr size_t kMaxCachedCount = 32;
constexpr size_t kMaxPatternSize = 1 << 16;
// A class such as \w translates to thousands of ranges, and a bound multiplies them.
constexpr size_t kMaxOnLoopCompilationSize = 1024;
constexpr size_t kCompilationCostPerByte = 256;  // For AddWork().

// RE2's word boundaries know only ASCII. This puts each character between two copies of an ASCII
// byte of its class, at which the boundaries and the line anchors are right.
class PaddedText {
 public:
  PaddedText(string_view text, locale_t locale) : original_(text) {
    memory_charge_.SetSize(text.size() * (kPaddingSize + 1));
    while (!text.empty()) {
      AddWork(32);
      const char32_t character = ConsumeCharacter(text);
      char padding = character == '\n' ? '\n' : ' ';
      if (character == '_' || iswalnum_l(character, locale) != 0) padding = '_';
      AppendCharacter(character, text_.append(1, padding).append(kPaddingMarker));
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
  static constexpr size_t kPaddingSize = kPaddingMarker.size() + 2;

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

}  // namespace

Result<std::shared_ptr<const RegularExpression>> RegularExpression::Compile(string_view pattern,
                                                                            string_view flags,
                                                                            bool is_ascii_only) {
  PatternOptions pattern_options{.is_ascii_only = is_ascii_only};
  for (const char flag : flags) {
    if (flag == 'i' || flag == 'c') {
      pattern_options.ignores_case = flag == 'i';
    } else if (flag == 's' || flag == 'n' || flag == 'm') {
      pattern_options.is_multiline = flag != 's';
    } else if (string_view("bepqwx").find(flag) != string_view::npos) {
      return MakeUnsupportedPatternError(fmt::format("the flag \"{}\"", flag));
    } else if (flag != 'g' && flag != 't') {
      return MakeError(sql_state::kInvalidParameterValue,
                       "invalid regular expression option in \"{}\"", flags);
    }
  }
  if (pattern.size() > kMaxPatternSize)
    return MakeInvalidPatternError("regular expression is too complex");

  thread_local StringMap<std::shared_ptr<const RegularExpression>> caches[2][2][2];
  auto& cache = caches[pattern_options.ignores_case][pattern_options.is_multiline][is_ascii_only];
  if (const auto found = cache.find(pattern); found != cache.end()) return found->second;

  ASSIGN_OR_RETURN(TranslatedPattern translated, TranslatePattern(pattern, pattern_options));
  RE2::Options options(RE2::Quiet);
  options.set_dot_nl(!pattern_options.is_multiline);
  options.set_longest_match(!translated.has_lazy_quantifier);
  const size_t size = translated.text.size() + EstimateMatchStepsPerByte(pattern);
  const bool is_large = size > kMaxOnLoopCompilationSize;
  std::optional<TranslatedPattern> padded;
  if (translated.has_word_boundary) {
    pattern_options.is_padded = true;
    ASSIGN_OR_RETURN(padded, TranslatePattern(pattern, pattern_options));
  }
  auto compile = [translated = std::move(translated), padded = std::move(padded), options, is_large,
                  locale = GetCharacterLocale(is_ascii_only)] {
    auto result = std::make_shared<RegularExpression>(translated.text, options,
                                                      translated.has_ambiguous_extent, locale);
    if (padded) result->padded_program_ = std::make_unique<RE2>(padded->text, options);
    if (result->program_.ok() && !translated.has_lazy_quantifier &&
        CaptureResolver::IsNeeded(translated.tokens))
      result->capture_resolver_ =
          std::make_unique<CaptureResolver>(translated.tokens, options, locale);
    // Otherwise the first match compiles the reverse program, on the loop.
    if (is_large) result->program_.ReverseProgramSize();
    return result;
  };
  AddWork(size * kCompilationCostPerByte);
  auto expression =
      is_large ? RunOffLoop(OffLoopWork::kFunctionCall, std::move(compile)) : compile();
  for (const RE2* program : {&expression->program_, expression->padded_program_.get()}) {
    if (program != nullptr && !program->ok()) return MakeInvalidPatternError(program->error());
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
    return PaddedText(text, locale_).FindMatch(*padded_program_, 0, {&match, 1});
  return RE2::PartialMatch(text, program_);
}

Result<std::vector<RegularExpression::Match>> RegularExpression::FindMatches(
    string_view text, size_t max_count) const {
  if (has_ambiguous_extent_) {
    return MakeUnsupportedPatternError(
        "extracting a non-greedy match that has a greedy part or a repeated group");
  }
  std::optional<PaddedText> padded_text;
  if (NeedsPadding(text)) padded_text.emplace(text, locale_);
  std::vector<Match> matches;
  MemoryCharge memory_charge;
  std::vector<re2::StringPiece> groups(program_.NumberOfCapturingGroups() + 1);
  const auto find_match = [&](size_t offset) {
    if (padded_text) return padded_text->FindMatch(*padded_program_, offset, groups);
    // Without groups, RE2 needs only its fastest automaton.
    return program_.Match(text, offset, text.size(), RE2::UNANCHORED, groups.data(),
                          capture_resolver_ != nullptr ? 1 : static_cast<int>(groups.size()));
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
