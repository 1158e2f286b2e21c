#pragma once

#include <map>

#include "txn/identifiers.h"

namespace snapshard::sql {

// The approximate sizes of some tables. They may be outdated.
using RowCounts = std::map<StorageId, double>;

// A smaller table counts as this large, because it can grow before its next measurement.
inline constexpr double kMinTableRowCount = 1000;

}  // namespace snapshard::sql
