#include "datanode/history_guard.h"

#include <algorithm>

namespace snapshard::datanode {
namespace {

constexpr size_t kMaxPreviousIdCount = 64;

}  // namespace

bool HistoryGuard::AcceptTransition(const HistoryTransition& transition) {
  if (AcceptPosition({.history_id = transition.history_id})) return true;
  const HistoryPosition end = transition.previous_end;
  if (end.history_id != position_.history_id || end.version < position_.version) return false;
  if (previous_ends_.size() == kMaxPreviousIdCount) previous_ends_.pop_front();
  previous_ends_.push_back(end);
  position_.history_id = transition.history_id;
  return true;
}

bool HistoryGuard::AcceptPosition(HistoryPosition position) {
  if (position.history_id == position_.history_id) {
    position_.version = std::max(position_.version, position.version);
    return true;
  }
  return std::ranges::any_of(previous_ends_, [&](HistoryPosition end) {
    return end.history_id == position.history_id && position.version <= end.version;
  });
}

}  // namespace snapshard::datanode
