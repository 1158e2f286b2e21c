#pragma once

#include "sql/catalog/catalog.h"
#include "txn/transaction.h"

namespace snapshard::sql {

struct ViewResolution {
  CatalogChange change;
  std::map<ObjectId, Error> errors;  // By view. Those views stay as they are.
};

// Converts the text views of `catalog`, and resolves the literals whose objects exist by now.
ViewResolution PlanViewResolution(const Catalog& catalog);

// Commits that change, and logs its errors. Any number of coordinators may call it.
Task<Status> ConvertTextViews(TransactionService& service, std::shared_ptr<const Catalog> catalog);

}  // namespace snapshard::sql
