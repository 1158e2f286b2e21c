#include "sql/functions/function_set.h"

namespace snapshard::sql {
namespace {

Result<int64_t> GetBit(std::string_view bits, int64_t index) {
  if (index >= 0 && index < std::ssize(bits)) return bits[index] - '0';
  return MakeError(sql_state::kArraySubscriptError, "bit index {} out of valid range (0..{})",
                   index, std::ssize(bits) - 1);
}

template <typename Integer>
Result<int64_t> ConvertToInteger(std::string_view bits) {
  if (bits.size() > 8 * sizeof(Integer))
    return MakeError(sql_state::kNumericValueOutOfRange, "integer out of range");
  uint64_t number = 0;
  for (const char bit : bits) number = 2 * number + (bit - '0');
  return static_cast<Integer>(number);
}

}  // namespace

void AddBitStringFunctions(FunctionSet& set) {
  using enum TypeId;
  set.Add<GetBit>("get_bit", {kBit, kInt4}, kInt4);
  set.AddCast<ConvertToInteger<int32_t>>(kBit, kInt4, CoercionContext::kExplicit);
  set.AddCast<ConvertToInteger<int64_t>>(kBit, kInt8, CoercionContext::kExplicit);
  set.AddRelabeling(kBit, kVarbit, CoercionContext::kImplicit);
  set.AddRelabeling(kVarbit, kBit, CoercionContext::kImplicit);
}

}  // namespace snapshard::sql
