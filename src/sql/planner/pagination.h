#pragma once

// Lets a LIMIT end the input of a grouping, a DISTINCT or a window.

#include "sql/planner/plan_builder.h"

namespace snapshard::sql {

// Whether a page of the groups by `columns` is expected to be a small part of them.
bool HasManyGroups(const ColumnSet& columns, const StatementAnalysis& analysis);

// `node` is an Aggregate or a Distinct whose consumer has `preference`. Returns the preference for
// its input, or nothing unless a LIMIT needs only a few of its groups. In the resulting order, the
// rows of each group of an Aggregate are adjacent.
std::optional<OrderPreference> PreferPageOrder(PlanBuilder& builder, const PlanNode& node,
                                               const OrderPreference& preference);

// `node` is a Window. If one of `conjuncts` bounds a row number or a rank, limits its input.
void LimitNumberedRows(PlanNode& node, const Conjuncts& conjuncts);
// `node` is a Limit. If its rows are the first ones of a Window, limits the input of that.
void LimitWindowInput(PlanNode& node);

}  // namespace snapshard::sql
