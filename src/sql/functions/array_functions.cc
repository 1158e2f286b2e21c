#include <algorithm>

#include "common/computation.h"
#include "sql/functions/function_set.h"
#include "sql/functions/registry.h"
#include "sql/functions/string_functions.h"
#include "sql/types/comparison.h"
#include "sql/types/container_text.h"
#include "sql/types/record_types.h"
#include "sql/types/value_vector.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using Generator = Result<std::unique_ptr<RowGenerator>>;

constexpr Type kAnyArray = Type::ArrayOf(kAnyElement);
constexpr Type kCompatibleArray = Type::ArrayOf(kAnyCompatible);

bool IsSame(const Value& left, const Value& right) { return CompareValues(left, right) == 0; }

// Fails if `item` is a record that cannot be compared with an element of `array`.
Status CheckSearchedRecord(const Array& array, const Value& item) {
  if (item.GetKind() != ValueKind::kRecord) return {};
  for (const Value& element : array.elements) {
    AddWork(item.GetMemorySize());
    RETURN_IF_ERROR(CheckRecordTypes(element, item));
  }
  return {};
}

int64_t GetUpperBound(const Array& array) {
  return array.lower_bound + std::ssize(array.elements) - 1;
}

Value GetElement(const Array& array, int64_t subscript) {
  if (subscript < array.lower_bound || subscript > GetUpperBound(array)) return {};
  return array.elements[subscript - array.lower_bound];
}

Value GetSlice(const Array& array, int64_t lower, int64_t upper) {
  lower = std::max<int64_t>(lower, array.lower_bound);
  upper = std::min(upper, GetUpperBound(array));
  if (lower > upper) return Value::FromArray({});
  const auto begin = array.elements.begin() + (lower - array.lower_bound);
  return Value::FromArray({begin, begin + (upper - lower + 1)});
}

// A NULL array counts as empty.
Array CopyArray(const Value& value) { return value.IsNull() ? Array() : value.AsArray(); }

Result<Value> Append(const Value& value, const Value& element) {
  Array array = CopyArray(value);
  array.elements.push_back(element);
  return MakeArray(std::move(array.elements), array.lower_bound);
}

Result<Value> Prepend(const Value& element, const Value& value) {
  Array array = CopyArray(value);
  array.elements.insert(array.elements.begin(), element);
  return MakeArray(std::move(array.elements), array.lower_bound);
}

Result<Value> Concatenate(const Value& left, const Value& right) {
  if (right.IsNull()) return left;
  Array array = CopyArray(left);
  if (array.elements.empty()) return right;
  const Row& suffix = right.AsArray().elements;
  array.elements.insert(array.elements.end(), suffix.begin(), suffix.end());
  return MakeArray(std::move(array.elements), array.lower_bound);
}

// Counts the elements of `items` that are in `array`. NULL is in no array.
Result<size_t> CountMembers(const Array& items, const Array& array) {
  for (const Value& item : items.elements) RETURN_IF_ERROR(CheckSearchedRecord(array, item));
  Row sorted = array.elements;
  std::ranges::sort(sorted, ValueLess());
  return std::ranges::count_if(items.elements, [&](const Value& item) {
    return !item.IsNull() && std::ranges::binary_search(sorted, item, ValueLess());
  });
}

Result<bool> IsSubset(const Array& items, const Array& array) {
  ASSIGN_OR_RETURN(const size_t member_count, CountMembers(items, array));
  return member_count == items.elements.size();
}

Result<Row> FindSubscripts(const Array& array, const Value& element) {
  RETURN_IF_ERROR(CheckSearchedRecord(array, element));
  Row subscripts;
  for (int64_t index = 0; index < std::ssize(array.elements); ++index) {
    if (IsSame(array.elements[index], element))
      subscripts.push_back(Value::FromInteger(array.lower_bound + index));
  }
  return subscripts;
}

Result<Value> FindFirstSubscript(const FunctionCall& call) {
  ASSIGN_OR_RETURN(const Row subscripts, FindSubscripts(CopyArray(call[0]), call[1]));
  // PostgreSQL returns in these cases before it looks at the start.
  if (call[0].IsNull() || call[0].AsArray().elements.empty() ||
      (call[1].IsNull() && subscripts.empty())) {
    return Value();
  }
  const bool has_start = call.arguments.size() == 3;
  if (has_start && call[2].IsNull()) {
    return MakeError(sql_state::kNullValueNotAllowed, "initial position must not be null");
  }
  for (const Value& subscript : subscripts) {
    if (!has_start || subscript.AsInteger() >= call[2].AsInteger()) return subscript;
  }
  return Value();
}

// array_remove with two arguments, and array_replace with three.
Result<Value> ReplaceElements(const FunctionCall& call) {
  if (call[0].IsNull()) return Value();
  Array array = call[0].AsArray();
  RETURN_IF_ERROR(CheckSearchedRecord(array, call[1]));
  const auto matches = [&](const Value& element) { return IsSame(element, call[1]); };
  if (call.arguments.size() == 2) {
    std::erase_if(array.elements, matches);
  } else {
    std::ranges::replace_if(array.elements, matches, call[2]);
  }
  return Value::FromArray(std::move(array.elements), array.lower_bound);
}

Result<Value> JoinElements(const Value& array, const Value& delimiter,
                           std::optional<std::string_view> null_text, const FunctionCall& call) {
  if (array.IsNull() || delimiter.IsNull()) return Value();
  std::string text;
  std::string_view separator;
  for (const Value& element : array.AsArray().elements) {
    if (element.IsNull() && !null_text) continue;
    text += std::exchange(separator, delimiter.AsString());
    if (element.IsNull()) {
      text += *null_text;
    } else {
      AppendText(GetContainerElementType(call.argument_types[0]), element, call.GetSettings(),
                 text);
    }
    if (text.size() > Value::kMaxStringSize) return MakeStringSizeError();
  }
  return Value::FromString(text);
}

// A NULL delimiter splits into characters.
Result<Value> SplitToArray(const Value& value, const Value& delimiter,
                           std::optional<std::string_view> null_text) {
  if (value.IsNull()) return Value();
  std::string_view text = value.AsString();
  Row elements;
  MemoryCharge memory_charge;
  const auto append_part = [&](std::string_view part) {
    AppendValue(elements, memory_charge) = part == null_text ? Value() : Value::FromString(part);
    return elements.size() <= kMaxArraySize;
  };
  if (delimiter.IsNull()) {
    while (!text.empty() && append_part(TakeCharacters(text, 1))) ConsumeCharacter(text);
  } else if (!text.empty()) {
    for (const std::string_view part : SplitText(text, delimiter.AsString())) {
      if (!append_part(part)) break;
    }
  }
  memory_charge.SetSize(0);  // The array charges its elements.
  return MakeArray(std::move(elements));
}

Generator SplitToRows(const Value& value, const Value& delimiter,
                      std::optional<std::string_view> null_text) {
  ASSIGN_OR_RETURN(const Value array, SplitToArray(value, delimiter, null_text));
  return MakeListGenerator(CopyArray(array).elements);
}

Generator ListElements(const Array& array) { return MakeListGenerator(array.elements); }

Generator ListSubscripts(const Array& array, int64_t dimension, std::optional<bool> is_reverse) {
  Row subscripts;
  for (int64_t subscript = array.lower_bound; dimension == 1 && subscript <= GetUpperBound(array);
       ++subscript) {
    subscripts.push_back(Value::FromInteger(subscript));
  }
  if (is_reverse.value_or(false)) std::ranges::reverse(subscripts);
  return MakeListGenerator(std::move(subscripts));
}

Generator ListNumberedElements(const Array& array) {
  Row values;
  for (int64_t index = 0; index < std::ssize(array.elements); ++index) {
    values.insert(values.end(), {array.elements[index], Value::FromInteger(index + 1)});
  }
  return MakeListGenerator(std::move(values));
}

// An empty array has no dimension.
template <auto kGet>
std::optional<int64_t> DescribeDimension(const Array& array, int64_t dimension) {
  if (dimension != 1 || array.elements.empty()) return std::nullopt;
  return std::invoke(kGet, array);
}

int64_t CountElements(const Array& array) { return std::ssize(array.elements); }

void AddShapeFunctions(FunctionSet& set) {
  set.Add<CountElements>("cardinality", {kAnyArray}, kInt4);
  set.Add<DescribeDimension<CountElements>>("array_length", {kAnyArray, kInt4}, kInt4);
  set.Add<DescribeDimension<&Array::lower_bound>>("array_lower", {kAnyArray, kInt4}, kInt4);
  set.Add<DescribeDimension<GetUpperBound>>("array_upper", {kAnyArray, kInt4}, kInt4);
  set.Add("array_ndims", {kAnyArray}, kInt4, [](const Array& array) {
    return array.elements.empty() ? Value() : Value::FromInteger(1);
  });
  set.Add("array_dims", {kAnyArray}, kText, [](const Array& array) {
    if (array.elements.empty()) return Value();
    return Value::FromString(fmt::format("[{}:{}]", array.lower_bound, GetUpperBound(array)));
  });
}

}  // namespace

void AddArrayFunctions(FunctionSet& set) {
  AddShapeFunctions(set);
  set.Add<GetElement>(kSubscriptFunctionName, {kAnyArray, kInt4}, kAnyElement);
  set.Add<GetSlice>(kSliceFunctionName, {kAnyArray, kInt4, kInt4}, kAnyArray);
  for (const bool is_operator : {false, true}) {
    set.Add<Append>(is_operator ? "||" : "array_append", {kCompatibleArray, kAnyCompatible},
                    kCompatibleArray)
        .AcceptNulls();
    set.Add<Prepend>(is_operator ? "||" : "array_prepend", {kAnyCompatible, kCompatibleArray},
                     kCompatibleArray)
        .AcceptNulls();
    set.Add<Concatenate>(is_operator ? "||" : "array_cat", {kCompatibleArray, kCompatibleArray},
                         kCompatibleArray)
        .AcceptNulls();
  }
  set.Add<IsSubset>("<@", {kAnyArray, kAnyArray}, kBool);
  set.Add("@>", {kAnyArray, kAnyArray}, kBool,
          [](const Array& array, const Array& items) { return IsSubset(items, array); });
  set.Add("&&", {kAnyArray, kAnyArray}, kBool,
          [](const Array& left, const Array& right) -> Result<bool> {
            ASSIGN_OR_RETURN(const size_t member_count, CountMembers(left, right));
            return member_count > 0;
          });
  set.Add<FindFirstSubscript>("array_position", {kCompatibleArray, kAnyCompatible}, kInt4)
      .AcceptNulls();
  set.Add<FindFirstSubscript>("array_position", {kCompatibleArray, kAnyCompatible, kInt4}, kInt4)
      .AcceptNulls();
  set.Add("array_positions", {kCompatibleArray, kAnyCompatible}, Type::ArrayOf(kInt4),
          [](const Value& array, const Value& element) -> Result<Value> {
            if (array.IsNull()) return Value();
            ASSIGN_OR_RETURN(Row subscripts, FindSubscripts(array.AsArray(), element));
            return Value::FromArray(std::move(subscripts));
          })
      .AcceptNulls();
  set.Add<ReplaceElements>("array_remove", {kCompatibleArray, kAnyCompatible}, kCompatibleArray)
      .AcceptNulls();
  set.Add<ReplaceElements>("array_replace", {kCompatibleArray, kAnyCompatible, kAnyCompatible},
                           kCompatibleArray)
      .AcceptNulls();
  set.Add<JoinElements>("array_to_string", {kAnyArray, kText, kText}, kText)
      .AcceptNulls()
      .MarkStable();
  set.Add<SplitToArray>("string_to_array", {kText, kText, kText}, Type::ArrayOf(kText))
      .AcceptNulls();
  set.AddSetReturning<SplitToRows>("string_to_table", {kText, kText, kText}, kText).AcceptNulls();
  set.AddSetReturning<ListElements>("unnest", {kAnyArray}, kAnyElement);
  set.AddSetReturning<ListSubscripts>("generate_subscripts", {kAnyArray, kInt4, kBool}, kInt4);
  set.AddSetReturning<ListNumberedElements>("_pg_expandarray", {kAnyArray}, kRecord)
      .SetColumns({{"x", kAnyElement}, {"n", kInt4}});
}

}  // namespace snapshard::sql
