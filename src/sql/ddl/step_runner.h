#pragma once

// Internal to DDL.

#include "sql/catalog/change_conflicts.h"
#include "sql/ddl/ddl_steps.h"
#include "txn/standby_marker.h"

namespace snapshard::sql {

// Runs a function in a transaction of its own, and commits. An interrupt does not end the commit,
// so the result is always the transaction's outcome.
class StepRunner {
 public:
  // Replaces the catalog if it changes it.
  using Step = absl::FunctionRef<Task<Status>(Transaction&, CatalogPointer&)>;

  StepRunner(TransactionService& service, CatalogPointer catalog,
             InterruptibleRunner run_interruptibly = RunUninterruptibly)
      : service_(service),
        catalog_(std::move(catalog)),
        run_interruptibly_(std::move(run_interruptibly)) {}

  // If it is set, each attempt calls it before it takes its final snapshot. Its failure is not
  // retried: a deadlock lasts for as long as the builder holds its own locks.
  std::function<Task<Status>(Transaction&)> lock_tables;

  Task<Status> Run(int max_attempt_count, Step step) {
    std::unique_ptr<Transaction> transaction;
    for (int attempt_count = 1;; ++attempt_count) {
      Status status = co_await run_interruptibly_(RunAttempt(transaction, step));
      if (status.IsOk()) status = co_await transaction->Commit();
      if (status.IsOk() || attempt_count == max_attempt_count || transaction == nullptr ||
          has_lock_failed_ || !transaction->CanRetry(status)) {
        co_return status;
      }
    }
  }

 private:
  Task<Status> RunAttempt(std::unique_ptr<Transaction>& transaction, Step step) {
    if (transaction == nullptr) {
      CO_ASSIGN_OR_RETURN(transaction, co_await service_.Begin());
    } else {
      CO_RETURN_IF_ERROR(co_await transaction->Retry());
    }
    // A coordinator's own DDL would take the source's online builds for abandoned ones.
    if (IsStandby(*transaction->GetCatalog()))
      co_return MakeError(sql_state::kReadOnlySqlTransaction, "cannot execute DDL on a standby");
    if (lock_tables) {
      const Status status = co_await lock_tables(*transaction);
      has_lock_failed_ = !status.IsOk();
      CO_RETURN_IF_ERROR(status);
      CO_RETURN_IF_ERROR(co_await transaction->ConfirmSnapshot());
    }
    CO_RETURN_IF_ERROR(
        co_await transaction->RunComputation(DecodeCatalog(*transaction->GetCatalog(), catalog_)));
    CO_RETURN_IF_ERROR(co_await step(*transaction, catalog_));
    transaction->SetCatalogChange(MakeCommittableChange(*catalog_));
    co_return Status();
  }

  TransactionService& service_;
  CatalogPointer catalog_;
  InterruptibleRunner run_interruptibly_;
  bool has_lock_failed_ = false;
};

}  // namespace snapshard::sql
