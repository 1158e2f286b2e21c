#include "simulation/sql/transaction_order.h"

#include <algorithm>
#include <array>

#include "simulation/base_cluster/base_cluster.h"

namespace snapshard::simulation {
namespace {

// The server can run a transaction whose commit it has received after its client has disconnected.
EventNumber GetEndDeadline(const TransactionRecord& transaction, const WriteIndex& writes) {
  return transaction.outcome == Outcome::kUnknown ? writes.GetCommitDeadline(transaction)
                                                  : transaction.end_event;
}

// Whether all statements were sent with the commit, and the connection ended before any result.
bool IsWholeAndUnanswered(const TransactionRecord& transaction) {
  return transaction.outcome == Outcome::kUnknown &&
         std::ranges::all_of(transaction.statements, [](const StatementRecord& record) {
           const StatementResult& result = record.result;
           return result.status.IsOk() && result.rows.empty() &&
                  (result.is_lost || record.statement.type == StatementType::kBegin);
         });
}

bool IsCompletedReadWithoutLocks(const StatementRecord& record) {
  const StatementType type = record.statement.type;
  return record.result.IsCompleted() &&
         (type == StatementType::kRead || type == StatementType::kReadAccounts);
}

// The result of a statement that locks what it reads is also right under a later snapshot.
EventNumber GetSnapshotDeadline(const TransactionRecord& transaction, const WriteIndex& writes) {
  // It can still commit, and its snapshot then follows the commits of its rows' earlier writers.
  if (IsWholeAndUnanswered(transaction)) return writes.GetCommitDeadline(transaction);
  for (const StatementRecord& record : transaction.statements) {
    if (IsCompletedReadWithoutLocks(record)) return record.response_event;
  }
  return transaction.end_event;
}

bool TakesTableLock(const StatementRecord& record) {
  constexpr std::array kKeywords = {"ALTER ", "CREATE ", "DROP ", "LOCK ", "TRUNCATE "};
  return std::ranges::any_of(
      kKeywords, [&](const char* keyword) { return record.statement.text.starts_with(keyword); });
}

bool IsQuery(const StatementRecord& record) {
  const StatementType type = record.statement.type;
  return (type < StatementType::kBegin || type > StatementType::kReleaseSavepoint) &&
         !TakesTableLock(record);
}

// Whether another transaction can have held a table lock while `query` ran.
bool MayWaitForTable(const StatementRecord& query, const History& history,
                     const WriteIndex& writes) {
  const EventNumber end_event =
      query.result.is_lost ? GetEndDeadline(history.transactions[query.transaction_number], writes)
                           : query.response_event;
  return std::ranges::any_of(history.transactions, [&](const TransactionRecord& other) {
    return other.number != query.transaction_number && other.start_event < end_event &&
           GetEndDeadline(other, writes) > query.request_event &&
           std::ranges::any_of(other.statements, TakesTableLock);
  });
}

}  // namespace

TransactionOrder::TransactionOrder(const History& history, const WriteIndex& writes) {
  for (const TransactionRecord& transaction : history.transactions) {
    commit_indexes_.push_back(instants_.size());
    instants_.push_back({transaction.commit_request_event, writes.GetCommitDeadline(transaction)});
    if (!transaction.is_read_committed) {
      instants_.push_back({transaction.start_event, GetSnapshotDeadline(transaction, writes)});
      AddDdlSnapshots(transaction, history, writes);
      continue;
    }
    AddStatementSnapshots(transaction, writes);
  }
}

void TransactionOrder::AddStatementSnapshots(const TransactionRecord& transaction,
                                             const WriteIndex& writes) {
  for (const StatementRecord& record : transaction.statements) {
    instants_.push_back({record.request_event, record.result.is_lost
                                                   ? GetEndDeadline(transaction, writes)
                                                   : record.response_event});
    if (&record != &transaction.statements.front())
      CHECK_OK(AddEdge({instants_.size() - 2, instants_.size() - 1}));
  }
}

// Requires: the last instant is the snapshot of the queries of `transaction`.
void TransactionOrder::AddDdlSnapshots(const TransactionRecord& transaction, const History& history,
                                       const WriteIndex& writes) {
  const auto first_query = std::ranges::find_if(transaction.statements, IsQuery);
  const size_t query_snapshot_index = instants_.size() - 1;
  for (auto record = transaction.statements.begin(); record != first_query; ++record) {
    // The result of other DDL does not reveal its snapshot.
    if (record->statement.type != StatementType::kDrop) continue;
    const bool is_renewable = std::any_of(std::next(record), first_query, TakesTableLock) ||
                              (first_query != transaction.statements.end() &&
                               MayWaitForTable(*first_query, history, writes));
    if (!is_renewable) continue;
    ddl_snapshot_indexes_[&*record] = instants_.size();
    instants_.push_back({transaction.start_event, record->result.is_lost
                                                      ? GetEndDeadline(transaction, writes)
                                                      : record->response_event});
  }
  for (size_t index = query_snapshot_index + 1; index < instants_.size(); ++index)
    CHECK_OK(AddEdge({index, index + 1 < instants_.size() ? index + 1 : query_snapshot_index}));
}

std::string TransactionOrder::DescribeInstant(size_t index) const {
  const auto commit = std::prev(std::ranges::upper_bound(commit_indexes_, index));
  const auto number = commit - commit_indexes_.begin();
  return index == *commit ? fmt::format("commit of T{}", number)
                          : fmt::format("snapshot {} of T{}", index - *commit - 1, number);
}

Status TransactionOrder::RequireVisibility(const StatementRecord& reader,
                                           const TransactionRecord& writer, bool is_visible,
                                           Token token) {
  if (reader.transaction_number == writer.number || GetVisibility(reader, writer) == is_visible)
    return {};
  visibilities_[{GetSnapshotIndex(reader), writer.number}] = is_visible;
  return AddEdge(is_visible ? Edge{GetCommitIndex(writer), GetSnapshotIndex(reader), token}
                            : Edge{GetSnapshotIndex(reader), GetCommitIndex(writer), token});
}

Status TransactionOrder::RequireCommitOrder(const TransactionRecord& first,
                                            const TransactionRecord& second, Token token) {
  return &first == &second ? Status()
                           : AddEdge({GetCommitIndex(first), GetCommitIndex(second), token});
}

Status TransactionOrder::RequireCommitBefore(const TransactionRecord& writer, EventNumber event) {
  return RequireInstantBefore(GetCommitIndex(writer), event);
}

Status TransactionOrder::RequireSnapshotBefore(const StatementRecord& reader, EventNumber event) {
  return RequireInstantBefore(GetSnapshotIndex(reader), event);
}

Status TransactionOrder::RequireInstantBefore(size_t index, EventNumber event) {
  Instant& instant = instants_[index];
  instant.response_event = std::min(instant.response_event, event);
  if (instant.earliest_time.first < event) return {};
  return MakeViolation("real time: the reads imply {}, but the last preceded event {}",
                       DescribeChain(index), event);
}

std::optional<bool> TransactionOrder::GetVisibility(const StatementRecord& reader,
                                                    const TransactionRecord& writer) const {
  const Instant& snapshot = instants_[GetSnapshotIndex(reader)];
  const Instant& commit = instants_[GetCommitIndex(writer)];
  if (commit.response_event < snapshot.request_event) return true;
  if (snapshot.response_event < commit.request_event) return false;
  const auto entry = visibilities_.find({GetSnapshotIndex(reader), writer.number});
  return entry == visibilities_.end() ? std::nullopt : std::optional(entry->second);
}

Status TransactionOrder::AddEdge(const Edge& edge) {
  instants_[edge.source_index].outgoing_edges.push_back(edge);
  return PropagateTime(edge, edge.source_index);
}

Status TransactionOrder::PropagateTime(const Edge& edge, size_t origin_index) {
  auto time = instants_[edge.source_index].earliest_time;
  ++time.second;
  Instant& target = instants_[edge.target_index];
  if (time <= target.earliest_time) return {};
  target.earliest_time = time;
  target.critical_edge = edge;
  if (edge.target_index == origin_index) {
    return MakeViolation("isolation: the reads imply the cycle {}", DescribeChain(origin_index));
  }
  if (time.first >= target.response_event) {
    return MakeViolation(
        "real time: the reads imply {}, but the last was complete before the first was requested",
        DescribeChain(edge.target_index));
  }
  for (const Edge& next_edge : target.outgoing_edges)
    RETURN_IF_ERROR(PropagateTime(next_edge, origin_index));
  return {};
}

std::string TransactionOrder::DescribeChain(size_t last_index) const {
  std::string text = DescribeInstant(last_index);
  for (auto edge = instants_[last_index].critical_edge; edge;
       edge = instants_[edge->source_index].critical_edge) {
    text = fmt::format("{} <(token {}) {}", DescribeInstant(edge->source_index), edge->token, text);
    if (edge->source_index == last_index) break;
  }
  return text;
}

}  // namespace snapshard::simulation
