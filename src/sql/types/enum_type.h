#pragma once

#include <string>
#include <vector>

#include "common/fields.h"
#include "sql/types/value.h"

namespace snapshard::sql {

// A value of an enum is its label's rank and text, as a ValueKind::kNamedOid. So it is compared,
// keyed and printed without its type.
struct EnumLabel {
  static constexpr uint32_t kFirstRank = uint32_t{1} << 31;
  static constexpr uint32_t kRankStep = uint32_t{1} << 21;  // For a new first or last label.

  uint32_t rank = 0;  // It never changes. The gaps between ranks are for later labels.
  std::string text;

  Value ToValue() const { return Value::FromNamedOid(rank, text); }
  SNAPSHARD_FIELDS(rank, text)
};

// One version of an enum. A Type is encoded with it, because data nodes have no catalog.
struct EnumType {
  uint32_t oid = 0;
  uint32_t array_oid = 0;
  std::string sql_name;
  std::vector<EnumLabel> labels;  // In order of rank.

  Type ToType() const;
  // Fails with 22P02.
  Result<Value> ParseLabel(std::string_view text) const;

  SNAPSHARD_FIELDS(oid, array_oid, sql_name, labels)
};

// Gives `value`, which is of another version of the enum or enum array `type`, the texts of `type`.
Value UpdateEnumLabels(Type type, const Value& value);

}  // namespace snapshard::sql
