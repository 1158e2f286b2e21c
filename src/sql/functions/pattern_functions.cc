// LIKE, SIMILAR TO and the functions of regular expressions.

#include "common/computation.h"
#include "sql/functions/ascii_variants.h"
#include "sql/functions/character_locale.h"
#include "sql/functions/function_set.h"
#include "sql/functions/general_functions.h"
#include "sql/functions/pattern_cost.h"
#include "sql/functions/regular_expression.h"
#include "sql/functions/string_functions.h"
#include "sql/types/container_text.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using std::string_view;
using Flags = std::optional<string_view>;
using Matches = std::vector<RegularExpression::Match>;

// Only the latest % needs backtracking, so the time is at most the product of the two sizes.
Result<bool> MatchLike(string_view text, string_view pattern) {
  std::optional<std::pair<string_view, string_view>> restart;
  while (!text.empty()) {
    if (ConsumeByte(pattern, '%')) {
      if (pattern.empty()) return true;
      restart.emplace(text, pattern);
    } else if (ConsumeByte(pattern, '_')) {
      ConsumeCharacter(text);
    } else if (ConsumeByte(pattern, '\\') && pattern.empty()) {
      return MakeError(sql_state::kInvalidEscapeSequence,
                       "LIKE pattern must not end with escape character");
    } else if (ConsumeByte(pattern, text[0])) {
      text.remove_prefix(1);
    } else if (restart) {
      auto& [restart_text, restart_pattern] = *restart;
      AddWork(1 + restart_text.size() - text.size());
      ConsumeCharacter(restart_text);
      if (const char first = restart_pattern[0]; first != '_' && first != '\\') {
        ConsumeWhile(restart_text, [&](char byte) { return byte != first; });
      }
      std::tie(text, pattern) = *restart;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('%') == string_view::npos;
}

template <bool kIsAsciiOnly>
Result<bool> MatchLikeIgnoringCase(string_view text, string_view pattern) {
  if (kIsAsciiOnly)
    return MatchLike(MapAsciiCharacters(text, towlower_l), MapAsciiCharacters(pattern, towlower_l));
  return MatchLike(ConvertToLowercase(text), ConvertToLowercase(pattern));
}

template <bool kIsAsciiOnly>
Result<bool> MatchWithFlags(string_view text, string_view pattern, string_view flags) {
  RETURN_IF_ERROR(CheckMatchCost(pattern, text.size()));
  ASSIGN_OR_RETURN(const auto expression, RegularExpression::Compile(pattern, flags, kIsAsciiOnly));
  return expression->Matches(text);
}

template <bool kIgnoresCase, bool kIsAsciiOnly>
Result<bool> MatchRegularExpression(string_view text, string_view pattern) {
  return MatchWithFlags<kIsAsciiOnly>(text, pattern, kIgnoresCase ? "i" : "");
}

template <auto kMatch>
void AddMatchOperator(FunctionSet& set, const std::string& name,
                      FunctionSet::Signature types = {kText, kBpchar}) {
  // The padding of char(n) is significant in a match.
  for (const Type& type : types) {
    set.Add<kMatch>(name, {type, kText}, kBool);
    set.Add("!" + name, {type, kText}, kBool,
            [](string_view text, string_view pattern) -> Result<bool> {
              ASSIGN_OR_RETURN(const bool is_match, kMatch(text, pattern));
              return !is_match;
            });
  }
}

Status CheckEscape(string_view escape) {
  if (CountCharacters(escape) <= 1) return {};
  return MakeError(sql_state::kInvalidEscapeSequence, "invalid escape string");
}

Result<std::string> GetPatternBound(string_view pattern, bool is_upper) {
  std::string prefix;
  for (size_t index = 0; index < pattern.size() && pattern[index] != '%' && pattern[index] != '_';
       ++index) {
    if (pattern[index] == '\\') ++index;
    prefix += pattern.substr(index, 1);
  }
  if (!is_upper) return prefix;
  // The bound is the prefix up to its last character that has a successor, with that successor.
  constexpr char32_t kMaxCodePoint = 0x10ffff;
  size_t kept_size = 0;
  char32_t successor = 0;
  for (string_view rest = prefix; !rest.empty();) {
    const size_t offset = prefix.size() - rest.size();
    const char32_t character = ConsumeCharacter(rest);
    if (character == kMaxCodePoint) continue;
    kept_size = offset;
    successor = character == 0xd7ff ? 0xe000 : character + 1;  // Skips the surrogates.
  }
  if (successor == 0)
    return MakeError(sql_state::kCardinalityViolation, "the LIKE pattern has no literal prefix");
  prefix.resize(kept_size);
  AppendCharacter(successor, prefix);
  return prefix;
}

// Rewrites `pattern` to use a backslash as its escape character.
Result<std::string> ConvertLikeEscape(string_view pattern, string_view escape) {
  RETURN_IF_ERROR(CheckEscape(escape));
  if (escape == "\\") return std::string(pattern);
  std::string result;
  for (bool is_escaped = false; !pattern.empty(); ConsumeCharacter(pattern)) {
    const string_view character = TakeCharacters(pattern, 1);
    const bool is_escape = character == escape && !is_escaped;
    if (is_escape || (character == "\\" && !is_escaped)) result.push_back('\\');
    if (!is_escape) result += character;
    is_escaped = is_escape;
  }
  return result;
}

// Converts the pattern of SIMILAR TO to a regular expression.
Result<std::string> ConvertSimilarPattern(string_view pattern, std::optional<string_view> escape) {
  RETURN_IF_ERROR(CheckEscape(escape.value_or("")));
  std::string result = "^(?:";
  bool is_escaped = false;
  int bracket_depth = 0;
  size_t first_item_offset = 0;  // In `result`, of the outermost bracket expression.
  for (; !pattern.empty(); ConsumeCharacter(pattern)) {
    const string_view character = TakeCharacters(pattern, 1);
    if (std::exchange(is_escaped, false)) {
      if (character == "\"" && bracket_depth == 0) {
        return MakeError(sql_state::kFeatureNotSupported,
                         "a substring marker in a SIMILAR pattern is not supported");
      }
      result.append("\\").append(character);
    } else if (character == escape.value_or("\\")) {
      is_escaped = true;
    } else if (bracket_depth > 0 || character == "[") {
      const string_view items = string_view(result).substr(first_item_offset);
      if (character == "]" && !items.empty() && items != "^") --bracket_depth;
      if (character == "[" && bracket_depth++ == 0) first_item_offset = result.size() + 1;
      result += character == "\\" ? "\\\\" : character;
    } else {
      if (string_view("\\.^$").find(character) != string_view::npos) result.push_back('\\');
      result += character == "%"   ? ".*"
                : character == "_" ? "."
                : character == "(" ? "(?:"
                                   : character;
    }
  }
  return result + ")$";
}

bool IsGlobal(Flags flags) { return flags.value_or("").find('g') != string_view::npos; }

Status RefuseGlobal(Flags flags) {
  if (!IsGlobal(flags)) return {};
  return MakeError(sql_state::kInvalidParameterValue,
                   "this function does not support the \"global\" option");
}

template <bool kIsAsciiOnly>
Result<Matches> FindMatches(string_view text, string_view pattern, Flags flags, bool finds_all) {
  RETURN_IF_ERROR(CheckMatchCost(pattern, text.size()));
  ASSIGN_OR_RETURN(const auto expression,
                   RegularExpression::Compile(pattern, flags.value_or(""), kIsAsciiOnly));
  return expression->FindMatches(text, finds_all ? SIZE_MAX : 1);
}

// The groups, or the whole match if there are none.
Row GetCaptures(const RegularExpression::Match& match) {
  Row captures;
  for (const string_view group : std::span(match).subspan(match.size() > 1 ? 1 : 0)) {
    captures.push_back(group.data() == nullptr ? Value() : Value::FromString(group));
  }
  return captures;
}

template <bool kIsAsciiOnly>
Result<std::string> ReplaceMatches(string_view text, string_view pattern, string_view replacement,
                                   Flags flags) {
  ASSIGN_OR_RETURN(const Matches matches,
                   FindMatches<kIsAsciiOnly>(text, pattern, flags, IsGlobal(flags)));
  std::string result;
  const char* position = text.begin();
  for (const RegularExpression::Match& match : matches) {
    result.append(std::exchange(position, match[0].end()), match[0].begin());
    for (size_t index = 0; index < replacement.size(); ++index) {
      const bool is_escape = replacement[index] == '\\' && index + 1 < replacement.size();
      const char next = is_escape ? replacement[index + 1] : '\0';
      if (next == '&' || (next >= '1' && next <= '9')) {
        const size_t group = next == '&' ? 0 : next - '0';
        if (group < match.size()) result += match[group];
        ++index;
      } else {
        result.push_back(replacement[index]);
        if (next == '\\') ++index;
      }
      if (result.size() > Value::kMaxStringSize) return MakeStringSizeError();
    }
  }
  return result.append(position, text.end());
}

// Ignores an empty match at either end, or directly after another match.
template <bool kIsAsciiOnly>
Result<Row> SplitAtMatches(string_view text, string_view pattern, Flags flags) {
  RETURN_IF_ERROR(RefuseGlobal(flags));
  ASSIGN_OR_RETURN(const Matches matches, FindMatches<kIsAsciiOnly>(text, pattern, flags, true));
  Row parts;
  const char* position = text.begin();
  for (const RegularExpression::Match& match : matches) {
    if (match[0].begin() == text.end() || match[0].end() == position) continue;
    parts.push_back(Value::FromString({std::exchange(position, match[0].end()), match[0].begin()}));
  }
  parts.push_back(Value::FromString({position, text.end()}));
  return parts;
}

template <bool kIsAsciiOnly>
Result<std::unique_ptr<RowGenerator>> ListParts(string_view text, string_view pattern,
                                                Flags flags) {
  ASSIGN_OR_RETURN(Row parts, SplitAtMatches<kIsAsciiOnly>(text, pattern, flags));
  return MakeListGenerator(std::move(parts));
}

template <bool kIsAsciiOnly>
Result<std::unique_ptr<RowGenerator>> ListMatches(string_view text, string_view pattern,
                                                  Flags flags) {
  ASSIGN_OR_RETURN(const Matches matches,
                   FindMatches<kIsAsciiOnly>(text, pattern, flags, IsGlobal(flags)));
  Row rows;
  for (const auto& match : matches) rows.push_back(Value::FromArray(GetCaptures(match)));
  return MakeListGenerator(std::move(rows));
}

template <bool kIsAsciiOnly>
void AddRegularExpressionFunctions(FunctionSet& set) {
  const FunctionSet::Signature with_flags = {kText, kText, kText};
  const Type text_array = Type::ArrayOf(kText);
  set.Add<ReplaceMatches<kIsAsciiOnly>>("regexp_replace", {kText, kText, kText, kText}, kText);
  set.AddSetReturning<ListMatches<kIsAsciiOnly>>("regexp_matches", with_flags, text_array);
  set.AddSetReturning<ListParts<kIsAsciiOnly>>("regexp_split_to_table", with_flags, kText);
  set.Add("regexp_split_to_array", with_flags, text_array,
          [](string_view text, string_view pattern, Flags flags) -> Result<Value> {
            ASSIGN_OR_RETURN(Row parts, SplitAtMatches<kIsAsciiOnly>(text, pattern, flags));
            return MakeArray(std::move(parts));
          });
  set.Add("regexp_match", with_flags, text_array,
          [](string_view text, string_view pattern, Flags flags) -> Result<Value> {
            RETURN_IF_ERROR(RefuseGlobal(flags));
            ASSIGN_OR_RETURN(const Matches matches,
                             FindMatches<kIsAsciiOnly>(text, pattern, flags, false));
            return matches.empty() ? Value() : Value::FromArray(GetCaptures(matches[0]));
          });
  set.Add("regexp_like", with_flags, kBool,
          [](string_view text, string_view pattern, Flags flags) -> Result<bool> {
            RETURN_IF_ERROR(RefuseGlobal(flags));
            return MatchWithFlags<kIsAsciiOnly>(text, pattern, flags.value_or(""));
          });
  set.Add("regexp_count", {kText, kText}, kInt4,
          [](string_view text, string_view pattern) -> Result<int64_t> {
            ASSIGN_OR_RETURN(const Matches matches,
                             FindMatches<kIsAsciiOnly>(text, pattern, {}, true));
            return std::ssize(matches);
          });
  set.Add("regexp_substr", {kText, kText}, kText,
          [](string_view text, string_view pattern) -> Result<Value> {
            ASSIGN_OR_RETURN(const Matches matches,
                             FindMatches<kIsAsciiOnly>(text, pattern, {}, false));
            return matches.empty() ? Value() : Value::FromString(matches[0][0]);
          });
  set.Add("substring", {kText, kText}, kText,
          [](string_view text, string_view pattern) -> Result<Value> {
            ASSIGN_OR_RETURN(const Matches matches,
                             FindMatches<kIsAsciiOnly>(text, pattern, {}, false));
            return matches.empty() ? Value() : GetCaptures(matches[0])[0];
          });
}

// Adds the functions that have an ASCII variant.
template <bool kIsAsciiOnly>
void AddCollatedFunctions(FunctionSet& set) {
  for (const char* name : {"~~", "~~*"})
    AddMatchOperator<MatchLikeIgnoringCase<kIsAsciiOnly>>(set, name, {kCitext});
  for (const char* name : {"~", "~*"})
    AddMatchOperator<MatchRegularExpression<true, kIsAsciiOnly>>(set, name, {kCitext});
  AddMatchOperator<MatchLikeIgnoringCase<kIsAsciiOnly>>(set, "~~*");
  AddMatchOperator<MatchRegularExpression<false, kIsAsciiOnly>>(set, "~");
  AddMatchOperator<MatchRegularExpression<true, kIsAsciiOnly>>(set, "~*");
  set.Add("substring", {kText, kText, kText}, kText,
          [](string_view text, string_view pattern, string_view escape) -> Result<Value> {
            ASSIGN_OR_RETURN(const std::string expression, ConvertSimilarPattern(pattern, escape));
            ASSIGN_OR_RETURN(const bool is_match,
                             MatchWithFlags<kIsAsciiOnly>(text, expression, ""));
            return is_match ? Value::FromString(text) : Value();
          });
  AddRegularExpressionFunctions<kIsAsciiOnly>(set);
}

}  // namespace

void AddAsciiPatternFunctions(FunctionSet& set) { AddCollatedFunctions<true>(set); }

void AddPatternFunctions(FunctionSet& set) {
  AddCollatedFunctions<false>(set);
  AddMatchOperator<MatchLike>(set, "~~");
  set.Add<ConvertLikeEscape>("like_escape", {kText, kText}, kText);
  set.Add<GetPatternBound>(kPatternBoundFunctionName, {kText, kBool}, kText);
  set.Add<ConvertSimilarPattern>("similar_to_escape", {kText, kText}, kText);
}

}  // namespace snapshard::sql
