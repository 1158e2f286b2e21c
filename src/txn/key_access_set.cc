#include "txn/key_access_set.h"

#include <algorithm>
#include <span>
#include <utility>

namespace snapshard {
namespace {

// Requires: `group` is sorted.
KeyAccess MergeGroup(std::span<const KeyAccess> group) {
  KeyAccess range = group.front();
  for (const KeyAccess& access : group) {
    range.end = std::max(range.end, access.IsRange() ? access.end : access.begin + '\0');
    range.command_id = std::max(range.command_id, access.command_id);
  }
  return range;
}

}  // namespace

void KeyAccessSet::Add(KeyAccess::Kind kind, std::string_view begin, std::string_view end,
                       CommandId command_id) {
  has_locked_or_written_ |= kind != KeyAccess::Kind::kRead;
  if (!accesses_.empty() && accesses_.back().command_id == command_id) {
    KeyAccess& last = accesses_.back();
    if (end.empty() && !last.IsRange() && last.kind == KeyAccess::Kind::kLocked &&
        kind != KeyAccess::Kind::kRead && last.begin == begin) {
      last.kind = kind;
      return;
    }
  }
  accesses_.push_back({kind, std::string(begin.substr(0, kMaxKeySize)),
                       std::string(end.substr(0, kMaxKeySize + 1)), command_id});
  if (accesses_.size() > merge_threshold_) MergeAccesses();
}

void KeyAccessSet::MergeAccesses() {
  // Of equal accesses, that of the latest command remains, because a rollback reaches it first.
  std::ranges::sort(accesses_, std::greater());
  const auto duplicates = std::ranges::unique(accesses_, {}, [](const KeyAccess& access) {
    return std::tie(access.kind, access.begin, access.end);
  });
  accesses_.erase(duplicates.begin(), duplicates.end());
  std::ranges::reverse(accesses_);

  std::vector<std::span<const KeyAccess>> groups;
  for (auto first = accesses_.begin(); first != accesses_.end();) {
    const auto last = std::find_if(first, accesses_.end(), [&](const KeyAccess& access) {
      return access.kind != first->kind || access.GetStoragePrefix() != first->GetStoragePrefix();
    });
    groups.emplace_back(std::exchange(first, last), last);
  }
  std::ranges::sort(groups, std::greater(), std::ranges::size);

  std::vector<KeyAccess> merged;
  size_t remaining_count = accesses_.size();
  for (const std::span<const KeyAccess> group : groups) {
    if (remaining_count <= kMaxAccessCount / 2 || group.size() == 1) {
      merged.insert(merged.end(), group.begin(), group.end());
    } else {
      merged.push_back(MergeGroup(group));
      remaining_count -= group.size() - 1;
    }
  }
  accesses_ = std::move(merged);
  merge_threshold_ = std::max(kMaxAccessCount, 2 * accesses_.size());
}

void KeyAccessSet::RecordRollback(CommandId command_id) {
  // A merged range can include writes of earlier commands, so writes remain too.
  for (const KeyAccess& access : TakeAccesses()) {
    const bool is_released = access.command_id >= command_id;
    if (is_released) Add(KeyAccess::Kind::kRead, access.begin, access.end);
    if (!is_released || access.kind == KeyAccess::Kind::kWrite)
      Add(access.kind, access.begin, access.end, is_released ? 0 : access.command_id);
  }
}

bool KeyAccessSet::HasKind(KeyAccess::Kind kind) const {
  return std::ranges::find(accesses_, kind, &KeyAccess::kind) != accesses_.end();
}

std::vector<KeyAccess> KeyAccessSet::TakeAccesses() { return std::exchange(accesses_, {}); }

}  // namespace snapshard
