#include "coordinator/session/statement/batch_job.h"

#include <fmt/ranges.h>

#include <charconv>
#include <set>

#include "coordinator/session/query/query_execution.h"
#include "coordinator/session/statement/nested_transactions.h"
#include "runtime/concurrent_tasks.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_scanner.h"

namespace snapshard {
namespace {

using sql::Row;
using sql::Value;

constexpr int64_t kMaxBatchSize = 100'000;
constexpr std::string_view kJobTableName = "snapshard_jobs";
constexpr std::string_view kJobTableColumns =
    "name text PRIMARY KEY, table_name text NOT NULL, key_columns text NOT NULL, "
    "statement text NOT NULL, last_key text[], end_key text[], batch_count bigint NOT NULL, "
    "row_count bigint NOT NULL, started_at timestamptz NOT NULL, updated_at timestamptz NOT NULL, "
    "finished_at timestamptz";

struct JobArguments {
  std::string name;
  ObjectId table_id = 0;
  std::string statement;
  int64_t batch_size = 0;
};

// The keys of a batch. Both bounds are inclusive, and empty if there is no key.
struct KeyBounds {
  Row first;
  Row last;
};

Task<Result<JobArguments>> EvaluateArguments(SessionState& session, const Portal& portal) {
  Portal query{.prepared = portal.prepared,
               .parameters = portal.parameters,
               .enum_inputs = portal.enum_inputs};
  CO_RETURN_IF_ERROR(
      co_await StartQuery(session, query, *query.prepared, {.parameters = query.parameters}));
  std::vector<Row> rows;
  CO_RETURN_IF_ERROR(co_await ReadPortalRows(query, rows));
  if (rows.size() != 1 || std::ranges::any_of(rows[0], &Value::IsNull)) {
    co_return MakeError(sql_state::kInvalidParameterValue,
                        "each argument of snapshard_run_job() must be one value other than NULL");
  }
  const Row& row = rows[0];
  JobArguments arguments{std::string(row[0].AsString()), static_cast<ObjectId>(row[1].AsInteger()),
                         std::string(row[2].AsString()), row[3].AsInteger()};
  if (arguments.batch_size < 1 || arguments.batch_size > kMaxBatchSize) {
    co_return MakeError(sql_state::kInvalidParameterValue,
                        "batch_size must be between 1 and {}, but is {}", kMaxBatchSize,
                        arguments.batch_size);
  }
  co_return arguments;
}

// Returns the number of key columns in each bound that `text` takes. A statement that omitted a
// bound would repeat the work of other batches.
Result<size_t> CheckJobStatement(SessionState& session, std::string_view text) {
  if (text.size() > StatementCache::kMaxTextSize) {
    return MakeError(sql_state::kProgramLimitExceeded,
                     "the statement of a job has {} bytes, but at most {} are allowed", text.size(),
                     StatementCache::kMaxTextSize);
  }
  const auto parsed = session.host.GetStatementCache().Parse(text);
  Status status = parsed.GetStatus();
  if (parsed.IsOk()) {
    const auto& statements = (*parsed)->statements;
    const sql::ast::Statement* node = statements.size() == 1 ? &statements[0]->GetNode() : nullptr;
    if (node != nullptr && node->GetIf<sql::ast::Rejected>() != nullptr) {
      status = node->GetIf<sql::ast::Rejected>()->error;
    } else if (node == nullptr || node->GetIf<sql::ast::Query>() == nullptr) {
      status = MakeError(sql_state::kFeatureNotSupported,
                         "a job runs one INSERT, UPDATE, DELETE, MERGE, SELECT or CALL");
    }
  }
  if (!status.IsOk()) {
    Error error = AddErrorContext(status, "statement of a job");
    error.position = 0;
    return error;
  }
  std::set<size_t> numbers;
  for (SqlScanner scanner(text); const std::optional<SqlToken> token = scanner.ReadToken();) {
    if (token->kind != SqlToken::Kind::kParameter) continue;
    const char* const start = text.data() + token->offset;
    size_t number = 0;
    std::from_chars(start + 1, start + token->size, number);
    numbers.insert(number);
  }
  if (!numbers.empty() && numbers.size() % 2 == 0 && *numbers.begin() == 1 &&
      *numbers.rbegin() == numbers.size())
    return numbers.size() / 2;
  Error error = MakeError(sql_state::kInvalidParameterValue,
                          "the statement of a job must use the first and the last key of a batch");
  error.hint = "Write id BETWEEN $1 AND $2, or (a, b) BETWEEN ($1, $2) AND ($3, $4).";
  return error;
}

// The names and types with which a job's SQL is written under one catalog.
class JobTable {
 public:
  static Result<JobTable> Create(const sql::Catalog& catalog, ObjectId id, size_t column_count) {
    const auto* table = catalog.Find<sql::TableDefinition>(id);
    if (table == nullptr)
      return MakeError(sql_state::kUndefinedTable, "there is no table with the OID {}", id);
    // The job table is in the same schema, so a call on a new connection would repeat each batch.
    if (IsTemporaryId(id)) {
      return MakeError(sql_state::kFeatureNotSupported,
                       R"(a job is not supported on temporary table "{}", because its progress )"
                       "would be lost with the session",
                       table->name);
    }
    const sql::IndexDefinition* index = table->FindClusteredIndex();
    if (index == nullptr) {
      return MakeError(sql_state::kFeatureNotSupported,
                       R"(a job is not supported on table "{}", because it has no primary key )"
                       "that includes its distribution column",
                       table->name);
    }
    if (column_count > index->keys.size()) {
      return MakeError(sql_state::kInvalidParameterValue,
                       R"(the statement has {} parameters, but the key of table "{}" allows {})",
                       2 * column_count, table->name, 2 * index->keys.size());
    }
    const std::string schema =
        sql::QuoteIdentifier(catalog.Find<sql::SchemaDefinition>(table->schema_id)->name);
    JobTable result{
        .name = fmt::format("{}.{}", schema, sql::QuoteIdentifier(table->name)),
        .job_table_name = fmt::format("{}.{}", schema, kJobTableName),
        .has_job_table = catalog.FindRelation(table->schema_id, kJobTableName).IsTable(),
        .is_replicated = table->IsReplicated()};
    for (const sql::IndexKey& key : std::span(index->keys).first(column_count)) {
      const sql::ColumnDefinition& column = table->columns[*key.GetColumn()];
      result.key_names.push_back(sql::QuoteIdentifier(column.name));
      result.key_types.push_back(column.type.WithoutModifier());
    }
    return result;
  }

  // Another key would give the stored progress another meaning.
  std::string DescribeKey() const {
    std::vector<std::string> columns;
    columns.reserve(key_names.size());
    for (size_t index = 0; index < key_names.size(); ++index)
      columns.push_back(fmt::format("{} {}", key_names[index], key_types[index].ToString()));
    return fmt::to_string(fmt::join(columns, ", "));
  }

  std::vector<sql::Type> RepeatKeyTypes(size_t count) const {
    std::vector<sql::Type> types;
    for (; count > 0; --count) types.insert(types.end(), key_types.begin(), key_types.end());
    return types;
  }

  // Returns `(a, b) comparison ($1, $2)`, whose parameters follow those of `earlier_key_count`
  // keys.
  std::string FormatComparison(std::string_view comparison, size_t earlier_key_count) const {
    std::vector<std::string> parameters;
    for (size_t index = 1; index <= key_names.size(); ++index)
      parameters.push_back(fmt::format("${}", earlier_key_count * key_names.size() + index));
    return fmt::format("({}) {} ({})", fmt::join(key_names, ", "), comparison,
                       fmt::join(parameters, ", "));
  }

  // A stored key is a text[] that depends on no setting, or NULL for an empty one.
  Value FormatKey(const Row& key) const {
    Row texts;
    for (size_t index = 0; index < key.size(); ++index)
      texts.push_back(Value::FromString(sql::FormatValue(key_types[index], key[index])));
    return key.empty() ? Value() : Value::FromArray(std::move(texts));
  }

  Result<Row> ParseKey(const Value& texts) const {
    Row key;
    if (texts.IsNull()) return key;
    if (texts.GetKind() != sql::ValueKind::kArray ||
        texts.AsArray().elements.size() != key_types.size() ||
        std::ranges::any_of(texts.AsArray().elements, &Value::IsNull)) {
      return MakeError(sql_state::kObjectNotInPrerequisiteState,
                       "a key in {} does not have {} values", job_table_name, key_types.size());
    }
    for (const Value& text : texts.AsArray().elements) {
      ASSIGN_OR_RETURN(Value value, sql::ParseText(key_types[key.size()], text.AsString(), {}));
      key.push_back(std::move(value));
    }
    return key;
  }

  std::string name;
  std::string job_table_name;
  bool has_job_table = false;
  bool is_replicated = false;
  std::vector<std::string> key_names;
  std::vector<sql::Type> key_types;
};

bool IsKeyBefore(const Row& left, const Row& right) {
  return std::ranges::lexicographical_compare(
      left, right, [](const Value& a, const Value& b) { return sql::CompareValues(a, b) < 0; });
}

Row Concatenate(Row left, const Row& right) {
  left.insert(left.end(), right.begin(), right.end());
  return left;
}

// The README of coordinator/session has the argument that each batch commits once.
class BatchJob {
 public:
  BatchJob(SessionState& session, JobArguments arguments, size_t key_column_count)
      : session_(session), arguments_(std::move(arguments)), key_column_count_(key_column_count) {}

  Task<Status> Run() {
    CO_RETURN_IF_ERROR(co_await RunTransaction(&BatchJob::CreateJobTable));
    CO_RETURN_IF_ERROR(co_await RunTransaction(&BatchJob::InsertJobRow));
    EventLoop& loop = session_.host.GetLoop();
    for (bool is_first_batch = true;; is_first_batch = false) {
      CO_RETURN_IF_ERROR(co_await RunTransaction(&BatchJob::PlanBatch));
      if (is_finished_ && is_first_batch) {
        session_.SendNotice(pgwire::Severity::kNotice,
                            MakeError(sql_state::kSuccessfulCompletion,
                                      R"(job "{}" has already finished)", arguments_.name));
      }
      if (is_finished_) co_return Status();
      const TimePoint start_time = loop.GetTime();
      if (const Status status = co_await RunTransaction(&BatchJob::RunBatch); !status.IsOk())
        co_return AddErrorContext(status, DescribeBatch());
      // The pause grows with the load, which prolongs a batch.
      const Duration pause = std::min<Duration>(loop.GetTime() - start_time, kMaxPause);
      session_.admission.Release();
      CO_RETURN_IF_ERROR(co_await session_.DrainOutput());
      CO_RETURN_IF_ERROR(co_await session_.interrupter.RunInterruptibly(Sleep(loop, pause)));
    }
  }

 private:
  static constexpr Duration kMaxPause = std::chrono::milliseconds(100);

  Task<Status> RunTransaction(Task<Status> (BatchJob::*body)()) {
    co_return co_await RunNestedTransaction(session_, [&] { return (this->*body)(); });
  }

  // Takes the transaction's snapshot.
  Task<Result<JobTable>> OpenTable() {
    CO_RETURN_IF_ERROR(co_await session_.block.TakeSnapshot());
    co_return JobTable::Create(session_.GetCatalog(), arguments_.table_id, key_column_count_);
  }

  Task<Status> CreateJobTable() {
    CO_ASSIGN_OR_RETURN(const JobTable table, co_await OpenTable());
    // An invalid statement must not take the job's name.
    CO_RETURN_IF_ERROR(
        (co_await PrepareNestedStatement(session_, arguments_.statement, table.RepeatKeyTypes(2)))
            .GetStatus());
    if (table.has_job_table) co_return Status();
    const std::string text =
        fmt::format("CREATE TABLE IF NOT EXISTS {} ({})", table.job_table_name, kJobTableColumns);
    co_return (co_await RunNestedStatement(session_, text, {}, {})).GetStatus();
  }

  // The job ends at the highest key of this moment, so that it does not follow insertions forever.
  Task<Status> InsertJobRow() {
    CO_ASSIGN_OR_RETURN(const JobTable table, co_await OpenTable());
    const std::string query =
        fmt::format("SELECT {} FROM {} ORDER BY {} DESC LIMIT 1", fmt::join(table.key_names, ", "),
                    table.name, fmt::join(table.key_names, " DESC, "));
    std::vector<Row> keys;
    CO_RETURN_IF_ERROR((co_await RunNestedStatement(session_, query, {}, {}, &keys)).GetStatus());
    const std::string insertion = fmt::format(
        "INSERT INTO {} (name, table_name, key_columns, statement, end_key, batch_count, row_count,"
        " started_at, updated_at) VALUES ($1::text, $2::text, $3::text, $4::text, $5::text[], 0, 0,"
        " CURRENT_TIMESTAMP, CURRENT_TIMESTAMP) ON CONFLICT (name) DO NOTHING",
        table.job_table_name);
    Row parameters =
        Concatenate(DescribeJob(table), {table.FormatKey(keys.empty() ? Row() : keys[0])});
    co_return (co_await RunNestedStatement(session_, insertion, {}, std::move(parameters)))
        .GetStatus();
  }

  // The values of the first four columns of the job's row.
  Row DescribeJob(const JobTable& table) const {
    return {Value::FromString(arguments_.name), Value::FromString(table.name),
            Value::FromString(table.DescribeKey()), Value::FromString(arguments_.statement)};
  }

  // Reads the job's row, and chooses the keys that follow its last one.
  Task<Status> PlanBatch() {
    CO_ASSIGN_OR_RETURN(const JobTable table, co_await OpenTable());
    const std::string query = fmt::format(
        "SELECT last_key::text[], end_key::text[], finished_at IS NOT NULL FROM {} WHERE {}",
        table.job_table_name, kJobCondition);
    std::vector<Row> rows;
    CO_RETURN_IF_ERROR(
        (co_await RunNestedStatement(session_, query, {}, DescribeJob(table), &rows)).GetStatus());
    if (rows.empty()) {
      Error error = MakeError(sql_state::kObjectNotInPrerequisiteState,
                              R"({} has no job "{}" with this table, key and statement)",
                              table.job_table_name, arguments_.name);
      error.hint = "Use another name for another job, or correct the job's row.";
      co_return error;
    }
    is_finished_ = rows[0][2].IsTrue();
    stored_last_key_ = rows[0][0];
    planned_table_ = table;
    bounds_ = {};
    CO_ASSIGN_OR_RETURN(const Row last_key, table.ParseKey(rows[0][0]));
    CO_ASSIGN_OR_RETURN(const Row end_key, table.ParseKey(rows[0][1]));
    if (is_finished_ || end_key.empty()) co_return Status();
    co_return co_await FindBounds(table, last_key, end_key);
  }

  // Each group reads only its next `batch_size` keys. The batch ends where the first group's do.
  Task<Status> FindBounds(const JobTable& table, const Row& last_key, const Row& end_key) {
    const std::string query = fmt::format(
        "SELECT {0} FROM {1} WHERE {2} AND {3} ORDER BY {0} LIMIT {4}",
        fmt::join(table.key_names, ", "), table.name, table.FormatComparison("<=", 0),
        last_key.empty() ? "true" : table.FormatComparison(">", 1), arguments_.batch_size);
    CO_RETURN_IF_ERROR(co_await session_.PreventRetry());
    CO_RETURN_IF_ERROR(co_await session_.block.EnsureStatementSnapshot());
    CO_ASSIGN_OR_RETURN(const auto prepared,
                        co_await PrepareNestedStatement(
                            session_, query, table.RepeatKeyTypes(last_key.empty() ? 1 : 2)));
    if (prepared->plan->result->types.size() != table.key_types.size() ||
        !std::ranges::equal(prepared->plan->result->types, table.key_types, {}, &sql::Type::GetOid,
                            &sql::Type::GetOid))
      co_return MakeConcurrentSchemaChangeError();
    const Row parameters = Concatenate(end_key, last_key);
    const GroupId group_count =
        table.is_replicated ? 1 : session_.block.GetTransaction().GetGroupCount();
    std::vector<std::unique_ptr<sql::Execution>> executions;
    for (GroupId group = 0; group < group_count; ++group) {
      CO_ASSIGN_OR_RETURN(auto execution,
                          co_await StartExecution(session_, *prepared,
                                                  {.parameters = parameters, .only_group = group}));
      executions.push_back(std::move(execution));
    }
    Row limiting_key;
    CO_RETURN_IF_ERROR(co_await RunConcurrently(
        session_.host.GetLoop(), group_count,
        [&](size_t group) { return AddGroupKeys(*executions[group], limiting_key); }));
    if (!limiting_key.empty()) bounds_.last = std::move(limiting_key);
    co_return Status();
  }

  // Widens `bounds_` to the group's keys. If the group may have further ones, lowers `limiting_key`
  // to its last one.
  Task<Status> AddGroupKeys(sql::Execution& execution, Row& limiting_key) {
    int64_t key_count = 0;
    Row key;
    for (sql::RowBatch batch; !execution.IsFinished(); key_count += batch.GetRowCount()) {
      CO_RETURN_IF_ERROR(co_await execution.ReadBatch(batch));
      if (batch.IsEmpty()) continue;
      key.assign(batch.GetRow(0).begin(), batch.GetRow(0).end());
      if (bounds_.first.empty() || IsKeyBefore(key, bounds_.first)) bounds_.first = key;
      const sql::RowView last_row = batch.GetRow(batch.GetRowCount() - 1);
      key.assign(last_row.begin(), last_row.end());
    }
    if (IsKeyBefore(bounds_.last, key)) bounds_.last = key;
    if (key_count == arguments_.batch_size &&
        (limiting_key.empty() || IsKeyBefore(key, limiting_key)))
      limiting_key = key;
    co_return Status();
  }

  // Has no effect if the job's row has changed since PlanBatch(). Without keys, finishes the job.
  Task<Status> RunBatch() {
    CO_ASSIGN_OR_RETURN(const JobTable table, co_await OpenTable());
    if (table.DescribeKey() != planned_table_.DescribeKey()) co_return Status();
    // This comes first, so that a repeated batch cannot fail on the rows of its earlier commit.
    const std::string claim = fmt::format(
        "UPDATE {} SET updated_at = CURRENT_TIMESTAMP, last_key = coalesce($6::text[], last_key),"
        " {} WHERE {} AND last_key IS NOT DISTINCT FROM $5::text[] AND finished_at IS NULL",
        table.job_table_name,
        bounds_.last.empty() ? "finished_at = CURRENT_TIMESTAMP" : "batch_count = batch_count + 1",
        kJobCondition);
    Row parameters =
        Concatenate(DescribeJob(table), {stored_last_key_, table.FormatKey(bounds_.last)});
    CO_ASSIGN_OR_RETURN(const uint64_t claim_count,
                        co_await RunNestedStatement(session_, claim, {}, std::move(parameters)));
    if (claim_count == 0 || bounds_.last.empty()) co_return Status();
    CO_ASSIGN_OR_RETURN(
        const uint64_t row_count,
        co_await RunNestedStatement(session_, arguments_.statement, table.RepeatKeyTypes(2),
                                    Concatenate(bounds_.first, bounds_.last)));
    const std::string update =
        fmt::format("UPDATE {} SET row_count = row_count + $2::int8 WHERE name = $1::text",
                    table.job_table_name);
    parameters = {Value::FromString(arguments_.name),
                  Value::FromInteger(static_cast<int64_t>(row_count))};
    co_return (co_await RunNestedStatement(session_, update, {}, std::move(parameters)))
        .GetStatus();
  }

  std::string DescribeBatch() const {
    const auto format_key = [&](const Row& key) {
      return sql::FormatValue(sql::Type::ArrayOf(sql::TypeId::kText),
                              planned_table_.FormatKey(key));
    };
    return fmt::format(R"(job "{}", keys {} to {})", arguments_.name, format_key(bounds_.first),
                       format_key(bounds_.last));
  }

  // Its parameters are the result of DescribeJob().
  static constexpr std::string_view kJobCondition =
      "name = $1::text AND table_name = $2::text AND key_columns = $3::text AND statement = "
      "$4::text";

  SessionState& session_;
  const JobArguments arguments_;
  const size_t key_column_count_;
  // The results of PlanBatch().
  JobTable planned_table_;
  bool is_finished_ = false;
  Value stored_last_key_;
  KeyBounds bounds_;
};

}  // namespace

Task<Status> RunBatchJob(SessionState& session, Portal& portal) {
  CO_ASSIGN_OR_RETURN(JobArguments arguments, co_await EvaluateArguments(session, portal));
  CO_ASSIGN_OR_RETURN(const size_t key_column_count,
                      CheckJobStatement(session, arguments.statement));
  CO_RETURN_IF_ERROR(co_await session.PreventRetry());
  CO_RETURN_IF_ERROR(co_await session.block.Commit());
  session.block.StartImplicit(session.host.GetTimestamp());
  BatchJob job(session, std::move(arguments), key_column_count);
  co_return co_await job.Run();
}

}  // namespace snapshard
