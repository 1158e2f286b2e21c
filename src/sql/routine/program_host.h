#pragma once

#include <absl/functional/function_ref.h>

#include "sql/binder/binder.h"
#include "sql/executor/row_buffer.h"
#include "sql/routine/variables.h"

// What a running program needs from its session.

namespace snapshard::sql::program {

struct QueryRequest {
  static constexpr uint64_t kAllRows = UINT64_MAX;

  QueryIndex index = 0;
  std::optional<std::string> dynamic_text;  // If it is set, it replaces `index`.
  QueryInputs inputs;
  uint64_t max_row_count = kAllRows;  // A statement that writes still runs to its end.
  bool keeps_rows = true;
  bool is_last = false;  // The call runs no further query.
  // If it is set, the program ignores the result of a write without RETURNING. The host may then
  // fail the call later, with this line as the error's location.
  std::optional<size_t> deferrable_line_number;
};

struct QueryResult {
  std::optional<CommandKind> command;  // Empty for a utility statement.
  bool returns_rows = false;
  std::vector<std::string> names;
  std::vector<Type> types;
  std::vector<ObjectId> domain_ids;        // As in ResultColumn.
  std::vector<size_t> ascii_only_indexes;  // The columns with ResultColumn::is_ascii_only.
  RowBuffer rows;
  uint64_t row_count = 0;                       // Returned or modified.
  std::vector<size_t> output_argument_indexes;  // As in BindResult.
  // Its relations have no column of a domain, and it calls no routine and casts to no domain.
  bool lacks_domains = false;
  bool has_unknown_domains = true;     // As in BindResult, or it reads a row variable.
  bool reads_domain_variable = false;  // The interpreter sets it.
};

class ProgramHost {
 public:
  // A query can replace both.
  virtual const std::shared_ptr<const Catalog>& GetCatalog() = 0;
  virtual const AccessContext& GetAccessContext() = 0;
  // The catalog under which the call was bound. The arguments and the result have its types.
  virtual const std::shared_ptr<const Catalog>& GetCallerCatalog() = 0;
  virtual EvaluationContext GetEvaluationContext() = 0;

  virtual bool IsAsciiCall() const = 0;  // As sql::IsAsciiCall().

  // The program checks values against the constraints of that domain. An error ends the call.
  virtual Status RecordDomainUse(ObjectId domain_id) = 0;

  // Returns the only output of the query as an expression over `inputs`, or null if the query needs
  // RunQuery().
  virtual ExpressionPtr FindExpression(QueryIndex index, const QueryInputs& inputs) = 0;

  // Runs the first of `requests`, and may start the others. Unless the call fails first, those
  // must be its next queries. If the catalog changes before the query starts, it calls
  // `update_inputs`, which carries the requests' inputs over and returns whether any has changed.
  // So the inputs and the result belong to the catalog of its last call, or else to the initial
  // one.
  virtual Task<Result<QueryResult>> RunQuery(std::span<QueryRequest> requests,
                                             absl::FunctionRef<bool()> update_inputs) = 0;
  // Whether RunQuery() could use further requests, or QueryRequest::is_last.
  virtual bool NeedsLookahead() const = 0;
  // Whether many calls of the routine have succeeded since one failed by RAISE or ASSERT.
  virtual bool IsRaiseUnlikely() const = 0;

  // Runs `body` under a savepoint. If it fails with an error that may be caught and for which
  // `has_handler` holds, undoes its effects and returns that error as the value.
  virtual Task<Result<std::optional<Error>>> RunProtected(
      Task<Status> body, absl::FunctionRef<bool(SqlState)> has_handler) = 0;

  // The program fails with `code` by its own choice, so a handler may catch it whatever it is.
  virtual void RecordRaise(SqlState code) = 0;

  // `level` is as in Raise.
  virtual Task<Status> SendNotice(std::string_view level, const Error& notice) = 0;

 protected:
  ~ProgramHost() = default;
};

}  // namespace snapshard::sql::program
