#pragma once

// All records have one Type, so only their values show whether they can be compared.
// CompareValues() cannot fail, so it gives dissimilar records an arbitrary order.

#include "common/status.h"
#include "sql/types/value.h"

namespace snapshard::sql {

// Whether CompareValues() is right for fields of these types.
bool AreFieldTypesSimilar(Type left, Type right);
// Orders records whose fields have equal representations, as 0 and the date 2000-01-01 do.
int CompareFieldTypes(const Record& left, const Record& right);

Error MakeFieldTypeError(Type left, Type right, size_t field_index);
Error MakeFieldCountError();

// Fails with 42804 if a comparison of these records, or arrays of records, reaches fields whose
// types are not similar, or the end of only one record. Accepts all other values.
Status CheckRecordTypes(const Value& left, const Value& right);

}  // namespace snapshard::sql
