#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "common/status.h"

namespace snapshard {

// Bounds the number and the total size of one kind of a session's objects.
class Quota {
 public:
  struct Limits {
    std::string_view object_names;  // For the error: "prepared statements".
    size_t max_count = 0;
    size_t max_total_size = 0;
  };

  struct ChargeDeleter {
    void operator()(Quota* quota) const {
      --quota->count_;
      quota->total_size_ -= size;
      if (text != nullptr && --quota->text_use_counts_[text.get()] == 0) {
        quota->text_use_counts_.erase(text.get());
        quota->total_size_ -= text->size();
      }
    }
    size_t size;
    std::shared_ptr<const std::string> text;
  };
  // One object's share, which is released when it is destroyed. The quota must outlive it.
  using Charge = std::unique_ptr<Quota, ChargeDeleter>;

  // `limits` has static storage duration.
  explicit Quota(const Limits& limits) : limits_(limits) {}
  Quota(const Quota&) = delete;

  // Fails with 54000 if the existing objects have reached a limit. The last object may thus exceed
  // `max_total_size`, so that any one message can be served. `text`, which may be null, counts once
  // however many objects retain it.
  Result<Charge> Acquire(size_t size, std::shared_ptr<const std::string> text = nullptr) {
    if (count_ >= limits_.max_count || total_size_ >= limits_.max_total_size) {
      return MakeError(sql_state::kProgramLimitExceeded,
                       "the session has {} {} of {} bytes, and the limits are {} and {} bytes",
                       count_, limits_.object_names, total_size_, limits_.max_count,
                       limits_.max_total_size);
    }
    ++count_;
    total_size_ += size;
    if (text != nullptr && ++text_use_counts_[text.get()] == 1) total_size_ += text->size();
    return Charge(this, {size, std::move(text)});
  }
  size_t GetTotalSize() const { return total_size_; }

 private:
  const Limits& limits_;
  std::map<const std::string*, size_t> text_use_counts_;
  size_t count_ = 0;
  size_t total_size_ = 0;
};

}  // namespace snapshard
