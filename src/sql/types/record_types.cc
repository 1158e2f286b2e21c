#include "sql/types/record_types.h"

#include <algorithm>

#include "sql/types/comparison.h"
#include "sql/types/enum_type.h"

namespace snapshard::sql {
namespace {

uint32_t GetFamilyOid(Type type) {
  using enum TypeId;
  if (type.id == kInt2 || type.id == kInt4) type.id = kInt8;
  if (type.id == kFloat4) type.id = kFloat8;
  if (type.id == kVarchar || type.id == kName || type.id == kUnknown) type.id = kText;
  return type.GetOid();
}

bool IsUntypedNull(const Record& record, size_t index) {
  return record.types[index].Is(TypeId::kUnknown) && record.fields[index].IsNull();
}

// Returns whether the comparison continues after these values.
Result<bool> CheckEqualPrefix(const Value& left, const Value& right) {
  const bool is_record = left.GetKind() == ValueKind::kRecord;
  if (left.GetKind() != right.GetKind() || (!is_record && left.GetKind() != ValueKind::kArray))
    return CompareValues(left, right) == 0;
  const Row& left_items = is_record ? left.AsRecord().fields : left.AsArray().elements;
  const Row& right_items = is_record ? right.AsRecord().fields : right.AsArray().elements;
  for (size_t index = 0; index < std::min(left_items.size(), right_items.size()); ++index) {
    if (is_record && !IsUntypedNull(left.AsRecord(), index) &&
        !IsUntypedNull(right.AsRecord(), index)) {
      const Type left_type = left.AsRecord().types[index].WithoutModifier();
      const Type right_type = right.AsRecord().types[index].WithoutModifier();
      if (!AreFieldTypesSimilar(left_type, right_type))
        return MakeFieldTypeError(left_type, right_type, index);
    }
    ASSIGN_OR_RETURN(const bool is_equal, CheckEqualPrefix(left_items[index], right_items[index]));
    if (!is_equal) return false;
  }
  if (is_record && left_items.size() != right_items.size()) return MakeFieldCountError();
  return left_items.size() == right_items.size();
}

}  // namespace

bool AreFieldTypesSimilar(Type left, Type right) {
  return left == right || GetFamilyOid(left) == GetFamilyOid(right);
}

int CompareFieldTypes(const Record& left, const Record& right) {
  for (size_t index = 0; index < left.fields.size(); ++index) {
    if (left.fields[index].IsNull() || AreFieldTypesSimilar(left.types[index], right.types[index]))
      continue;
    return GetFamilyOid(left.types[index]) < GetFamilyOid(right.types[index]) ? -1 : 1;
  }
  return 0;
}

Error MakeFieldTypeError(Type left, Type right, size_t field_index) {
  return MakeError(sql_state::kDatatypeMismatch,
                   "cannot compare dissimilar column types {} and {} at record column {}",
                   left.ToString(), right.ToString(), field_index + 1);
}

Error MakeFieldCountError() {
  return MakeError(sql_state::kDatatypeMismatch,
                   "cannot compare record types with different numbers of columns");
}

Status CheckRecordTypes(const Value& left, const Value& right) {
  return CheckEqualPrefix(left, right).GetStatus();
}

}  // namespace snapshard::sql
