#include "sql/functions/string_functions.h"

#include <algorithm>
#include <clocale>
#include <cwctype>

#include "common/computation.h"
#include "common/hash_map.h"
#include "common/query_memory.h"
#include "sql/functions/ascii_variants.h"
#include "sql/functions/casts.h"
#include "sql/functions/character_locale.h"
#include "sql/functions/function_set.h"
#include "sql/functions/registry.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using std::string_view;

template <bool kIsAsciiOnly>
std::string CapitalizeWords(string_view text) {
  const locale_t locale = GetCharacterLocale(kIsAsciiOnly);
  bool is_in_word = false;
  return MapCharacters(text, [&](char32_t character, locale_t /*unicode_locale*/) {
    const bool is_first = !std::exchange(is_in_word, iswalnum_l(character, locale) != 0);
    return is_first ? towupper_l(character, locale) : towlower_l(character, locale);
  });
}

// The unit of positions and lengths: characters for text, and bytes for bytea.
struct Characters {
  static size_t Count(string_view text) { return CountCharacters(text); }
  static string_view Take(string_view text, size_t count) { return TakeCharacters(text, count); }
};

struct Bytes {
  static size_t Count(string_view bytes) { return bytes.size(); }
  static string_view Take(string_view bytes, size_t count) { return bytes.substr(0, count); }
};

template <typename Unit>
string_view Skip(string_view text, int64_t count) {
  return text.substr(Unit::Take(text, std::max<int64_t>(count, 0)).size());
}

template <typename Unit>
Result<string_view> GetSubstring(string_view text, int64_t start, std::optional<int64_t> length) {
  text = Skip<Unit>(text, start - 1);
  if (!length) return text;
  if (*length < 0) {
    return MakeError(sql_state::kSubstringError, "negative substring length not allowed");
  }
  return Unit::Take(text, std::max<int64_t>(*length + std::min<int64_t>(start - 1, 0), 0));
}

template <typename Unit>
int64_t FindPosition(string_view text, string_view pattern) {
  const size_t offset = FindSubstring(text, pattern);
  return offset == string_view::npos ? 0 : Unit::Count(text.substr(0, offset)) + 1;
}

template <typename Unit>
Result<std::string> Overlay(string_view text, string_view replacement, int64_t start,
                            std::optional<int64_t> length) {
  ASSIGN_OR_RETURN(const string_view head, GetSubstring<Unit>(text, 1, start - 1));
  ASSIGN_OR_RETURN(const int64_t end,
                   CheckIntegerRange<kInt4>(start + length.value_or(Unit::Count(replacement))));
  return fmt::format("{}{}{}", head, replacement, Skip<Unit>(text, end - 1));
}

std::string Concatenate(string_view left, string_view right) {
  std::string result;
  result.reserve(left.size() + right.size());
  result.append(left).append(right);
  return result;
}

std::string ConcatenateAsText(const FunctionCall& call) {
  // Only an expression that was stored in format 1 has an interval operand. It can be an index key.
  const auto convert_operand = [&](size_t index) {
    const Type type = call.argument_types[index];
    return ConvertToText(type, call[index],
                         type.id == kInterval ? SessionSettings() : call.GetSettings());
  };
  return convert_operand(0) + convert_operand(1);
}

// Joins the non-null arguments from `first_index` on.
Result<std::string> JoinArguments(const FunctionCall& call, size_t first_index,
                                  string_view separator) {
  std::string result;
  string_view next_separator;
  for (size_t index = first_index; index < call.arguments.size(); ++index) {
    if (call[index].IsNull()) continue;
    result += std::exchange(next_separator, separator);
    AppendText(call.argument_types[index], call[index], call.GetSettings(), result);
    if (result.size() > Value::kMaxStringSize) return MakeStringSizeError();
  }
  return result;
}

template <bool kTrimsStart, bool kTrimsEnd>
string_view Trim(string_view text, std::optional<string_view> characters) {
  const auto is_trimmed = [&](string_view character) {
    AddWork(1 + characters.value_or(" ").size() / 8);
    return characters.value_or(" ").find(character) != string_view::npos;
  };
  while (kTrimsStart && !text.empty() && is_trimmed(TakeCharacters(text, 1))) {
    ConsumeCharacter(text);
  }
  while (kTrimsEnd && !text.empty()) {
    size_t start = text.size() - 1;
    while (start > 0 && IsContinuationByte(text[start])) --start;
    if (!is_trimmed(text.substr(start))) break;
    text = text.substr(0, start);
  }
  return text;
}

Result<std::string> Repeat(string_view text, int64_t count) {
  std::string result;
  if (count <= 0 || text.empty()) return result;
  if (text.size() * count > Value::kMaxStringSize) return MakeStringSizeError();
  MemoryCharge memory_charge;
  memory_charge.SetSize(std::ssize(text) * count);
  AddWork(1);  // Fails before the allocation.
  result.reserve(text.size() * count);
  while (count-- > 0) result += text;
  return result;
}

template <bool kPadsStart>
Result<std::string> Pad(string_view text, int64_t length,
                        std::optional<string_view> fill_argument) {
  const string_view fill = fill_argument.value_or(" ");
  text = TakeCharacters(text, std::max<int64_t>(length, 0));
  const int64_t missing_count = length - static_cast<int64_t>(CountCharacters(text));
  if (missing_count <= 0 || fill.empty()) return std::string(text);
  const size_t fill_length = CountCharacters(fill);
  ASSIGN_OR_RETURN(std::string padding, Repeat(fill, missing_count / fill_length));
  padding += TakeCharacters(fill, missing_count % fill_length);
  return kPadsStart ? Concatenate(padding, text) : Concatenate(text, padding);
}

Result<std::string> Replace(string_view text, string_view pattern, string_view replacement) {
  std::string result;
  string_view separator;
  for (const string_view part : SplitText(text, pattern)) {
    result.append(std::exchange(separator, replacement)).append(part);
    if (result.size() > Value::kMaxStringSize) return MakeStringSizeError();
  }
  return result;
}

std::string Translate(string_view text, string_view from, string_view to) {
  constexpr char32_t kDeleted = 0;
  HashMap<char32_t, char32_t> replacements;
  while (!from.empty()) {
    replacements.emplace(ConsumeCharacter(from), to.empty() ? kDeleted : ConsumeCharacter(to));
  }
  std::string result;
  while (!text.empty()) {
    char32_t character = ConsumeCharacter(text);
    if (const auto found = replacements.find(character); found != replacements.end()) {
      character = found->second;
    }
    if (character != kDeleted) AppendCharacter(character, result);
  }
  return result;
}

std::string Reverse(string_view text) {
  std::string result(text.size(), '\0');
  while (!text.empty()) {
    const string_view character = TakeCharacters(text, 1);
    text.remove_prefix(character.size());
    character.copy(&result[text.size()], character.size());
  }
  return result;
}

Result<string_view> GetPart(string_view text, string_view delimiter, int64_t position) {
  if (position == 0) {
    return MakeError(sql_state::kInvalidParameterValue, "field position must not be zero");
  }
  const std::vector<string_view> parts = SplitText(text, delimiter);
  const int64_t index = position > 0 ? position - 1 : std::ssize(parts) + position;
  return index >= 0 && index < std::ssize(parts) ? parts[index] : "";
}

Result<std::string> MakeCharacter(int64_t code_point) {
  if (code_point < 0) {
    return MakeError(sql_state::kInvalidParameterValue, "character number must be positive");
  }
  std::string text;
  if (code_point <= 0x10ffff) AppendCharacter(code_point, text);
  if (text.empty() || !ValidateUtf8(text).IsOk()) {
    return MakeError(sql_state::kProgramLimitExceeded,
                     "requested character not valid for encoding: {}", code_point);
  }
  return text;
}

template <TypeId kType, typename Unit>
void AddSequenceFunctions(FunctionSet& set) {
  set.Add<Concatenate>("||", {kType, kType}, kType);
  set.Add<Unit::Count>("length", {kType}, kInt4);
  set.Add<Bytes::Count>("octet_length", {kType}, kInt4);
  set.Add("bit_length", {kType}, kInt4,
          [](string_view text) { return CheckIntegerRange<kInt4>(text.size() * 8); });
  for (const char* name : {"substr", "substring"}) {
    set.Add<GetSubstring<Unit>>(name, {kType, kInt4, kInt4}, kType);
  }
  set.Add<FindPosition<Unit>>("position", {kType, kType}, kInt4);
  set.Add<Overlay<Unit>>("overlay", {kType, kType, kInt4, kInt4}, kType);
}

// A name is a zero-based array of bytes, padded with zeros.
std::optional<std::string_view> GetNameByte(std::string_view name, int64_t index) {
  if (static_cast<uint64_t>(index) > kMaxNameSize) return std::nullopt;
  return name.substr(std::min<size_t>(index, name.size()), 1);
}

void AddConcatenations(FunctionSet& set) {
  set.Add<ConcatenateAsText>("||", {kText, kAnyNonArray}, kText).MarkConvertingToText();
  set.Add<ConcatenateAsText>("||", {kAnyNonArray, kText}, kText).MarkConvertingToText();
  set.Add("concat", {kAny}, kText,
          [](const FunctionCall& call) { return JoinArguments(call, 0, ""); })
      .MarkVariadic()
      .AcceptNulls()
      .MarkStable();
  set.Add("concat_ws", {kText, kAny}, kText,
          [](const FunctionCall& call) {
            return call[0].IsNull() ? Value() : ToValue(JoinArguments(call, 1, call[0].AsString()));
          })
      .MarkVariadic()
      .AcceptNulls()
      .MarkStable();
}

}  // namespace

size_t FindSubstring(string_view text, string_view pattern) {
  if (pattern.empty()) return 0;
  if (text.empty()) return string_view::npos;
  const void* match = memmem(text.data(), text.size(), pattern.data(), pattern.size());
  return match == nullptr ? string_view::npos : static_cast<const char*>(match) - text.data();
}

std::vector<string_view> SplitText(string_view text, string_view delimiter) {
  std::vector<string_view> parts;
  MemoryCharge memory_charge;
  for (size_t offset = 0;
       !delimiter.empty() && (offset = FindSubstring(text, delimiter)) != string_view::npos;) {
    parts.push_back(text.substr(0, offset));
    memory_charge.SetSize(parts.capacity() * sizeof(string_view));
    AddWork(offset + delimiter.size());
    text.remove_prefix(offset + delimiter.size());
  }
  parts.push_back(text);
  return parts;
}

void AddAsciiStringFunctions(FunctionSet& set) {
  set.Add("lower", {kText}, kText,
          [](string_view text) { return MapAsciiCharacters(text, towlower_l); });
  set.Add("upper", {kText}, kText,
          [](string_view text) { return MapAsciiCharacters(text, towupper_l); });
  set.Add<CapitalizeWords<true>>("initcap", {kText}, kText);
}

void AddStringFunctions(FunctionSet& set) {
  set.Add<GetNameByte>(kNameSubscriptFunctionName, {kName, kInt4}, kChar);
  AddSequenceFunctions<kText, Characters>(set);
  AddSequenceFunctions<kBytea, Bytes>(set);
  AddConcatenations(set);
  for (const char* name : {"char_length", "character_length"}) {
    set.Add<CountCharacters>(name, {kText}, kInt4);
  }
  set.Add<Bytes::Count>("octet_length", {kBpchar}, kInt4);
  set.Add<FindPosition<Characters>>("strpos", {kText, kText}, kInt4);
  set.Add<ConvertToLowercase>("lower", {kText}, kText);
  set.Add<ConvertToUppercase>("upper", {kText}, kText);
  set.Add<CapitalizeWords<false>>("initcap", {kText}, kText);
  set.Add<Trim<true, true>>("btrim", {kText, kText}, kText);
  set.Add<Trim<true, false>>("ltrim", {kText, kText}, kText);
  set.Add<Trim<false, true>>("rtrim", {kText, kText}, kText);
  set.Add<Pad<true>>("lpad", {kText, kInt4, kText}, kText);
  set.Add<Pad<false>>("rpad", {kText, kInt4, kText}, kText);
  set.Add<Repeat>("repeat", {kText, kInt4}, kText);
  set.Add<Replace>("replace", {kText, kText, kText}, kText);
  set.Add<Translate>("translate", {kText, kText, kText}, kText);
  set.Add<Reverse>("reverse", {kText}, kText);
  set.Add<GetPart>("split_part", {kText, kText, kInt4}, kText);
  set.Add("left", {kText, kInt4}, kText, [](string_view text, int64_t count) {
    if (count < 0) count += static_cast<int64_t>(CountCharacters(text));
    return TakeCharacters(text, std::max<int64_t>(count, 0));
  });
  set.Add("right", {kText, kInt4}, kText, [](string_view text, int64_t count) {
    return Skip<Characters>(text,
                            (count < 0 ? 0 : static_cast<int64_t>(CountCharacters(text))) - count);
  });
  for (const char* name : {"starts_with", "^@"}) {
    set.Add(name, {kText, kText}, kBool,
            [](string_view text, string_view prefix) { return text.starts_with(prefix); });
  }
  set.Add("ascii", {kText}, kInt4,
          [](string_view text) -> int64_t { return text.empty() ? 0 : ConsumeCharacter(text); });
  set.Add<MakeCharacter>("chr", {kInt4}, kText);
  set.Add("to_hex", {kInt4}, kText,
          [](int64_t value) { return fmt::format("{:x}", static_cast<uint32_t>(value)); });
  set.Add("to_hex", {kInt8}, kText,
          [](int64_t value) { return fmt::format("{:x}", static_cast<uint64_t>(value)); });
}

}  // namespace snapshard::sql
