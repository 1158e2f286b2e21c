#pragma once

// Private to src/net.

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "runtime/pacing_policy.h"

namespace snapshard {

// A queue of bytes from one process to another. The peer can store any value in any member, so each
// use of one is bounded. Positions count bytes from the start of the stream.
struct SharedRing {
  static constexpr size_t kCapacity = size_t{128} << 10;

  size_t GetUsedSize() const;
  // For the writer. Appends as much of `input` as fits, and returns that size.
  size_t Write(std::string_view input);
  // For the reader. Moves bytes to `buffer`, and returns them.
  std::string_view Read(std::span<char> buffer);
  // For the writer. Frees the pages that hold only `bytes`. Requires: GetUsedSize() == 0.
  void ReleasePages();
  void StoreHints(const PacingHints& hints);
  PacingHints LoadHints() const;

  alignas(64) std::atomic<uint64_t> write_position;
  // The position of bytes[0]. An empty ring starts there again, so that it touches few pages.
  std::atomic<uint64_t> base_position;
  // Each flag is set by the side that it names. The other side clears it, and sends a wake-up.
  std::atomic<bool> is_reader_waiting;
  std::atomic<uint32_t> wake_up_count;  // The writer's bytes in the reader's socket.
  // The PacingHints of the last write. A release without one of them leaves it zero.
  std::atomic<TimePoint> polling_deadline;
  std::atomic<Duration> turn_interval;
  std::atomic<TimePoint> local_grid_request;
  std::atomic<TimePoint> remote_grid_request;
  alignas(64) std::atomic<uint64_t> read_position;
  std::atomic<bool> is_writer_waiting;
  // The remaining hints. They share the reader's cache line, so only a change is stored.
  std::atomic<TimePoint> local_grid_veto;
  std::atomic<TimePoint> remote_grid_veto;
  alignas(64) std::array<char, kCapacity> bytes;
};

// Two releases share rings during an upgrade.
static_assert(sizeof(SharedRing) == 128 + SharedRing::kCapacity);

struct SharedRings {
  struct Unmapper {
    void operator()(SharedRings* rings) const;
  };
  using Mapping = std::unique_ptr<SharedRings, Unmapper>;

  // Both take a connected Unix-domain socket, and return null after a failure.
  static Mapping CreateAndSend(int socket);
  static Mapping Receive(int socket);

  SharedRing to_acceptor;
  SharedRing to_connector;
};

}  // namespace snapshard
