#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "pgwire/message_reader.h"
#include "txn/change_log_protocol.h"

namespace snapshard::simulation {

// The tables of SqlWorkload as a subscriber has them. It rejects a change that does not fit its
// rows, and a commit after which they violate a constraint.
class FeedReplica {
 public:
  // Only the first kColumnCount values, which DDL does not change, by the first of them.
  static constexpr size_t kColumnCount = 3;
  using Values = std::vector<std::string>;
  using Rows = std::multimap<std::string, Values>;

  struct Snapshot {
    std::map<std::string, ObjectId> table_ids;
    std::map<ObjectId, Rows> tables;
  };

  FeedReplica(Lsn lsn, Snapshot snapshot);

  // All commits up to this position have been applied.
  Lsn GetLsn() const { return lsn_; }
  // The replica must equal `snapshot` when it reaches `lsn`.
  void ExpectSnapshot(Lsn lsn, Snapshot snapshot) {
    expected_snapshots_[lsn] = std::move(snapshot);
  }
  bool HasExpectedSnapshots() const { return !expected_snapshots_.empty(); }

  // `messages` are those of pgoutput from a Begin to a Commit.
  Status ApplyTransaction(const std::vector<std::string>& messages);
  // The stream has no further commit up to `lsn`.
  Status AdvanceTo(Lsn lsn);

 private:
  Status ApplyMessage(std::string_view message);
  Status ApplyRowChange(char type, pgwire::MessageReader& reader);
  Status CheckConstraints();
  Rows& GetRows(const std::string& name) { return state_.tables[state_.table_ids.at(name)]; }

  Lsn lsn_;
  Snapshot state_;
  std::set<uint32_t> applied_ids_;
  std::map<Lsn, Snapshot> expected_snapshots_;
  std::map<Lsn, std::vector<std::string>> applied_transactions_;  // Without their Relations.
};

}  // namespace snapshard::simulation
