// The text and binary input of every type: an accepted value survives a round trip through both.

#include "fuzz/sample_values.h"

namespace snapshard::sql {
namespace {

void CheckRoundTrips(Type type, const Value& value) {
  CheckValue(type, value);
  std::string bytes;
  AppendBinary(type, value, bytes);
  // An empty "char" is sent as a NUL byte, which is not valid input.
  if (type.id != TypeId::kChar) CHECK_EQ(CompareValues(*ParseBinary(type, bytes), value), 0);
  const Result<Value> reparsed = ParseText(type, FormatValue(type, value), {});

  CHECK_EQ(CompareValues(*reparsed, value), 0);
  CHECK_EQ(HashValue(*reparsed), HashValue(value));
}

void RunInput(FuzzedDataProvider input) {
  const Type type = ConsumeType(input);
  std::string bytes;
  if (const Result<Value> value = ParseText(type, ConsumeText(input, type), {}); value.IsOk()) {
    CheckRoundTrips(type, *value);
    AppendBinary(type, *value, bytes);
  }
  const auto offset = input.ConsumeIntegralInRange<size_t>(0, bytes.size());
  const std::string patch = input.ConsumeRemainingBytesAsString();
  if (const Result<Value> value = ParseBinary(type, bytes.replace(offset, patch.size(), patch));
      value.IsOk()) {
    CheckRoundTrips(type, *value);
  }
}

}  // namespace
}  // namespace snapshard::sql

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  snapshard::sql::RunInput({data, size});
  return 0;
}
