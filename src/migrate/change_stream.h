#pragma once

#include <chrono>
#include <deque>
#include <memory>

#include "migrate/batch_applier.h"
#include "migrate/pgoutput_decoder.h"

namespace snapshard::migrate {

// Reads the source's slot from the target's position on, and applies it.
class ChangeStream {
 public:
  // Requires: `migration` has the ownership and its tables, and outlives the stream.
  static Result<std::unique_ptr<ChangeStream>> Start(Migration& migration);

  // Returns when the target has exactly the transactions below `limit`. Requires: it has no later
  // one.
  Status ApplyUntil(Lsn limit) { return Apply(limit, /*yields_ownership=*/false); }
  // Returns when another command requests the ownership. The stream cannot be used again.
  Status ApplyUntilRequested() { return Apply(kMaxLsn, /*yields_ownership=*/true); }
  // The position from which on the tables are consistent with each other.
  Lsn GetLastCopyPosition() const { return last_copy_position_; }

 private:
  using Clock = std::chrono::steady_clock;
  struct Sample {
    Clock::time_point time;
    Lsn source_position = 0;
  };

  ChangeStream(Migration& migration, Connection connection,
               const std::map<uint32_t, Lsn>& copy_positions);

  Status Apply(Lsn limit, bool yields_ownership);
  Status ReceiveMessage();
  // Ends the batch at the decoder's position, but not beyond `limit`.
  Status SubmitBatch(Lsn limit);
  // Confirms the target's position, requests the sender's, and measures the lag.
  Status ReportProgress();

  Migration& migration_;
  Connection connection_;
  Lsn last_copy_position_ = 0;
  PgoutputDecoder decoder_;
  BatchApplier applier_;
  ChangeBatch batch_;
  Lsn submitted_position_;
  bool is_transaction_split_ = false;  // The last batch has ended within a transaction.
  Clock::time_point submit_time_;
  // The first one is the latest that the target has reached, or else the start of the stream.
  std::deque<Sample> samples_;
  Clock::time_point print_time_ = Clock::now();
  uint64_t printed_transaction_count_ = 0;
  Clock::duration max_lag_{};  // Since `print_time_`.
};

}  // namespace snapshard::migrate
