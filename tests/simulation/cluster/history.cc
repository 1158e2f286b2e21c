#include "simulation/cluster/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace snapshard::simulation {
namespace {

using Attempts = std::vector<const AttemptRecord*>;

SnapshotVersion GetVersion(const AttemptRecord* attempt) { return attempt->snapshot.GetVersion(); }

bool IsCommitted(const AttemptRecord& attempt) {
  return attempt.reported_outcomes.contains(TransactionOutcome::kCommitted);
}

// Whether every transaction that has finished in `earlier` has finished in `later`.
bool IsContainedIn(const Snapshot& earlier, const Snapshot& later) {
  return earlier.GetXmax() <= later.GetXmax() &&
         std::ranges::none_of(later.ListInFlightIds(),
                              [&](TransactionId id) { return earlier.IsVisible(id); });
}

class HistoryChecker {
 public:
  explicit HistoryChecker(const History& history)
      : history_(history), violations_(history.violations) {
    for (const AttemptRecord& attempt : history.attempts) by_version_.push_back(&attempt);
    std::ranges::sort(by_version_, {}, GetVersion);
    for (const AttemptRecord* attempt : by_version_) {
      if (!IsCommitted(*attempt)) continue;
      for (const auto& [key, row] : attempt->effects.writes) writers_[key].push_back(attempt);
    }
    for (auto& [key, writers] : writers_) SortByCommitOrder(key, writers);
  }

  std::vector<std::string> Check() && {
    CheckUniqueness();
    CheckSnapshotOrder();
    CheckRealTimeOrder();
    CheckWriteConflicts();
    CheckLockedReads();
    for (const AttemptRecord& attempt : history_.attempts) {
      CheckOutcome(attempt);
      CheckReads(attempt);
      if (IsCommitted(attempt)) CheckExclusions(attempt);
    }
    return std::move(violations_);
  }

 private:
  template <typename... Arguments>
  void Report(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    violations_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // No snapshot may separate the commits of a chain. They are ordered by the versions that they
  // read.
  void SortByCommitOrder(RowKey key, Attempts& writers) const {
    std::map<TransactionId, TransactionId> predecessor_ids;
    std::map<TransactionId, std::pair<size_t, size_t>> ranks;
    for (const AttemptRecord* writer : writers) {
      ranks[writer->id].first = CountSnapshotsWithout(*writer);
      for (const auto& [read_key, row] : writer->reads) {
        if (writer->is_whole && read_key == key && row)
          predecessor_ids[writer->id] = row->writer_id;
      }
    }
    for (auto& [writer_id, rank] : ranks) {
      for (TransactionId id = writer_id;
           predecessor_ids.contains(id) && ranks.at(id).first == rank.first &&
           rank.second < writers.size();
           id = predecessor_ids.at(id)) {
        ++rank.second;
      }
    }
    std::ranges::sort(writers, {},
                      [&](const AttemptRecord* writer) { return ranks.at(writer->id); });
  }

  void CheckUniqueness() {
    std::set<uint64_t> values;
    for (const AttemptRecord& attempt : history_.attempts) {
      if (!values.insert(attempt.id).second) Report("P4: ID {} was issued twice", attempt.id);
    }
    values.clear();
    for (const uint64_t value : history_.counter_values) {
      if (!values.insert(value).second) Report("P4: counter value {} was issued twice", value);
    }
  }

  void CheckSnapshotOrder() {
    for (size_t index = 1; index < by_version_.size(); ++index) {
      const Snapshot& earlier = by_version_[index - 1]->snapshot;
      const Snapshot& later = by_version_[index]->snapshot;
      if (!IsContainedIn(earlier, later) ||
          (earlier.GetVersion() == later.GetVersion() && !IsContainedIn(later, earlier))) {
        Report("P4: snapshots {} and {} contradict each other", earlier.GetVersion(),
               later.GetVersion());
      }
    }
  }

  // A begin must see the snapshots and the commits that were returned before it was called.
  void CheckRealTimeOrder() {
    // The attempt with the oldest snapshot among those whose begin was called at or after the key.
    std::map<EventNumber, const AttemptRecord*> oldest_from;
    for (const AttemptRecord* attempt : by_version_) {
      if (oldest_from.empty() || attempt->begin_call > oldest_from.rbegin()->first) {
        oldest_from[attempt->begin_call] = attempt;
      }
    }
    for (const AttemptRecord& attempt : history_.attempts) {
      auto later = oldest_from.upper_bound(attempt.begin_return);
      if (later != oldest_from.end() && GetVersion(later->second) < GetVersion(&attempt)) {
        Report("P4: transaction {} has an older snapshot than the earlier transaction {}",
               later->second->id, attempt.id);
      }
      if (!attempt.commit_return || attempt.effects.writes.empty()) continue;
      later = oldest_from.upper_bound(*attempt.commit_return);
      if (later != oldest_from.end() && !later->second->snapshot.IsVisible(attempt.id)) {
        Report("P1: the snapshot of transaction {} misses the acknowledged commit of {}",
               later->second->id, attempt.id);
      }
    }
  }

  void CheckWriteConflicts() {
    for (const auto& [key, writers] : writers_) {
      for (size_t index = 1; index < writers.size(); ++index) {
        if (writers[index]->is_whole) continue;  // CheckReads() requires it to read that write.
        if (writers[index]->snapshot.IsVisible(writers[index - 1]->id)) continue;
        Report("P3: the concurrent transactions {} and {} both wrote row {}/{}",
               writers[index - 1]->id, writers[index]->id, key.group, key.index);
      }
    }
  }

  // A transaction that reads a row without locking it sees every earlier holder of its locks.
  void CheckLockedReads() {
    std::multimap<size_t, const AttemptRecord*> by_commit_order;
    for (const AttemptRecord& attempt : history_.attempts) {
      if (IsCommitted(attempt)) by_commit_order.emplace(CountSnapshotsWithout(attempt), &attempt);
    }
    std::map<RowKey, Attempts> holders;
    for (const auto& [commit_order, attempt] : by_commit_order) {
      const Effects& effects = attempt->effects;
      for (const RowKey& key : effects.locked_keys) {
        // A new row has no earlier holder.
        if (attempt->has_unlocked_read && !effects.inserted_keys.contains(key)) {
          CheckEarlierHolders(*attempt, key, holders[key]);
        }
        holders[key].push_back(attempt);
      }
    }
  }

  void CheckEarlierHolders(const AttemptRecord& attempt, RowKey key, const Attempts& holders) {
    for (const AttemptRecord* holder :
         std::ranges::subrange(FindFirstInvisible(holders, attempt.snapshot), holders.end())) {
      const bool is_conflicting = holder->effects.exclusively_locked_keys.contains(key) ||
                                  attempt.effects.exclusively_locked_keys.contains(key);
      if (is_conflicting && CountSnapshotsWithout(*holder) < CountSnapshotsWithout(attempt)) {
        Report("P3: the reads of transaction {} miss {}, an earlier holder of row {}/{}",
               attempt.id, holder->id, key.group, key.index);
      }
    }
  }

  void CheckOutcome(const AttemptRecord& attempt) {
    if (attempt.effects.writes.empty()) return;
    if (attempt.reported_outcomes.size() > 1) {
      Report("P5: transaction {} has two outcomes", attempt.id);
    } else if (attempt.is_commit_requested && attempt.reported_outcomes.empty()) {
      Report("P5: the outcome of transaction {} did not settle", attempt.id);
    } else if (!attempt.is_commit_requested && IsCommitted(attempt)) {
      Report("P2: transaction {} committed without a request", attempt.id);
    }
  }

  // A read returns the last committed write that is visible in its snapshot, and nothing else.
  // That of a whole transaction directly precedes its commit.
  void CheckReads(const AttemptRecord& attempt) {
    for (const auto& [key, row] : attempt.reads) {
      const Attempts& writers = writers_[key];
      const bool is_newest = attempt.is_whole && key != kDefinitionKey;
      if (is_newest && !IsCommitted(attempt)) continue;
      const auto next_writer = is_newest ? std::ranges::find(writers, &attempt)
                                         : FindFirstInvisible(writers, attempt.snapshot);
      const std::optional<Row> expected_row =
          next_writer == writers.begin() ? std::nullopt
                                         : (*std::prev(next_writer))->effects.writes.at(key);
      if (row == expected_row) continue;
      Report("P2: transaction {} read {} from row {}/{}, expected {}", attempt.id, FormatRow(row),
             key.group, key.index, FormatRow(expected_row));
    }
  }

  // Certain writes must not commit between the snapshot and the commit of `attempt`.
  void CheckExclusions(const AttemptRecord& attempt) {
    for (const RowKey& key : attempt.effects.locked_keys) {
      if (!attempt.is_whole) CheckExclusion(attempt, key, "a lock");
    }
    if (!attempt.effects.writes.empty()) CheckExclusion(attempt, kDefinitionKey, "a table write");
    if (!attempt.has_scanned_table) return;
    for (const RowKey& key : writers_ | std::views::keys)
      CheckExclusion(attempt, key, "a backfill");
  }

  void CheckExclusion(const AttemptRecord& attempt, RowKey key, std::string_view reason) {
    const Attempts& writers = writers_[key];
    const auto writer = FindFirstInvisible(writers, attempt.snapshot);
    if (writer == writers.end() ||
        CountSnapshotsWithout(**writer) >= CountSnapshotsWithout(attempt)) {
      return;
    }
    Report("P3: transaction {} wrote row {}/{} and committed during {} of transaction {}",
           (*writer)->id, key.group, key.index, reason, attempt.id);
  }

  static Attempts::const_iterator FindFirstInvisible(const Attempts& writers,
                                                     const Snapshot& snapshot) {
    return std::ranges::partition_point(
        writers, [&](const AttemptRecord* writer) { return snapshot.IsVisible(writer->id); });
  }

  // Of two transactions, the one with the lower count finished first.
  size_t CountSnapshotsWithout(const AttemptRecord& attempt) const {
    return std::ranges::partition_point(by_version_,
                                        [&](const AttemptRecord* reader) {
                                          return !reader->snapshot.IsVisible(attempt.id);
                                        }) -
           by_version_.begin();
  }

  const History& history_;
  Attempts by_version_;
  // The committed writers of each row, in the order of their snapshots.
  std::map<RowKey, Attempts> writers_;
  std::vector<std::string> violations_;
};

}  // namespace

std::vector<std::string> CheckHistory(const History& history) {
  return HistoryChecker(history).Check();
}

std::string FormatRow(const std::optional<Row>& row) {
  if (!row) return "no row";
  return fmt::format("balance {} of transaction {}.{}", row->balance, row->writer_id,
                     row->command_id);
}

}  // namespace snapshard::simulation
