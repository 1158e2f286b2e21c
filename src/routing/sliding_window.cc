#include "routing/sliding_window.h"

#include <algorithm>
#include <utility>

#include "net/output_buffer.h"

namespace snapshard::routing {

std::optional<Segment> SlidingWindow::TakeSegment(size_t window_size) {
  const uint64_t limit = std::max(acknowledged_size_ + window_size, sent_size_);
  const std::string_view bytes = std::string_view(output_).substr(
      sent_size_ - output_offset_, std::min(limit - sent_size_, kMaxSegmentSize));
  if (!std::exchange(must_acknowledge_, false) && bytes.empty()) return std::nullopt;
  reported_size_ = received_size_;
  const uint64_t offset = std::exchange(sent_size_, sent_size_ + bytes.size());
  return Segment{offset, received_size_, bytes, !bytes.empty() && sent_size_ == limit};
}

std::optional<std::string_view> SlidingWindow::Receive(const Segment& segment) {
  if (segment.offset > received_size_ || segment.received_size > output_offset_ + output_.size()) {
    return std::nullopt;
  }
  acknowledged_size_ = std::max(acknowledged_size_, segment.received_size);
  sent_size_ = std::max(sent_size_, acknowledged_size_);
  output_offset_ += DiscardConsumedPrefix(output_, acknowledged_size_ - output_offset_);
  const std::string_view bytes =
      segment.bytes.substr(std::min(received_size_ - segment.offset, segment.bytes.size()));
  received_size_ += bytes.size();
  must_acknowledge_ |= segment.is_window_full || received_size_ - reported_size_ >= kMinWindowSize;
  return bytes;
}

void SlidingWindow::Rewind() {
  sent_size_ = acknowledged_size_;
  must_acknowledge_ = true;
}

}  // namespace snapshard::routing
