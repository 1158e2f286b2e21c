#include "coordinator/session/host/statement_statistics.h"

#include <algorithm>
#include <iterator>

#include "sql/parser/sql_scanner.h"
#include "sql/types/text.h"

namespace snapshard {
namespace {

constexpr size_t kMaxHashedTextSize = 16 << 10;
constexpr size_t kMaxStoredTextSize = 4 << 10;

std::string NormalizeText(const ParsedStatement& statement) {
  const sql::ast::Statement& node = statement.GetNode();
  return NormalizeStatementText(sql::TruncateUtf8(
      std::string_view(*statement.GetText()).substr(node.text_offset, node.text_size),
      kMaxHashedTextSize));
}

}  // namespace

void StatementTotals::Add(const StatementTotals& other) {
  min_ms = call_count == 0 ? other.min_ms : std::min(min_ms, other.min_ms);
  max_ms = std::max(max_ms, other.max_ms);
  call_count += other.call_count;
  row_count += other.row_count;
  read_row_count += other.read_row_count;
  asked_group_count += other.asked_group_count;
  total_ms += other.total_ms;
  total_squared_ms += other.total_squared_ms;
}

void MergeStatementTotals(std::vector<StatementTotals> addition,
                          std::vector<StatementTotals>& totals) {
  if (addition.empty()) return;
  std::ranges::sort(addition, {}, &StatementTotals::GetKey);
  std::vector<StatementTotals> merged;
  auto next = addition.begin();
  for (StatementTotals& entry : totals) {
    for (; next != addition.end() && next->GetKey() < entry.GetKey(); ++next)
      merged.push_back(std::move(*next));
    if (next != addition.end() && next->GetKey() == entry.GetKey()) entry.Add(*next++);
    merged.push_back(std::move(entry));
  }
  std::move(next, addition.end(), std::back_inserter(merged));
  totals = std::move(merged);
}

void StatementStatistics::RecordCall(ObjectId database_id, ObjectId role_id,
                                     const std::shared_ptr<ParsedStatement>& statement,
                                     std::chrono::microseconds duration, uint64_t row_count,
                                     const sql::StatementMeter& meter) {
  Fingerprint& fingerprint =
      fingerprints_[reinterpret_cast<uintptr_t>(statement.get()) % fingerprints_.size()];
  if (fingerprint.statement.owner_before(statement) ||
      statement.owner_before(fingerprint.statement))
    fingerprint = {statement, std::hash<std::string>()(NormalizeText(*statement))};
  const StatementTotals::Key key{database_id, role_id, fingerprint.query_id};
  auto entry = entries_.find(key);
  if (entry == entries_.end()) [[unlikely]] {
    const std::string text(sql::TruncateUtf8(NormalizeText(*statement), kMaxStoredTextSize));
    while (entries_.size() == kMaxEntryCount ||
           total_text_size_ + text.size() > kMaxTotalTextSize) {
      EvictEntries();
    }
    entry = entries_.emplace(key, StatementTotals{database_id, role_id, fingerprint.query_id, text})
                .first;
    total_text_size_ += text.size();
  }
  const double ms = std::chrono::duration<double, std::milli>(duration).count();
  entry->second.Add(
      {.call_count = 1,
       .row_count = row_count,
       .total_ms = ms,
       .total_squared_ms = ms * ms,
       .min_ms = ms,
       .max_ms = ms,
       .read_row_count = meter.GetReadRowCount(),
       .asked_group_count = GetActiveClusterVersion() >= 6 ? meter.CountAskedGroups() : 0});
}

std::vector<StatementTotals> StatementStatistics::ListTotals() const {
  std::vector<StatementTotals> totals;
  for (const auto& [key, entry] : entries_) totals.push_back(entry);
  return totals;
}

void StatementStatistics::EvictEntries() {
  std::vector<std::pair<double, StatementTotals::Key>> candidates;
  for (const auto& [key, entry] : entries_) candidates.emplace_back(entry.total_ms, key);
  const size_t evicted_count = (candidates.size() + 3) / 4;
  std::ranges::nth_element(candidates, candidates.begin() + evicted_count);
  candidates.resize(evicted_count);
  for (const auto& [total_ms, key] : candidates) {
    total_text_size_ -= entries_.at(key).text.size();
    entries_.erase(key);
  }
}

}  // namespace snapshard
