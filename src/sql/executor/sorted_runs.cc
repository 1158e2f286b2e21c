#include "sql/executor/sorted_runs.h"

#include <utility>

namespace snapshard::sql {

Status RunMerger::Start(std::vector<SortedRun> runs, const SpillFile* file) {
  runs_ = std::move(runs);
  file_ = file;
  for (size_t index = 0; index < runs_.size(); ++index) {
    ASSIGN_OR_RETURN(const bool has_head, LoadHead(runs_[index]));
    if (has_head) heap_.push_back({GetHead(runs_[index]).key, index});
  }
  for (size_t index = heap_.size() / 2; index > 0; --index) SiftDown(index - 1);
  return {};
}

Result<bool> RunMerger::LoadHead(SortedRun& run) const {
  if (run.offset < run.bytes.size()) return true;
  run.offset = 0;
  if (run.next_block == run.blocks.size()) {
    std::string().swap(run.bytes);
    return false;
  }
  RETURN_IF_ERROR(file_->Read(run.blocks[run.next_block++], run.bytes));
  return true;
}

Status RunMerger::Advance() {
  SortedRun& run = runs_[heap_[0].run_index];
  run.offset += GetHead(run).bytes.size();
  ASSIGN_OR_RETURN(const bool has_head, LoadHead(run));
  if (has_head) {
    heap_[0].key = GetHead(run).key;
  } else {
    heap_[0] = heap_.back();
    heap_.pop_back();
  }
  SiftDown(0);
  return {};
}

// The standard library can only pop and push, which takes twice the comparisons of a replacement.
void RunMerger::SiftDown(size_t index) {
  const auto is_before = [this](size_t left, size_t right) {
    const int order = heap_[left].key.compare(heap_[right].key);
    return order != 0 ? order < 0 : heap_[left].run_index < heap_[right].run_index;
  };
  for (size_t child = 2 * index + 1; child < heap_.size(); child = 2 * index + 1) {
    if (child + 1 < heap_.size() && is_before(child + 1, child)) ++child;
    if (!is_before(child, index)) return;
    std::swap(heap_[index], heap_[child]);
    index = child;
  }
}

std::vector<SortedRun> RunMerger::TakeRuns() {
  heap_.clear();
  return std::exchange(runs_, {});
}

}  // namespace snapshard::sql
