#include "sql/functions/pattern_translator.h"

#include <re2/re2.h>

#include <algorithm>
#include <charconv>
#include <cwctype>
#include <mutex>

#include "common/computation.h"
#include "sql/functions/character_locale.h"
#include "sql/functions/string_functions.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

using std::string_view;

constexpr size_t kMaxTranslatedSize = 4 << 20;
constexpr char32_t kCodePointCount = 0x110000;
// RE2 reduces [Ss] to a case-insensitive literal, to which an alternation then gives too many or
// too few cases. A surrogate, which no text contains, prevents that.
constexpr string_view kOpeningBracket = "[\\x{dfff}";

std::string FormatCharacter(char32_t character) {
  const auto byte = static_cast<char>(character);
  if (character < 0x80 && (IsLetter(byte) || IsDigit(byte))) return {byte};
  return fmt::format("\\x{{{:x}}}", uint32_t{character});
}

std::array<char32_t, 2> GetCases(char32_t character, bool is_ascii_only = false) {
  const locale_t locale = GetCharacterLocale(is_ascii_only);
  return {towlower_l(character, locale), towupper_l(character, locale)};
}

// In ascending order.
const std::vector<char32_t>& GetCharactersWithCases() {
  static const auto* const characters = [] {
    auto* result = new std::vector<char32_t>;
    for (char32_t character = 0; character < kCodePointCount; ++character) {
      if (GetCases(character) != std::array{character, character}) result->push_back(character);
    }
    return result;
  }();
  return *characters;
}

// The members of a character class, and the other characters, as ranges of a bracket expression.
struct CharacterClass {
  const char* name;
  // These are indexed by `is_ascii_only`. The second element of each pair is the complement.
  std::array<std::once_flag, 2> build_flags;
  std::array<std::array<std::string, 2>, 2> ranges;
};

void BuildRanges(CharacterClass& character_class, bool is_ascii_only) {
  const std::string_view name = character_class.name;
  const locale_t locale = GetCharacterLocale(is_ascii_only);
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
    character_class.ranges[is_ascii_only][is_included ? 0 : 1] +=
        fmt::format("\\x{{{:x}}}-\\x{{{:x}}}", uint32_t{begin}, uint32_t{end} - 1);
  }
}

Result<string_view> GetClassRanges(string_view name, bool is_complement, bool is_ascii_only) {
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
    std::call_once(character_class.build_flags[is_ascii_only], BuildRanges, character_class,
                   is_ascii_only);
    return string_view(character_class.ranges[is_ascii_only][is_complement ? 1 : 0]);
  }
  return MakeInvalidPatternError("invalid character class");
}

class PatternTranslator {
 public:
  PatternTranslator(string_view pattern, PatternOptions options)
      : rest_(pattern), options_(options) {}

  Result<TranslatedPattern> Translate() {
    if (rest_.starts_with("***=") || rest_.starts_with("***:"))
      return MakeUnsupportedPatternError("a *** prefix");
    options_.ignores_case |= ConsumePrefix("(?i)");
    if (options_.is_multiline) result_.text = "(?m)";
    while (!rest_.empty()) {
      const size_t token_offset = result_.text.size();
      const bool is_character = StartsWithCharacter();
      const bool adds_padding = options_.is_padded && is_character;
      if (adds_padding) result_.text += "(?:\\C\\x{d800}";
      RETURN_IF_ERROR(is_character ? TranslateCharacter() : TranslateOperator());
      if (adds_padding) result_.text += "\\C)";
      RETURN_IF_ERROR(CheckSize());
      result_.tokens.push_back({result_.text.substr(token_offset), is_character});
    }
    // PostgreSQL gives the whole match the preference of its first quantifier, while RE2 decides
    // each quantifier in turn. Both find the shortest match if only single characters repeat.
    result_.has_ambiguous_extent =
        result_.has_lazy_quantifier &&
        (has_greedy_operator_ || (has_repeated_group_ && repetition_count_ > 1));
    return std::move(result_);
  }

 private:
  string_view Take(size_t size) {
    const string_view prefix = rest_.substr(0, size);
    rest_.remove_prefix(prefix.size());
    return prefix;
  }

  bool ConsumePrefix(string_view prefix) {
    return rest_.starts_with(prefix) && !Take(prefix.size()).empty();
  }

  bool StartsWithEscape(string_view letters) const {
    return rest_.size() > 1 && rest_[0] == '\\' && letters.find(rest_[1]) != string_view::npos;
  }

  // Whether the next token matches one character.
  bool StartsWithCharacter() const {
    const bool is_bound = rest_.size() > 1 && rest_[0] == '{' && IsDigit(rest_[1]);
    return !is_bound && !StartsWithEscape("AyYZ") &&
           string_view("()|*+?^$").find(rest_[0]) == string_view::npos;
  }

  bool StartsWithClassEscape() const { return StartsWithEscape("dDsSwW"); }
  bool StartsWithRangeOperator() const {
    return rest_.starts_with('-') && !rest_.starts_with("-]");
  }

  Status CheckSize() const {
    if (result_.text.size() <= kMaxTranslatedSize) return {};
    return MakeInvalidPatternError("regular expression is too complex");
  }

  Status TranslateOperator() {
    static constexpr std::pair<string_view, string_view> kOperators[] = {
        {"(?:", "(?:"}, {"(", "("},     {")", ")"},     {"|", "|"},     {"^", "^"},
        {"$", "$"},     {"\\A", "\\A"}, {"\\Z", "\\z"}, {"\\y", "\\b"}, {"\\Y", "\\B"}};
    if (rest_.starts_with("(?") && !rest_.starts_with("(?:"))
      return MakeUnsupportedPatternError("a lookaround constraint or an embedded option");
    result_.has_word_boundary |= StartsWithEscape("yY");
    has_greedy_operator_ |= rest_.starts_with('|');
    for (const auto& [source, target] : kOperators) {
      if (!ConsumePrefix(source)) continue;
      result_.text += target;
      return {};
    }
    return TranslateQuantifier();
  }

  Status TranslateQuantifier() {
    const std::vector<PatternToken>& tokens = result_.tokens;
    if (tokens.empty() || (!tokens.back().is_character && tokens.back().text != ")"))
      return MakeInvalidPatternError("quantifier operand invalid");
    bool has_preference = true;
    result_.text += Take(1);
    if (result_.text.back() == '{') {
      RETURN_IF_ERROR(TranslateCount());
      has_preference = rest_.starts_with(',');
      if (has_preference) result_.text += Take(1);
      if (has_preference && !rest_.starts_with('}')) RETURN_IF_ERROR(TranslateCount());
      if (!rest_.starts_with('}')) return MakeInvalidPatternError("invalid repetition count(s)");
      result_.text += Take(1);
    }
    const bool is_lazy = ConsumeByte(rest_, '?') && has_preference;
    if (is_lazy) result_.text += '?';
    result_.has_lazy_quantifier |= is_lazy;
    has_greedy_operator_ |= has_preference && !is_lazy;
    has_repeated_group_ |= !tokens.back().is_character;
    if (has_preference || !tokens.back().is_character) ++repetition_count_;
    return {};
  }

  // RE2 would read a count with a leading zero, or with many digits, as literal text.
  Status TranslateCount() {
    const string_view digits = ConsumeWhile(rest_, IsDigit);
    uint16_t count = 0;
    if (std::from_chars(digits.begin(), digits.end(), count).ec != std::errc())
      return MakeInvalidPatternError("invalid repetition count(s)");
    result_.text += std::to_string(count);
    return {};
  }

  Status TranslateCharacter() {
    if (ConsumeByte(rest_, '[')) return TranslateBracketExpression();
    if (rest_.starts_with('.')) {
      result_.text += Take(1);
      return {};
    }
    const bool needs_brackets = options_.ignores_case || StartsWithClassEscape();
    if (needs_brackets) result_.text += kOpeningBracket;
    if (StartsWithClassEscape()) {
      RETURN_IF_ERROR(TranslateClass());
    } else {
      ASSIGN_OR_RETURN(const char32_t character, ParseCharacter());
      AppendCases(character);
    }
    if (needs_brackets) result_.text += ']';
    return {};
  }

  // Requires: `rest_` is not empty.
  Result<char32_t> ParseCharacter() {
    constexpr string_view kEscapeLetters = "abBefnrtv";
    constexpr string_view kEscapedCharacters = "\a\b\\\x1b\f\n\r\t\v";
    if (StartsWithEscape("0123456789mMcU")) return MakeUnsupportedPatternError(Take(2));
    if (!ConsumeByte(rest_, '\\')) return ConsumeCharacter(rest_);
    if (rest_.starts_with('u') || rest_.starts_with('x')) return ParseHexadecimalEscape();
    if (!rest_.empty()) {
      if (!IsLetter(rest_[0])) return ConsumeCharacter(rest_);
      if (const size_t index = kEscapeLetters.find(Take(1)); index != string_view::npos)
        return static_cast<char32_t>(kEscapedCharacters[index]);
    }
    return MakeInvalidPatternError("invalid escape \\ sequence");
  }

  Result<char32_t> ParseHexadecimalEscape() {
    const auto is_hex_digit = [](char byte) { return ParseHexDigit(byte) >= 0; };
    const bool has_four_digits = Take(1) == "u";
    const string_view digits = has_four_digits ? Take(4) : ConsumeWhile(rest_, is_hex_digit);
    uint32_t character = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), character, 16);
    if (error != std::errc() || (has_four_digits && end - digits.begin() != 4))
      return MakeInvalidPatternError("invalid escape \\ sequence");
    if (character >= kCodePointCount)
      return MakeUnsupportedPatternError("a character above U+10FFFF");
    return static_cast<char32_t>(character);
  }

  // Unlike Unicode's case folding, this is not transitive: "s" does not match U+017F.
  void AppendCases(char32_t character) {
    if (options_.ignores_case) {
      for (const char32_t other : GetCases(character, options_.is_ascii_only))
        result_.text += FormatCharacter(other);
    } else {
      result_.text += FormatCharacter(character);
    }
  }

  void AppendRange(char32_t first, char32_t last) {
    result_.text += FormatCharacter(first) + "-" + FormatCharacter(last);
    if (!options_.ignores_case) return;
    const std::vector<char32_t>& letters = GetCharactersWithCases();
    for (const char32_t letter : std::span(std::ranges::lower_bound(letters, first),
                                           std::ranges::upper_bound(letters, last))) {
      AddWork(16);
      for (const char32_t other : GetCases(letter, options_.is_ascii_only)) {
        if (other < first || other > last) result_.text += FormatCharacter(other);
      }
    }
  }

  // Appends the ranges of "[:name:]" or of an escape such as "\d".
  Status TranslateClass() {
    string_view name;
    bool is_complement = false;
    if (ConsumeByte(rest_, '\\')) {
      const size_t index = string_view("dDsSwW").find(Take(1));
      name = std::array{"digit", "space", "word"}[index / 2];
      is_complement = index % 2 == 1;
    } else {
      const size_t name_end = rest_.find(":]", 2);
      if (name_end == string_view::npos) return MakeInvalidPatternError("brackets [] not balanced");
      name = Take(name_end + 2).substr(2, name_end - 2);
    }
    if (name == "<" || name == ">") return MakeUnsupportedPatternError("a word constraint");
    if (options_.ignores_case && (name == "upper" || name == "lower")) name = "alpha";
    ASSIGN_OR_RETURN(const string_view ranges,
                     GetClassRanges(name, is_complement, options_.is_ascii_only));
    result_.text += ranges;
    return {};
  }

  Result<char32_t> ParseBracketCharacter() {
    if (rest_.empty()) return MakeInvalidPatternError("brackets [] not balanced");
    if (rest_.starts_with("[.") || rest_.starts_with("[="))
      return MakeUnsupportedPatternError("a collating element");
    if (rest_.starts_with("[:")) return MakeInvalidPatternError("invalid character range");
    return ParseCharacter();
  }

  Status TranslateBracketItem() {
    if (rest_.starts_with("[:") || StartsWithClassEscape()) {
      RETURN_IF_ERROR(TranslateClass());
      if (StartsWithRangeOperator()) return MakeInvalidPatternError("invalid character range");
      return {};
    }
    ASSIGN_OR_RETURN(const char32_t first, ParseBracketCharacter());
    if (!StartsWithRangeOperator()) {
      AppendCases(first);
      return {};
    }
    Take(1);
    ASSIGN_OR_RETURN(const char32_t last, ParseBracketCharacter());
    if (last < first) return MakeInvalidPatternError("invalid character range");
    AppendRange(first, last);
    return {};
  }

  Status TranslateBracketExpression() {
    const string_view negation = options_.is_multiline ? "[^\\n" : "[^";
    result_.text += ConsumeByte(rest_, '^') ? negation : kOpeningBracket;
    do {  // The first item may be "]". Unlike in PostgreSQL, "-" may follow a range.
      RETURN_IF_ERROR(TranslateBracketItem());
      RETURN_IF_ERROR(CheckSize());
    } while (!ConsumeByte(rest_, ']'));
    result_.text += ']';
    return {};
  }

  string_view rest_;
  PatternOptions options_;
  TranslatedPattern result_;
  bool has_greedy_operator_ = false;
  bool has_repeated_group_ = false;
  size_t repetition_count_ = 0;  // Of groups, and of characters with a variable count.
};

// Beside a mandatory word character, \m and \M equal \y. Only a simple pattern is examined.
std::string ReplaceWordAnchors(string_view pattern) {
  static const LazyRE2 kSimplePattern = {R"((?:[^\\|?*{[]|\\[wsdmM])*)"};
  static const LazyRE2 kWordStart = {R"(\\m(\(*(?:\w|\\[wd])))"};
  static const LazyRE2 kWordEnd = {R"(((?:(?:^|[^\\])\w|\\[wd])[+)]*)\\M)"};
  std::string result(pattern);
  if (!RE2::FullMatch(result, *kSimplePattern)) return result;
  RE2::GlobalReplace(&result, *kWordStart, R"(\\y\1)");
  RE2::GlobalReplace(&result, *kWordEnd, R"(\1\\y)");
  return result;
}

}  // namespace

Result<TranslatedPattern> TranslatePattern(string_view pattern, PatternOptions options) {
  return PatternTranslator(ReplaceWordAnchors(pattern), options).Translate();
}

Error MakeUnsupportedPatternError(string_view construct) {
  return MakeError(sql_state::kFeatureNotSupported, "{} is not supported in a regular expression",
                   construct);
}

Error MakeInvalidPatternError(string_view reason) {
  return MakeError(sql_state::kInvalidRegularExpression, "invalid regular expression: {}", reason);
}

}  // namespace snapshard::sql
