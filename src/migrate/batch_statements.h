#pragma once

#include <functional>

#include "migrate/change_batch.h"

namespace snapshard::migrate {

using RowFilter = std::function<bool(const TableChanges&, const RowChange&)>;

// Requires: the batch's rows have not been written.
Status WriteTruncations(Connection& target, const ChangeBatch& batch);

// Writes the changes that pass `is_selected` in the open transaction of `target`, with one
// statement for each table and kind of change. Fails with XX001 if an updated or deleted row is
// missing.
Status WriteRows(Connection& target, const ChangeBatch& batch, const RowFilter& is_selected);

}  // namespace snapshard::migrate
