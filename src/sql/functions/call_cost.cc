#include "sql/functions/call_cost.h"

#include <algorithm>

#include "common/hash_map.h"
#include "sql/functions/pattern_cost.h"
#include "sql/functions/registry.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

// Of each byte of a numeric that is not stored inline.
constexpr size_t kNumericByteCost = 16;

// How the cost of a function differs from the total size of its arguments.
enum class Growth : uint8_t {
  kConstant,
  kLookup,             // Constant for jsonb; json is parsed.
  kRegularExpression,  // As kMatch, but a repetition count can make a short pattern slow.
  kMatch,              // The text's size times the pattern's, in the worst case.
  kRepetition,         // The text's size times the second argument.
  kPadding,            // The second argument.
  kSeries,             // About quadratic in the digits of a numeric.
  kFormat,             // A field's width.
};

const StringMap<Growth>& GetGrowthByName() {
  static const auto* const kGrowthByName = [] {
    auto* const result = new StringMap<Growth>;
    const auto add = [&](Growth growth, std::initializer_list<std::string_view> names) {
      for (const std::string_view name : names) result->emplace(name, growth);
    };
    add(Growth::kConstant,
        {kIdentityFunctionName, kSubscriptFunctionName, "array_length", "array_lower",
         "array_upper", "cardinality", "jsonb_array_length", "jsonb_typeof", "octet_length"});
    add(Growth::kLookup, {"->", "#>"});
    add(Growth::kRegularExpression,
        {"~", "~*", "!~", "!~*", "regexp_count", "regexp_like", "regexp_match", "regexp_matches",
         "regexp_replace", "regexp_split_to_array", "regexp_split_to_table", "regexp_substr",
         "substring"});
    add(Growth::kMatch, {"btrim", "ltrim", "rtrim", "replace", "array_to_string"});
    add(Growth::kRepetition, {"repeat"});
    add(Growth::kPadding, {"lpad", "rpad"});
    add(Growth::kSeries, {"^", "exp", "ln", "log", "log10", "pow", "power"});
    add(Growth::kFormat, {"format"});
    return result;
  }();
  return *kGrowthByName;
}

size_t GetHeapSize(const Value& value) { return value.GetMemorySize() - sizeof(Value); }

size_t GetCount(const Value& value) { return std::max<int64_t>(value.AsInteger(), 0); }

// Whether a width comes from an argument, or has at least 4 digits.
bool MayHaveLargeWidth(std::string_view format) {
  while (ConsumeWhile(format, [](char byte) { return byte != '%'; }), ConsumeByte(format, '%')) {
    const std::string_view options =
        ConsumeWhile(format, [](char byte) { return !IsLetter(byte); });
    if (options.size() >= 4 || options.find('*') != std::string_view::npos) return true;
  }
  return false;
}

size_t ApplyGrowth(Growth growth, RowView arguments, size_t argument_size) {
  switch (growth) {
    case Growth::kConstant:
      return 0;
    case Growth::kLookup:
      // The result is copied at the speed of memcpy().
      return arguments[0].GetKind() == ValueKind::kJsonb ? argument_size / 64 : argument_size;
    case Growth::kRegularExpression:
      if (arguments[1].GetKind() != ValueKind::kString)
        return argument_size;  // substring(text, int)
      if (GetHeapSize(arguments[1]) > call_cost_internal::kMaxOnLoopCost) return 16 * argument_size;
      return 16 * argument_size +
             GetHeapSize(arguments[0]) * EstimateMatchStepsPerByte(arguments[1].AsString());
    case Growth::kMatch: {
      const size_t text_size = GetHeapSize(arguments[0]);
      return argument_size + text_size * ((argument_size - text_size) / 32);
    }
    case Growth::kRepetition:
      return arguments[0].AsString().size() * GetCount(arguments[1]) / 4;
    case Growth::kPadding:
      return argument_size + GetCount(arguments[1]) / 4;
    case Growth::kSeries:
      return argument_size * 32;
    case Growth::kFormat:
      return MayHaveLargeWidth(arguments[0].AsString())
                 ? argument_size + call_cost_internal::kMaxOnLoopCost
                 : argument_size;
  }
  Panic("invalid Growth");
}

}  // namespace

bool UsesRegularExpression(const FunctionDefinition& definition, RowView arguments) {
  const auto entry = GetGrowthByName().find(definition.name);
  return entry != GetGrowthByName().end() && entry->second == Growth::kRegularExpression &&
         arguments.size() > 1 && arguments[1].GetKind() == ValueKind::kString;
}

bool HashesPassword(const FunctionDefinition& definition) { return definition.name == "crypt"; }

size_t call_cost_internal::EstimateSizeCost(const FunctionDefinition& definition,
                                            RowView arguments) {
  // These use the session, so they cannot leave its thread.
  if (definition.is_coordinator_only) return kNumericCost;
  size_t argument_size = 0;
  for (const Value& argument : arguments) {
    const size_t size = GetHeapSize(argument);
    argument_size += argument.GetKind() == ValueKind::kNumeric ? size * kNumericByteCost : size;
  }
  const auto entry = GetGrowthByName().find(definition.name);
  if (entry == GetGrowthByName().end()) return argument_size;
  return ApplyGrowth(entry->second, arguments, argument_size);
}

}  // namespace snapshard::sql
