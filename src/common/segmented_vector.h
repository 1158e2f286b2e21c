#pragma once

#include <cstddef>
#include <utility>
#include <vector>

namespace snapshard {

// A vector that never moves more than one segment when it grows, so that millions of elements do
// not hold an event loop. While it is small it costs as little as a std::vector; an empty
// std::deque allocates twice.
template <typename T>
class SegmentedVector {
 public:
  static constexpr size_t kSegmentSize = 8192;

  size_t GetSize() const { return full_segments_.size() * kSegmentSize + last_segment_.size(); }

  const T& operator[](size_t index) const {
    const size_t segment_index = index / kSegmentSize;
    const bool is_last = segment_index == full_segments_.size();
    return (is_last ? last_segment_ : full_segments_[segment_index])[index % kSegmentSize];
  }

  const T& GetLast() const { return (*this)[GetSize() - 1]; }

  void Append(T element) {
    if (last_segment_.size() == kSegmentSize) {
      full_segments_.push_back(std::exchange(last_segment_, {}));
      last_segment_.reserve(kSegmentSize);
    }
    last_segment_.push_back(std::move(element));
  }

  // Requires: GetSize() > 0.
  void RemoveLast() {
    if (last_segment_.empty()) {
      last_segment_ = std::move(full_segments_.back());
      full_segments_.pop_back();
    }
    last_segment_.pop_back();
  }

 private:
  std::vector<std::vector<T>> full_segments_;
  std::vector<T> last_segment_;
};

}  // namespace snapshard
