#pragma once

// The plans with which DDL reads and writes rows. Internal to DDL.

#include <functional>
#include <memory>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/plan/plan.h"

namespace snapshard::sql {

struct RowWork {
  std::shared_ptr<const Catalog> catalog;  // Under which the statement is planned.
  BoundStatement statement;
  // If it is set, a result row is a violation, which this describes.
  std::function<Error(RowView, const SessionSettings&)> make_error;
  // The tables whose concurrent writers would invalidate the work, unless they enforce it.
  std::vector<ObjectId> scanned_table_ids;
  bool is_user_query = false;  // It reads as any query of the transaction does.
  size_t memory_budget_divisor = 1;
  std::string owner;  // If it is set, the work runs as this role, and cannot change the session.
};

// Builds the index `member_id` of the table, or searches for a row that violates the check or the
// foreign key with that ID.
std::vector<RowWork> PlanValidation(std::shared_ptr<const Catalog> catalog, ObjectId table_id,
                                    ObjectId member_id);

// The two parts of that for an index. The first checks its domains and its deferrable constraint.
std::vector<RowWork> PlanIndexChecks(const std::shared_ptr<const Catalog>& catalog,
                                     ObjectId table_id, ObjectId index_id);
// `earlier_pass_count` is that of an online build over this range.
RowWork PlanIndexFill(std::shared_ptr<const Catalog> catalog, ObjectId table_id, ObjectId index_id,
                      std::optional<RowKeyRange> range, int earlier_pass_count);

// Fails on the first row that violates a constraint of a column's domain.
RowWork PlanDomainValidation(std::shared_ptr<const Catalog> catalog, ObjectId table_id,
                             ColumnPosition position, const UserTypeDefinition& domain);

// Fails with 23514 if a row does not satisfy `condition`, that of a partition.
RowWork PlanBoundValidation(std::shared_ptr<const Catalog> catalog, ObjectId table_id,
                            const ExpressionPtr& condition);

// Fails with 21000 if the table has a row.
RowWork PlanEmptinessCheck(std::shared_ptr<const Catalog> catalog, ObjectId table_id);

// Copies the rows of `old_table` to its definition in `catalog`. `values` has one expression per
// new column, over the old positions.
RowWork PlanRewrite(std::shared_ptr<const Catalog> catalog,
                    std::shared_ptr<const TableDefinition> old_table,
                    std::span<const ExpressionPtr> values);

// Inserts the result of `query` into the table.
RowWork PlanFill(std::shared_ptr<const Catalog> catalog, ObjectId table_id, BoundStatement query);

}  // namespace snapshard::sql
