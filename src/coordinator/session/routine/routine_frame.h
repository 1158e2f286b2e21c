#pragma once

#include <list>

#include "coordinator/session/routine/write_window.h"
#include "coordinator/session/state/latest_privileges.h"
#include "coordinator/session/state/session_state.h"
#include "sql/routine/program_host.h"

namespace snapshard {

// One call of a routine. It runs the call's queries in the session's transaction; the README of
// sql/routine has the rules.
class RoutineFrame final : private sql::program::ProgramHost {
 public:
  static constexpr size_t kMaxDepth = 1000;

  // `caller` is null if an expression of another routine has made the call. Unless
  // `latest.newest` is null, the routine's domains are compared with those of that catalog.
  // Unless `trace` is null, it receives the queries of this call and of its nested ones.
  RoutineFrame(SessionState& session, CompiledRoutine& routine, sql::CallingStatement* caller,
               const LatestPrivileges& latest, CallTrace* trace);
  RoutineFrame(const RoutineFrame&) = delete;
  ~RoutineFrame();

  Task<Result<sql::Value>> Run(sql::RowView inputs, sql::DataType result_type, bool is_ascii_call);

 private:
  using QueryRequest = sql::program::QueryRequest;
  using QueryResult = sql::program::QueryResult;

  const std::shared_ptr<const sql::Catalog>& GetCatalog() override;
  const std::shared_ptr<const sql::Catalog>& GetCallerCatalog() override { return caller_catalog_; }
  const sql::AccessContext& GetAccessContext() override { return session_.GetAccessContext(); }
  sql::EvaluationContext GetEvaluationContext() override { return session_.GetEvaluationContext(); }
  bool IsAsciiCall() const override { return is_ascii_call_; }
  Status RecordDomainUse(ObjectId domain_id) override;
  sql::ExpressionPtr FindExpression(sql::program::QueryIndex index,
                                    const sql::program::QueryInputs& inputs) override;
  Task<Result<QueryResult>> RunQuery(std::span<QueryRequest> requests,
                                     absl::FunctionRef<bool()> update_inputs) override;
  bool NeedsLookahead() const override {
    return !block_.HasSavepoints() && (portals_.empty() || !session_.sending_statement.expired());
  }
  Task<Result<std::optional<Error>>> RunProtected(
      Task<Status> body, absl::FunctionRef<bool(SqlState)> has_handler) override;
  bool IsRaiseUnlikely() const override { return routine_.IsRaiseUnlikely(); }
  void RecordRaise(SqlState code) override {
    outermost_->raised_code_ = code;
    routine_.RecordRaise();
  }
  Task<Status> SendNotice(std::string_view level, const Error& notice) override;

  // The call uses something that a data node lacks.
  void PreventDelegation() {
    if (trace_ != nullptr) trace_->is_delegable = false;
  }
  // Fails with 40001 if the routine controls access, and the domain has a later constraint.
  Status CheckDomainIsCurrent(ObjectId domain_id);
  // Whether the grants of these schemas and routines are known to be those of the latest catalog.
  bool HasLatestGrants(std::span<const ObjectId> grant_ids);
  // With `allows_outdated_read`, it succeeds while TransactionBlock::IsCollectingLocks().
  Task<Status> SuspendEnclosingStatements(bool allows_outdated_read = false);
  // Sends the notices if they fill the output, unless a restart may still discard them.
  Task<Status> DrainNotices();
  // Returns null unless the routine reads under a snapshot of which that is the catalog.
  const std::shared_ptr<const sql::Catalog>* FindPinnedCatalog() const;
  // `dynamic_statement` is null for a static query.
  Task<Result<QueryResult>> RunStatement(std::shared_ptr<ParsedStatement> dynamic_statement,
                                         std::span<QueryRequest> requests,
                                         absl::FunctionRef<bool()> update_inputs);
  // Adds and starts the first portal, with inputs of the catalog under which it runs. Returns
  // whether its write may be deferred.
  Task<Result<bool>> StartStatement(std::shared_ptr<ParsedStatement> dynamic_statement,
                                    std::span<QueryRequest> requests,
                                    absl::FunctionRef<bool()> update_inputs);
  // Precedes the start of the first portal, or else the wait for its result. Returns the same.
  Task<Result<bool>> AwaitEarlierWrites(const QueryRequest& request);
  // Appends an unstarted portal to `portals_`, even if it fails.
  Task<Status> AddPortal(std::shared_ptr<ParsedStatement> statement, const QueryRequest& request);
  Status CheckUtilityStatement(const ParsedStatement& statement) const;
  Status CheckPlan(const PlannedStatement& plan) const;
  Task<Status> StartFirstPortal(const QueryRequest& request);
  Task<Status> StartStableQuery(Portal& portal);
  // Skips the requests that have a portal.
  void StartEarlyQueries(std::span<QueryRequest> requests);
  bool IsLastOfTransaction(const QueryRequest& request) const;
  // Whether a later statement may start before the outcome of `portal` is known.
  bool CanDeferWrite(const Portal& portal, const QueryRequest& request) const;
  WriteWindow& GetWriteWindow();
  Task<Result<QueryResult>> DeferWrite(Portal& portal, const QueryRequest& request);
  // These include the writes of the enclosing calls.
  bool HasDeferredWrites() const;
  Task<Status> AwaitDeferredWrites();
  Task<Result<QueryResult>> ReadResult(Portal& portal, const QueryRequest& request);

  SessionState& session_;
  TransactionBlock& block_;
  CompiledRoutine& routine_;
  sql::CallingStatement* caller_;
  const LatestPrivileges& latest_;
  CallTrace* trace_;  // May be null.
  RoutineFrame* parent_;
  RoutineFrame* outermost_ = this;
  size_t depth_ = 1;
  bool is_ascii_call_ = false;
  std::optional<SqlState> raised_code_;  // In `outermost_`, until a handler is chosen.
  TableAccessSet failed_accesses_;  // Likewise: those of the statements that the error has ended.
  // Likewise: a query with its own snapshot has ended, and may have waited while DDL committed.
  bool needs_new_snapshot_ = false;

  // These describe the statements that wait for this call, directly or through other calls.
  TableAccessSet enclosing_accesses_;
  bool has_queued_insertions_ = false;  // A row whose key changes can be missing meanwhile.
  bool is_within_ddl_ = false;
  bool is_within_locking_statement_ = false;  // At READ COMMITTED.

  // A volatile routine joins its caller only for writes that can be deferred, and only until any
  // other query of that statement's routines.
  std::optional<TransactionBlock::RoutineScope> scope_;
  uint64_t query_count_ = 0;  // Includes the queries of the calls that its expressions make.
  // What the queries of a stable or immutable routine see. Null for a volatile one.
  sql::CallingStatement::ReadView* read_view_ = nullptr;
  sql::CallingStatement::ReadView own_read_view_;

  std::shared_ptr<const sql::Catalog> caller_catalog_;
  // Of the expression that the program evaluates. Null while it runs a query.
  std::shared_ptr<const sql::Catalog> expression_catalog_;

  // Each is a WriteWindow or null. An AFTER trigger uses that of its statement.
  std::unique_ptr<sql::DeferredWrites> own_writes_;
  std::unique_ptr<sql::DeferredWrites>& deferred_writes_;
  std::list<Portal> portals_;  // The running query, and those that were started early.
  Task<Result<sql::Value>> task_;
};

}  // namespace snapshard
