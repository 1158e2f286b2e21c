#pragma once

// The rules that a partition must satisfy, and the violations that earlier releases have stored.

#include "sql/catalog/catalog.h"

namespace snapshard::sql {

struct PartitionDefect {
  enum class Kind : uint8_t {
    kColumn,
    kDefaultType,
    kGeneration,
    kNullableKey,
    kMissingMember,
    kChangedMember,
    kDuplicateName,
    kDuplicateConstraintName,  // Other than among checks.
    kUnsupportedMember,
  };

  Kind kind = Kind::kColumn;
  ObjectId subject_id = 0;  // The position of a column, or the ID of a member.
  Error error;
};

// Whether `key`, once it is built, replaces `own_key`, which is a partition's own.
bool AdoptsForeignKey(const ForeignKeyDefinition& key, ForeignKeyDefinition own_key);

// Returns each difference from `parent` that a write through it would not enforce, or that a dump
// could not reproduce.
std::vector<PartitionDefect> ListPartitionDefects(const TableDefinition& parent,
                                                  const TableDefinition& partition);

// Corrects the defects of a committed definition for which only one correction is possible:
// - An index of a table without a parent is not inherited.
// - A foreign key whose referenced table is not in `image` is removed.
// - A policy expression that reads no existing column of its type becomes NULL, which admits no
// row.
void RepairStoredTable(const CatalogImage& image, TableDefinition& table);

// Describes the remaining defects of `table`, for `snapshard cluster verify`.
std::vector<std::string> DescribeStoredDefects(const Catalog& catalog,
                                               const TableDefinition& table);

}  // namespace snapshard::sql
