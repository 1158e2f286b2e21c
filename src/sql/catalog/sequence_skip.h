#pragma once

// What keeps a restored or promoted cluster from repeating the sequence values of its source.

#include <vector>

#include "txn/catalog_image.h"
#include "txn/sequence_operation.h"

namespace snapshard::sql {

// Returns an operation that reads the position, for each sequence of each database.
std::vector<SequenceOperation> ListSequenceOperations(const CatalogImage& image);

// Returns a position past the values that the source has probably drawn after its last archived
// `position`: 1% of those up to it and at least 1000, but at most 10% of the remaining ones.
SequencePosition SkipUnarchivedValues(const SequenceParameters& parameters,
                                      SequencePosition position);

}  // namespace snapshard::sql
