#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>

#include "replication/messages.h"
#include "runtime/event_loop.h"

namespace snapshard::replication {

// Chooses the peer from which a member fetches a checkpoint, without I/O. Each member compacts its
// own store, so two peers share few files, and a change of the source loses most of a download.
class SeedingSource {
 public:
  // The member waits for its source about as long as it would take to repeat the download.
  static constexpr Duration kMinTimeout = std::chrono::seconds(2);
  static constexpr Duration kMaxTimeout = std::chrono::minutes(5);

  explicit SeedingSource(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // The download has `stored_size` bytes from `source`, and has just grown.
  void RecordProgress(MemberIndex source, uint64_t stored_size) {
    if (source_ != source) discard_count_ = 0;
    source_ = source;
    const std::chrono::duration<double> download_time(static_cast<double>(stored_size) /
                                                      static_cast<double>(bytes_per_second_));
    timeout_ =
        std::clamp(std::chrono::duration_cast<Duration>(download_time), kMinTimeout, kMaxTimeout);
    deadline_.reset();
  }
  // A complete download was of no use. The first can have taken too long; a second one shows that
  // the source lags.
  void RecordDiscard() { ++discard_count_; }
  void Reset() { source_.reset(); }

  MemberIndex ChooseSource(TimePoint now, MemberIndex primary) {
    if (!deadline_) deadline_ = now + timeout_;
    return source_ && now < *deadline_ && discard_count_ < 2 ? *source_ : primary;
  }

 private:
  const uint64_t bytes_per_second_;
  std::optional<MemberIndex> source_;
  Duration timeout_{};
  std::optional<TimePoint> deadline_;  // Set by the first choice after the last progress.
  int discard_count_ = 0;
};

}  // namespace snapshard::replication
