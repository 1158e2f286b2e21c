#include "simulation/sql/feed_replica.h"

#include <fmt/ranges.h>

#include <set>

#include "simulation/base_cluster/base_cluster.h"

namespace snapshard::simulation {
namespace {

FeedReplica::Values ReadTuple(pgwire::MessageReader& reader) {
  FeedReplica::Values values(reader.ReadInteger<uint16_t>());
  for (std::string& value : values)
    value = reader.ReadInteger<char>() == 'n' ? "NULL" : *reader.ReadValue();
  values.resize(std::min(values.size(), FeedReplica::kColumnCount));
  return values;
}

std::multiset<FeedReplica::Values> SortRows(const FeedReplica::Rows& rows) {
  std::multiset<FeedReplica::Values> sorted_rows;
  for (const auto& [key, values] : rows) sorted_rows.insert(values);
  return sorted_rows;
}

}  // namespace

FeedReplica::FeedReplica(Lsn lsn, Snapshot snapshot) : lsn_(lsn), state_(std::move(snapshot)) {}

Status FeedReplica::AdvanceTo(Lsn lsn) {
  lsn_ = std::max(lsn_, lsn);
  while (HasExpectedSnapshots() && expected_snapshots_.begin()->first <= lsn_) {
    const auto expected = expected_snapshots_.extract(expected_snapshots_.begin());
    for (const auto& [name, id] : expected.mapped().table_ids) {
      const auto rows = SortRows(state_.tables[id]);
      const auto expected_rows = SortRows(expected.mapped().tables[id]);
      if (rows == expected_rows) continue;
      return MakeViolation("feed: at {}, {} has {} instead of {}", FormatLsn(expected.key()), name,
                           rows, expected_rows);
    }
  }
  return {};
}

Status FeedReplica::ApplyTransaction(const std::vector<std::string>& messages) {
  const auto end_lsn =
      pgwire::MessageReader(std::string_view(messages.back()).substr(10)).ReadInteger<Lsn>();
  std::vector<std::string> changes = messages;
  std::erase_if(changes, [](const std::string& message) { return message.starts_with('R'); });
  if (end_lsn <= lsn_) {
    if (applied_transactions_[end_lsn] == changes) return {};
    return MakeViolation("feed: the repeated transaction at {} is new or differs",
                         FormatLsn(end_lsn));
  }
  const auto transaction_id =
      pgwire::MessageReader(std::string_view(messages.front()).substr(17)).ReadInteger<uint32_t>();
  if (!applied_ids_.insert(transaction_id).second)
    return MakeViolation("feed: transaction {} has two commits", transaction_id);
  applied_transactions_[end_lsn] = std::move(changes);
  RETURN_IF_ERROR(AdvanceTo(end_lsn - 1));
  for (const std::string& message : messages) RETURN_IF_ERROR(ApplyMessage(message));
  RETURN_IF_ERROR(CheckConstraints());
  return AdvanceTo(end_lsn);
}

Status FeedReplica::ApplyMessage(std::string_view message) {
  pgwire::MessageReader reader(message);
  const char type = reader.ReadInteger<char>();
  if (type == 'I' || type == 'U' || type == 'D') return ApplyRowChange(type, reader);
  if (type == 'T') {
    auto table_count = reader.ReadInteger<uint32_t>();
    for (reader.ReadBytes(1); table_count > 0; --table_count)
      state_.tables[reader.ReadInteger<ObjectId>()].clear();
  }
  return {};
}

Status FeedReplica::ApplyRowChange(char type, pgwire::MessageReader& reader) {
  const auto table_id = reader.ReadInteger<ObjectId>();
  const auto is_table = [&](const char* name) { return table_id == state_.table_ids.at(name); };
  const char tuple_kind = reader.ReadInteger<char>();
  const Values first_values = ReadTuple(reader);
  const Values values = reader.ReadBytes(1).empty() ? first_values : ReadTuple(reader);
  const auto make_violation = [&](std::string_view reason) {
    return MakeViolation("feed: after {}, change {} of table {} with {} {}", FormatLsn(lsn_), type,
                         table_id, values, reason);
  };
  Rows& rows = state_.tables[table_id];
  const auto old_row = rows.find(first_values[0]);
  if (type == 'I') {
    if (old_row != rows.end() && !is_table("archive")) return make_violation("repeats a key");
  } else {
    if (old_row == rows.end()) return make_violation("finds no row");
    if (tuple_kind == 'O' && old_row->second != first_values)
      return make_violation("has another old row");
    if (is_table("accounts") && !values[2].ends_with(old_row->second[2]))
      return make_violation("lacks an earlier update");
    rows.erase(old_row);
  }
  if (type == 'D') return {};
  if (is_table("aliases") &&
      std::ranges::any_of(rows, [&](const auto& row) { return row.second[1] == values[1]; }))
    return make_violation("repeats a unique key");
  rows.emplace(values[0], values);
  return {};
}

Status FeedReplica::CheckConstraints() {
  for (const char* name : {"children", "dependents"}) {
    for (const auto& [id, values] : GetRows(name)) {
      if (!GetRows("parents").contains(values[1]))
        return MakeViolation("feed: after {}, {} has the orphan {}", FormatLsn(lsn_), name, values);
    }
  }
  return {};
}

}  // namespace snapshard::simulation
