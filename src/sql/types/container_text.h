#pragma once

// The text formats of arrays and records, for value_io.h.

#include "sql/types/value_io.h"

namespace snapshard::sql {

// The limit on the number of elements of an array.
inline constexpr size_t kMaxArraySize = size_t{1} << 24;

// 0 for a scalar, and 1 for an array or a record of scalars.
int GetContainerDepth(const Value& value);

// Fails with 54000 past kMaxArraySize or 1 GiB, or if the upper bound is not an int4.
Result<Value> MakeArray(std::vector<Value> elements, int64_t lower_bound = 1);
// `array[subscript] := element`, where `array` may be NULL. After an error, as for MakeArray(), it
// is unchanged. The amortized time is constant if no other value shares the array, and `subscript`
// is not below its lower bound.
Status ReplaceElement(Value& array, int64_t subscript, Value element);
// Fails with 54001 if records and arrays are nested more than 10 deep: each level can double the
// size of the text format.
Result<Value> MakeRecord(Record record);
// 0A000.
Error MakeMultidimensionalArrayError();

// The element type of an array, int2vector or oidvector type.
Type GetContainerElementType(Type type);

// `type` may be int2vector or oidvector.
Result<Value> ParseArrayText(Type type, std::string_view text, const SessionSettings& settings);
void AppendArrayText(Type type, const Array& array, const SessionSettings& settings,
                     std::string& output);
void AppendRecordText(const Record& record, const SessionSettings& settings, std::string& output);

}  // namespace snapshard::sql
