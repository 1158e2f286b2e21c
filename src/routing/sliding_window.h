#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "routing/channel_protocol.h"

namespace snapshard::routing {

// One end of a reliable byte stream, without I/O. It keeps its output until the peer acknowledges
// it, so the stream can continue on another circuit without a gap or a duplicate.
class SlidingWindow {
 public:
  static constexpr size_t kMaxSegmentSize = size_t{32} << 10;
  // A receiver acknowledges this much input at once.
  static constexpr size_t kMinWindowSize = size_t{8} << 10;

  void Append(std::string_view bytes) { output_.append(bytes); }
  // Returns the next segment to send, which is valid until the next call of any method. At most
  // `window_size` bytes are unacknowledged.
  std::optional<Segment> TakeSegment(size_t window_size);
  // Returns the bytes that were not received before, or nothing if `segment` is invalid.
  std::optional<std::string_view> Receive(const Segment& segment);

  // Makes TakeSegment() repeat all that is unacknowledged.
  void Rewind();
  // Makes TakeSegment() acknowledge at least `size` bytes of input, even if there is no output.
  void RequestAcknowledgement(uint64_t size) { must_acknowledge_ |= size > reported_size_; }

  bool HasUnsentBytes() const { return sent_size_ < output_offset_ + output_.size(); }
  uint64_t GetSentSize() const { return sent_size_; }
  uint64_t GetAcknowledgedSize() const { return acknowledged_size_; }
  uint64_t GetReceivedSize() const { return received_size_; }
  size_t GetUnacknowledgedSize() const {
    return output_offset_ + output_.size() - acknowledged_size_;
  }

 private:
  std::string output_;
  uint64_t output_offset_ = 0;  // Of output_ in the stream.
  uint64_t acknowledged_size_ = 0;
  uint64_t sent_size_ = 0;
  uint64_t received_size_ = 0;
  uint64_t reported_size_ = 0;  // The received_size of the last segment that was taken.
  bool must_acknowledge_ = false;
};

}  // namespace snapshard::routing
