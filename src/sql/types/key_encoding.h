#pragma once

// The order-preserving encoding of keys; part of the stored format.
//
// Bytewise order of encodings equals CompareValues(), so equal values (int4 and int8; 1.5 and 1.50)
// have the same encoding. No encoding is a prefix of another, so columns are concatenated. No
// encoding starts with kKeyUpperBound: appending it to a prefix gives a key above all keys that
// extend the prefix. The first byte is 0x00 for a NULL that sorts first, 0xfe for one that sorts
// last, and between them for every other value.

#include <optional>
#include <string>

#include "sql/types/comparison.h"

namespace snapshard::sql {

inline constexpr char kKeyUpperBound = '\xff';

void AppendKey(const Value& value, SortOrder order, std::string& output);
inline void AppendKey(const Value& value, std::string& output) { AppendKey(value, {}, output); }

// Returns a value that hashes like the first one of `key`, if that is NULL, a boolean, an integer
// or a string.
std::optional<Value> DecodeFirstKeyValue(std::string_view key, SortOrder order);

}  // namespace snapshard::sql
