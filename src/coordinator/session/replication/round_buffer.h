#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace snapshard {

// Holds all writes of a commit's next rounds (CommitRounds), of as many as fit into kMaxSize bytes.
class RoundBuffer {
 public:
  struct Part {
    bool is_spilled = false;
    std::string writes;  // Encoded RowWrites.
  };
  struct Round {
    std::vector<Part> parts;  // In the order of Add().
    size_t size = 0;
  };

  void Add(size_t round_index, bool is_spilled, std::string_view write) {
    if (round_index >= first_omitted_round_) return;
    Round& round = rounds_[round_index];
    size_t added_size = write.size();
    if (round.parts.empty() || round.parts.back().is_spilled != is_spilled) {
      round.parts.push_back({.is_spilled = is_spilled});
      added_size += sizeof(Part);
    }
    round.parts.back().writes += write;
    round.size += added_size;
    size_ += added_size;
    while (size_ > kMaxSize) {
      const auto last = rounds_.extract(std::prev(rounds_.end()));
      first_omitted_round_ = last.key();
      size_ -= last.mapped().size;
    }
  }

  const std::map<size_t, Round>& GetRounds() const { return rounds_; }
  // The lowest round that has a write and is not in GetRounds(), or SIZE_MAX.
  size_t GetFirstOmittedRound() const { return first_omitted_round_; }

 private:
  static constexpr size_t kMaxSize = size_t{8} << 20;

  std::map<size_t, Round> rounds_;
  size_t size_ = 0;
  size_t first_omitted_round_ = SIZE_MAX;
};

}  // namespace snapshard
