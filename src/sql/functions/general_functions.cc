// Comparisons, conditional functions, window functions and the functions that belong to no type.

#include "sql/functions/general_functions.h"

#include <openssl/rand.h>

#include <chrono>
#include <cmath>

#include "common/codec.h"
#include "sql/functions/function_set.h"
#include "sql/functions/registry.h"
#include "sql/types/comparison.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"
#include "sql/types/record_types.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

template <typename Predicate>
bool Compare(const Value& left, const Value& right) {
  return Predicate()(CompareValues(left, right), 0);
}

void AddComparisons(FunctionSet& set, Type left, Type right) {
  set.Add<Compare<std::equal_to<>>>("=", {left, right}, kBool);
  set.Add<Compare<std::not_equal_to<>>>("<>", {left, right}, kBool);
  set.Add<Compare<std::less<>>>("<", {left, right}, kBool);
  set.Add<Compare<std::less_equal<>>>("<=", {left, right}, kBool);
  set.Add<Compare<std::greater<>>>(">", {left, right}, kBool);
  set.Add<Compare<std::greater_equal<>>>(">=", {left, right}, kBool);
}

int64_t ConvertComparedDate(int64_t date, TimeZone zone) {
  Result<int64_t> timestamp = ConvertDateToTimestamp(date);
  if (timestamp.IsOk()) timestamp = ConvertFromLocalTime(*timestamp, zone);
  if (timestamp.IsOk()) return *timestamp;
  return date < 0 ? INT64_MIN + 1 : INT64_MAX - 1;
}

// Returns the number of `thresholds`, which are ascending, that do not exceed `value`.
Result<int64_t> FindThresholdBucket(const Value& value, const Array& thresholds) {
  if (std::ranges::any_of(thresholds.elements, &Value::IsNull)) {
    return MakeError(sql_state::kNullValueNotAllowed, "thresholds array must not contain NULLs");
  }
  return std::ranges::upper_bound(thresholds.elements, value, ValueLess()) -
         thresholds.elements.begin();
}

Value RoundToIntegerKeys(const Array& array) {
  Row keys;
  for (const Value& element : array.elements) {
    AddWork(element.GetMemorySize());
    std::optional<int64_t> key;
    if (element.GetKind() == ValueKind::kNumeric) key = element.AsNumeric().ToInteger();
    if (element.GetKind() == ValueKind::kFloat && std::abs(element.AsFloat()) < 0x1p63)
      key = std::llround(element.AsFloat());
    if (key) keys.push_back(Value::FromInteger(*key));
  }
  return Value::FromArray(std::move(keys));
}

void AddComparisonOperators(FunctionSet& set) {
  // These compare bytewise, as the ordinary operators do.
  for (const TypeId type : {kText, kBpchar}) {
    set.Add<Compare<std::less<>>>("~<~", {type, type}, kBool);
    set.Add<Compare<std::less_equal<>>>("~<=~", {type, type}, kBool);
    set.Add<Compare<std::greater<>>>("~>~", {type, type}, kBool);
    set.Add<Compare<std::greater_equal<>>>("~>=~", {type, type}, kBool);
  }
  set.Add(kDateAsTimestampFunctionName, {kDate}, kTimestamp,
          [](int64_t date) { return ConvertComparedDate(date, {}); });
  set.Add(kDateAsTimestampTzFunctionName, {kDate}, kTimestampTz,
          [](int64_t date, const SessionSettings& settings) {
            return ConvertComparedDate(date, settings.time_zone);
          });
  set.Add<RoundToIntegerKeys>(kIntegerKeysFunctionName, {Type::ArrayOf(kAnyElement)},
                              Type::ArrayOf(kInt8));
  using Family = std::vector<TypeId>;
  for (const Family& family :
       {Family{kInt2, kInt4, kInt8}, Family{kFloat4, kFloat8}, Family{kText, kName}}) {
    for (const TypeId left : family) {
      for (const TypeId right : family) AddComparisons(set, left, right);
    }
  }
  for (const TypeId type :
       {kBool,  kBytea,  kChar,      kOid,         kXid,      kXid8,    kBpchar,
        kDate,  kTime,   kTimestamp, kTimestampTz, kInterval, kNumeric, kUuid,
        kJsonb, kRecord, kAnyEnum,   kBit,         kVarbit,   kInet,    kCitext}) {
    AddComparisons(set, type, type);
  }
  AddComparisons(set, Type::ArrayOf(kAnyElement), Type::ArrayOf(kAnyElement));
}

template <int kSign>
Result<Value> SelectExtreme(const FunctionCall& call) {
  const Value* extreme = call.arguments.data();
  for (const Value& value : call.arguments) {
    if (call.result_type.id == kRecord) RETURN_IF_ERROR(CheckRecordTypes(*extreme, value));
    if (!value.IsNull() && (extreme->IsNull() || CompareValues(value, *extreme) * kSign > 0)) {
      extreme = &value;
    }
  }
  return *extreme;
}

template <bool kIsNull>
int64_t CountArguments(const FunctionCall& call) {
  return std::ranges::count(call.arguments, kIsNull, &Value::IsNull);
}

int64_t HashArguments(const FunctionCall& call) {
  uint64_t hash = UINT32_MAX;  // With the seed of GetBucket(), a remainder would imply a group.
  for (const Value& argument : call.arguments) hash = HashValue(argument, hash);
  return static_cast<int64_t>(hash >> 1);
}

void AddWindowFunctions(FunctionSet& set) {
  using enum WindowFunction;
  set.AddDefinition("row_number", {}, kInt8, kRowNumber);
  set.AddDefinition("rank", {}, kInt8, kRank);
  set.AddDefinition("dense_rank", {}, kInt8, kDenseRank);
  set.AddDefinition("percent_rank", {}, kFloat8, kPercentRank);
  set.AddDefinition("cume_dist", {}, kFloat8, kCumeDist);
  set.AddDefinition("ntile", {kInt4}, kInt4, kNtile);
  for (const auto& [name, function] : {std::pair("lag", kLag), std::pair("lead", kLead)}) {
    set.AddDefinition(name, {kAnyElement, kInt4}, kAnyElement, function, /*optional_count=*/1);
    set.AddDefinition(name, {kAnyCompatible, kInt4, kAnyCompatible}, kAnyCompatible, function);
  }
  set.AddDefinition("first_value", {kAnyElement}, kAnyElement, kFirstValue);
  set.AddDefinition("last_value", {kAnyElement}, kAnyElement, kLastValue);
  set.AddDefinition("nth_value", {kAnyElement, kInt4}, kAnyElement, kNthValue);
}

// Refills in blocks, because a call of the generator costs about as much as 1 KiB of its output.
uint64_t GenerateRandomWord() {
  thread_local std::array<uint64_t, 128> words;
  thread_local size_t remaining_count = 0;
  if (remaining_count == 0) {
    CHECK_EQ(RAND_bytes(reinterpret_cast<unsigned char*>(words.data()), sizeof(words)), 1);
    remaining_count = words.size();
  }
  return words[--remaining_count];
}

// Version 4, variant 1.
Value GenerateUuid() {
  auto bytes =
      std::bit_cast<std::array<char, 16>>(std::array{GenerateRandomWord(), GenerateRandomWord()});
  bytes[6] = static_cast<char>((bytes[6] & 0x0f) | 0x40);
  bytes[8] = static_cast<char>((bytes[8] & 0x3f) | 0x80);
  return Value::FromString({bytes.data(), bytes.size()});
}

int64_t ReadClock() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return now / std::chrono::microseconds(1) - kUnixToTimestampMicroseconds;
}

Result<std::unique_ptr<RowGenerator>> ListInFlightIds(std::string_view snapshot) {
  const SnapshotFields fields = *ParseSnapshotText(snapshot);
  std::vector<Value> ids;
  ids.reserve(fields.in_flight_ids.size());
  for (const int64_t id : fields.in_flight_ids) ids.push_back(Value::FromInteger(id));
  return MakeListGenerator(std::move(ids));
}

Result<Value> UnwrapResult(const FunctionCall& call) {
  if (call[1].IsNull()) return call[0];
  ASSIGN_OR_RETURN(Error error, Decode<Error>(call[1].AsString()));
  return error;
}

Result<Value> RethrowError(const FunctionCall& call) {
  if (call[0].GetKind() != ValueKind::kArray) return call[0];
  ASSIGN_OR_RETURN(Error error, Decode<Error>(call[0].AsArray().elements[0].AsString()));
  return error;
}

Result<Value> DiffersAtOddIndex(const FunctionCall& call) {
  const auto& left = call[0].AsArray().elements;
  const auto& right = call[1].AsArray().elements;
  const auto difference = std::ranges::mismatch(left, right).in1;
  return Value::FromBool(left.size() == right.size() && difference != left.end() &&
                         (difference - left.begin()) % 2 == 1);
}

void AddSnapshotFunctions(FunctionSet& set) {
  set.Add("pg_snapshot_xmin", {kPgSnapshot}, kXid8,
          [](std::string_view snapshot) { return ParseSnapshotText(snapshot)->xmin; });
  set.Add("pg_snapshot_xmax", {kPgSnapshot}, kXid8,
          [](std::string_view snapshot) { return ParseSnapshotText(snapshot)->xmax; });
  set.AddSetReturning<ListInFlightIds>("pg_snapshot_xip", {kPgSnapshot}, kXid8);
  set.Add("pg_visible_in_snapshot", {kXid8, kPgSnapshot}, kBool,
          [](int64_t id, std::string_view snapshot) {
            const SnapshotFields fields = *ParseSnapshotText(snapshot);
            return id < fields.xmax && !std::ranges::binary_search(fields.in_flight_ids, id);
          });
}

}  // namespace

void AddGeneralFunctions(FunctionSet& set) {
  AddComparisonOperators(set);
  AddWindowFunctions(set);
  AddSnapshotFunctions(set);
  set.Add<SelectExtreme<1>>("greatest", {kAnyElement}, kAnyElement).MarkVariadic().AcceptNulls();
  set.Add<SelectExtreme<-1>>("least", {kAnyElement}, kAnyElement).MarkVariadic().AcceptNulls();
  set.Add<FindThresholdBucket>("width_bucket", {kAnyCompatible, Type::ArrayOf(kAnyCompatible)},
                               kInt4);
  set.Add<CountArguments<true>>("num_nulls", {kAny}, kInt4).MarkVariadic().AcceptNulls();
  set.Add<CountArguments<false>>("num_nonnulls", {kAny}, kInt4).MarkVariadic().AcceptNulls();
  set.Add<HashArguments>("snapshard_hash", {kAny}, kInt8).MarkVariadic().AcceptNulls();
  set.Add(kIdentityFunctionName, {kAnyElement}, kAnyElement,
          [](const Value& value) { return value; });
  set.AddDefinition(kUnwrapResultFunctionName, {kAnyElement, kBytea}, kAnyElement, UnwrapResult)
      .AcceptNulls();
  // No SQL expression has the type internal, so only the planner calls these three.
  set.Add(kCatchErrorFunctionName, {kInternal}, kInternal,
          [](const Value& value) { return value; });
  set.AddDefinition(kRethrowErrorFunctionName, {kInternal}, kInternal, RethrowError);
  set.AddDefinition(kDiffersAtOddIndexFunctionName, {kInternal, kInternal}, kBool,
                    DiffersAtOddIndex);
  set.Add("pg_typeof", {kAny}, kRegtype,
          [](const FunctionCall& call) {
            const Type type = call.argument_types[0].WithoutModifier();
            return Value::FromNamedOid(type.GetOid(), type.ToString());
          })
      .AcceptNulls();
  set.Add("random", {}, kFloat8,
          [] { return static_cast<double>(GenerateRandomWord() >> 11) * 0x1p-53; })
      .MarkVolatile();
  set.Add<GenerateUuid>("gen_random_uuid", {}, kUuid).MarkVolatile();
  set.Add<ReadClock>("clock_timestamp", {}, kTimestampTz).MarkVolatile();
  for (const char* name : {"now", "transaction_timestamp"}) {
    set.Add(name, {}, kTimestampTz,
            [](const SessionSettings& settings) { return settings.transaction_timestamp; });
  }
  set.Add("statement_timestamp", {}, kTimestampTz,
          [](const SessionSettings& settings) { return settings.statement_timestamp; });
}

}  // namespace snapshard::sql
