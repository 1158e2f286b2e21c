#pragma once

// Boundary values of each type, and the invariants that every value satisfies.

#include <fuzzer/FuzzedDataProvider.h>

#include <vector>

#include "sql/types/comparison.h"
#include "sql/types/key_encoding.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {

inline std::vector<std::string_view> GetSampleTexts(TypeId type) {
  using enum TypeId;
  switch (type) {
    case kBool:
      return {"t", "f"};
    case kInt2:
      return {"0", "1", "-1", "32767", "-32768"};
    case kInt4:
      return {"0", "1", "-1", "2", "12", "31", "2024", "2147483647", "-2147483648"};
    case kInt8:
      return {"0", "1", "-1", "4294967296", "9223372036854775807", "-9223372036854775808"};
    case kFloat4:
    case kFloat8:
      return {"0", "-0", "0.5", "-1.5", "1e-37", "3e38", "9e18", "NaN", "Infinity", "-Infinity"};
    case kNumeric:
      return {"0.00",
              "1",
              "-1.50",
              "1.000001",
              "0.5",
              "5999",
              "1e-40",
              "-1e40",
              "NaN",
              "inf",
              "9999999999999999999999999999999999999",
              "9223372036854775808"};
    case kDate:
    case kTimestamp:
    case kTimestampTz:
      return {"2024-03-31 02:30:00.5",
              "4714-11-24 BC",
              "294276-12-31 23:59:59",
              "infinity",
              "-infinity",
              "Jan 8 1999 4:05 PM PST",
              "5874897-12-31"};
    case kTime:
      return {"00:00", "24:00", "13:05:06.789"};
    case kInterval:
      return {"0",
              "1 mon -1 day 02:03",
              "P1Y2M3DT4.5H",
              "-2147483648 mons -2147483648 days",
              "2147483647 mons 2147483647 days",
              "9223372036854775807 us",
              "-9223372036854775807 us -0.001 ms"};
    case kJson:
    case kJsonb:
      return {"null", "1e3", R"("a\u00e9")", "[]", "{}", R"({"a": [1, {"b": null}], "0": "x"})"};
    case kUuid:
      return {"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"};
    case kBytea:
      return {"", "\\x00ff01", "a\\001"};
    case kPgSnapshot:
      return {"5:9:6,7"};
    default:
      return {"",
              "a",
              "0",
              "-1",
              "żó€ ",
              "%a_\\",
              "(a|b)*[^c]",
              "%2$*s%L",
              "hex",
              "g",
              "year",
              "epoch",
              "week",
              "julian",
              "Europe/Warsaw",
              "FM9,990.09S",
              "99PR",
              "YYYY-MM-DD HH12:MI:SS.MS",
              "IYYY IW FMDay J TZH",
              "2024-03-05 10:11:12.5"};
  }
}

// Returns a sample of `type`, into which the input may have spliced other bytes.
inline std::string ConsumeText(FuzzedDataProvider& input, Type type) {
  const std::vector<std::string_view> samples = GetSampleTexts(type.id);
  const auto pick_sample = [&] {
    return samples[input.ConsumeIntegralInRange<size_t>(0, samples.size() - 1)];
  };
  std::string text(pick_sample());
  if (type.is_array)
    text = input.ConsumeBool() ? "{}" : fmt::format("{{\"{}\",NULL,\"{}\"}}", text, pick_sample());
  if (input.ConsumeIntegralInRange(0, 3) == 3) {
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, text.size());
    const auto size = input.ConsumeIntegralInRange<size_t>(0, text.size());
    text.replace(offset, size,
                 input.ConsumeBytesAsString(input.ConsumeIntegralInRange<size_t>(0, 24)));
  }
  return text;
}

inline Type ConsumeType(FuzzedDataProvider& input) {
  const std::span<const TypeDefinition> definitions = GetTypeDefinitions();
  const TypeDefinition& definition =
      definitions[input.ConsumeIntegralInRange<size_t>(0, definitions.size() - 1)];
  const bool is_array = input.ConsumeIntegralInRange(0, 3) == 3;
  if (definition.array_oid == 0 || definition.id == TypeId::kRecord) return TypeId::kText;
  return is_array ? Type::ArrayOf(definition.id) : definition.id;
}

// Checks that `value` survives the stored encodings, and that its text is valid.
inline void CheckValue(Type type, const Value& value) {
  CHECK(*Decode<Value>(Encode(value)) == value);
  if (value.IsNull()) return;
  CHECK(value.GetKind() == GetValueKind(type) || type.IsObjectReference());
  CHECK_OK(ValidateUtf8(FormatValue(type, value)));
  std::string key;
  AppendKey(value, key);
  CHECK(key[0] != kKeyUpperBound);
}

}  // namespace snapshard::sql
