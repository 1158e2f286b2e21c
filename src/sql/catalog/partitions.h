#pragma once

#include <absl/functional/function_ref.h>

#include "sql/catalog/access.h"

// The bounds of partitions: look-ups, conditions and their printed form.

namespace snapshard::sql {

// The IDs under which statements read and write rows of `table`: its own, its parent's and those of
// its partitions.
std::vector<ObjectId> ListRelatedTableIds(const TableDefinition& table);

// The distinct values of a list. NULL counts as a value.
class SortedValues {
 public:
  explicit SortedValues(RowView values);

  size_t GetCount() const { return values_.size(); }
  // The number of its values that are among `others`.
  size_t CountCommonValues(RowView others) const;

 private:
  std::set<Value, ValueLess> values_;
};

// Whether some value within `bound`, which is not the default, satisfies `comparison` with `value`.
bool CanSatisfy(const PartitionBound& bound, Comparison comparison, const Value& value);
bool HaveCommonValue(const PartitionBound& left, const PartitionBound& right);

// Returns the element whose `bound` admits `value`, or null. The elements are in the order of
// TableDefinition::partitions.
template <typename Partition>
const Partition* FindPartition(const std::vector<Partition>& partitions, const Value& value) {
  const Partition* default_partition =
      !partitions.empty() && partitions.back().bound.is_default ? &partitions.back() : nullptr;
  auto candidates = std::span(partitions).first(partitions.size() - (default_partition ? 1 : 0));
  if (!candidates.empty() && candidates[0].bound.values.empty() && !value.IsNull()) {
    const auto next = std::ranges::partition_point(
        candidates.subspan(1),
        [&](const Partition& entry) { return CompareValues(entry.bound.lower, value) <= 0; });
    candidates = {next - 1, next};
  }
  for (const Partition& candidate : candidates) {
    if (CanSatisfy(candidate.bound, Comparison::kEqual, value)) return &candidate;
  }
  return default_partition;
}

// Whether `table` is partitioned, and one key of its unique `index` could be in several partitions.
bool SpansPartitions(const TableDefinition& table, const IndexDefinition& index);

// Holds for the rows of the partition of `parent` with that bound.
ExpressionPtr MakePartitionCondition(const TableDefinition& parent, const PartitionBound& bound);
// Yields get_attribute(partition), of `type`, for the partition of the partition column's `value`.
ExpressionPtr MakePartitionAttribute(
    const TableDefinition& parent, const ExpressionPtr& value, Type type,
    absl::FunctionRef<Value(const TableDefinition&)> get_attribute);

// Calls visit(table, key, oid) for each foreign key of each table. An inherited key has no stored
// ID of its own, so its `oid` is unique only within `catalog`.
void VisitForeignKeys(
    const Catalog& catalog,
    absl::FunctionRef<void(const TableDefinition&, const ForeignKeyDefinition&, ObjectId)> visit);

// Fails with 0A000 if `name` has ONLY and denotes a partitioned table.
Status CheckIncludesPartitions(const ast::QualifiedName& name, const Relation& relation);

std::string FormatPartitionKey(const TableDefinition& parent);  // "RANGE (posted_at)".
// "FOR VALUES IN (1, 2)".
std::string FormatPartitionBound(const Catalog& catalog, const TableDefinition& partition,
                                 const SessionSettings& settings = {});

}  // namespace snapshard::sql
