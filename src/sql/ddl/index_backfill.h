#pragma once

// Writes the entries of an index that writers already maintain. Internal to DDL.

#include "sql/ddl/step_runner.h"

namespace snapshard::sql {

struct BackfillOptions {
  ObjectId index_id = 0;
  int max_attempt_count = 0;  // Of each transaction.
  // Fails if the build must not continue under this catalog. It succeeds only if that has the
  // index.
  std::function<Status(const Catalog&)> check_catalog;
  std::function<Task<Status>(Transaction&)> lock_tables;  // As in StepRunner.
  std::optional<BuildProgress> progress;                  // Of an earlier run.
  // If it is set, it is called after some ranges of a table that has several, one call at a time.
  std::function<Task<Status>(BuildProgress)> record_progress;
};

// Divides the rows into ranges of keys, and fills each in transactions of its own.
Task<Status> BackfillIndex(const DdlContext& context, BackfillOptions options);

// The DdlContext of a build that no session has started.
class BackgroundBuildContext final : private VirtualTableSource {
 public:
  BackgroundBuildContext(TransactionService& service, Transaction& builder, CatalogPointer catalog)
      : catalog_(std::move(catalog)),
        context_{service, builder, catalog_, access_, *this, evaluation_} {}

  DdlContext& Get() { return context_; }

 private:
  Task<Result<std::vector<Row>>> ReadVirtualTable(std::string_view name) override {
    Panic(fmt::format("an index build reads system table {}", name));
  }

  CatalogPointer catalog_;
  const AccessContext access_;
  const EvaluationContext evaluation_;
  DdlContext context_;
};

}  // namespace snapshard::sql
