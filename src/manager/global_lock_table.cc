#include "manager/global_lock_table.h"

#include <algorithm>

#include "common/functional.h"

namespace snapshard::manager {
namespace {

using session_protocol::AcknowledgeLock;
using session_protocol::AcquireLock;
using session_protocol::ReleaseLock;

constexpr size_t kReleaseGenerationSize = 8192;

template <typename Map>
const typename Map::mapped_type& FindOrDefault(const Map& map, const typename Map::key_type& key) {
  static const typename Map::mapped_type kDefault{};
  const auto entry = map.find(key);
  return entry == map.end() ? kDefault : entry->second;
}

}  // namespace

bool GlobalLockTable::Entry::ConflictsWith(const Entry& other) const {
  return GetClient() != other.GetClient() &&
         AreModesConflicting(lock.request.mode, other.lock.request.mode);
}

bool GlobalLockTable::Entry::ConflictsWithImplicitLocks() const {
  return !lock.request.keys.empty() && lock.request.keys[0].kind == GlobalLockKey::Kind::kTable &&
         AreModesConflicting(lock.request.mode, GlobalLockMode::kRowExclusive);
}

void GlobalLockTable::ReleaseHistory::Add(const GlobalLockKey& key, const Entry& entry,
                                          SnapshotVersion version) {
  current_[{key, entry.lock.request.mode}] = {version, entry.GetClient()};
  if (current_.size() < kReleaseGenerationSize) return;
  previous_ = std::exchange(current_, {});
  forgotten_version_ = std::exchange(previous_end_version_, version);
}

SnapshotVersion GlobalLockTable::ReleaseHistory::GetLastVersion(const GlobalLockKey& key,
                                                                const Entry& entry) const {
  SnapshotVersion last_version = forgotten_version_;
  for (int index = 0; index <= static_cast<int>(GlobalLockMode::kAccessExclusive); ++index) {
    const auto mode = static_cast<GlobalLockMode>(index);
    if (!AreModesConflicting(mode, entry.lock.request.mode)) continue;
    for (const Generation* generation : {&current_, &previous_}) {
      const auto& [version, client] = FindOrDefault(*generation, {key, mode});
      // A client that held the lock exclusively learned of the earlier releases when it got it.
      const bool is_known = client == entry.GetClient() && mode == GlobalLockMode::kAccessExclusive;
      if (!is_known) last_version = std::max(last_version, version);
    }
  }
  return last_version;
}

void GlobalLockTable::Apply(SessionId session_id, const session_protocol::LockOperation& operation,
                            bool is_transaction_finished, const Context& context) {
  last_operation_ids_[session_id] = operation.id;
  session_revisions_[session_id] = ++revision_;
  std::visit(
      Overloaded{
          [&](const AcquireLock& lock) {
            const auto state = is_transaction_finished ? LockState::kRefused : LockState::kQueued;
            Acquire({session_id, operation.id, lock, {state}}, context);
          },
          [&](const ReleaseLock& release) {
            const auto& serials = FindOrDefault(by_id_, {session_id, release.lock_id});
            if (!serials.empty()) Release(*serials.begin(), context);
          },
          [&](const AcknowledgeLock& acknowledgement) {
            const auto entry = entries_.find(acknowledgement.serial);
            if (entry == entries_.end() || entry->second.status.state != acknowledgement.state)
              return;
            if (acknowledgement.is_refusal) return Refuse(acknowledgement.serial, context);
            Acknowledge(acknowledgement.serial, session_id, context);
          }},
      operation.action);
}

void GlobalLockTable::ReleaseTransactionLocks(TransactionId transaction_id,
                                              const Context& context) {
  // The newest first, so that none of the transaction's own requests is granted.
  while (by_transaction_.contains(transaction_id)) {
    Release(*by_transaction_.at(transaction_id).rbegin(), context);
  }
}

void GlobalLockTable::RemoveSession(SessionId session_id, const Context& context) {
  for (auto lock = by_id_.lower_bound({session_id, 0});
       lock != by_id_.end() && lock->first.first == session_id;
       lock = by_id_.lower_bound({session_id, 0})) {
    Release(*lock->second.begin(), context);
  }
  // None of the session's transactions can commit any more.
  for (const LockSerial serial : std::set(table_locks_)) Acknowledge(serial, session_id, context);
  last_operation_ids_.erase(session_id);
  session_revisions_.erase(session_id);
}

void GlobalLockTable::Acquire(Entry entry, const Context& context) {
  const LockSerial serial = next_serial_++;
  std::ranges::sort(entry.lock.request.keys);
  LockState& state = entry.status.state;
  if (state == LockState::kQueued && entry.lock.is_implicit) state = LockState::kGranted;
  const bool can_advance = state == LockState::kQueued && !MustWait(serial, entry);
  if (state == LockState::kQueued && !can_advance) {
    if (entry.lock.request.is_nowait) {
      state = LockState::kRefused;
    } else if (ClosesCycle(entry)) {
      state = LockState::kDeadlocked;
    }
  }
  UpdateIndexes(serial, entries_[serial] = std::move(entry), true);
  if (can_advance) Advance(serial, context);
}

void GlobalLockTable::Acknowledge(LockSerial serial, SessionId session_id, const Context& context) {
  auto& session_ids = entries_.at(serial).unacknowledged_session_ids;
  if (session_ids.erase(session_id) > 0 && session_ids.empty()) Advance(serial, context);
}

void GlobalLockTable::Release(LockSerial serial, const Context& context) {
  const Entry entry = std::move(entries_.extract(serial).mapped());
  UpdateIndexes(serial, entry, false);
  for (const GlobalLockKey& key : entry.lock.request.keys) {
    if (entry.lock.request.protects_all_reads && entry.status.state == LockState::kGranted) {
      releases_.Add(key, entry, context.version);
    }
  }
  AdvanceQueues(entry, context);
}

void GlobalLockTable::AdvanceQueues(const Entry& removed_entry, const Context& context) {
  for (const GlobalLockKey& key : removed_entry.lock.request.keys) {
    for (LockSerial serial = 0;;) {
      const std::set<LockSerial>& queue = FindOrDefault(queues_, key);
      const auto next = queue.upper_bound(serial);
      if (next == queue.end()) break;
      serial = *next;
      const Entry& waiter = entries_.at(serial);
      if (MustWait(serial, waiter)) continue;
      Advance(serial, context);
      if (waiter.lock.request.mode == GlobalLockMode::kAccessExclusive) break;
    }
  }
}

bool GlobalLockTable::MustWait(LockSerial serial, const Entry& entry) const {
  const auto conflicts = [&](LockSerial other) { return entry.ConflictsWith(entries_.at(other)); };
  const bool obeys_queue_order = !held_by_client_.contains(entry.GetClient());
  return std::ranges::any_of(entry.lock.request.keys, [&](const GlobalLockKey& key) {
    const std::set<LockSerial>& queue = FindOrDefault(queues_, key);
    return (obeys_queue_order &&
            std::any_of(queue.begin(), queue.lower_bound(serial), conflicts)) ||
           std::ranges::any_of(FindOrDefault(holders_, key), conflicts);
  });
}

bool GlobalLockTable::ClosesCycle(const Entry& entry) const {
  if (!held_by_client_.contains(entry.GetClient())) return false;
  std::set<Client> visited_clients;
  for (std::vector<const Entry*> waiters = {&entry}; !waiters.empty();) {
    const Entry& waiter = *waiters.back();
    waiters.pop_back();
    for (const GlobalLockKey& key : waiter.lock.request.keys) {
      for (const LockSerial serial : FindOrDefault(holders_, key)) {
        const Entry& holder = entries_.at(serial);
        if (!waiter.ConflictsWith(holder)) continue;
        if (holder.GetClient() == entry.GetClient()) return true;
        if (!visited_clients.insert(holder.GetClient()).second) continue;
        for (const LockSerial awaited : FindOrDefault(awaited_by_client_, holder.GetClient())) {
          waiters.push_back(&entries_.at(awaited));
        }
      }
    }
  }
  return false;
}

void GlobalLockTable::Advance(LockSerial serial, const Context& context) {
  Entry& entry = entries_.at(serial);
  UpdateIndexes(serial, entry, false);
  LockState& state = entry.status.state;
  if (entry.ConflictsWithImplicitLocks() && state != LockState::kDraining) {
    const bool is_announced = state == LockState::kQueued && !entry.lock.request.is_nowait;
    state = is_announced ? LockState::kAnnounced : LockState::kDraining;
    entry.unacknowledged_session_ids = context.list_live_sessions();
  } else {
    state = LockState::kGranted;
    for (const GlobalLockKey& key : entry.lock.request.keys) {
      SnapshotVersion version = releases_.GetLastVersion(key, entry);
      if (key.kind == GlobalLockKey::Kind::kTable) {
        if (!entry.ConflictsWithImplicitLocks()) break;  // It promises nothing about rows.
        version = std::max(version, context.catalog.GetLastUseVersion(key.value));
      }
      if (version > entry.lock.snapshot_version) entry.status.changed_keys[key] = version;
    }
  }
  UpdateIndexes(serial, entry, true);
}

void GlobalLockTable::Refuse(LockSerial serial, const Context& context) {
  Entry& entry = entries_.at(serial);
  UpdateIndexes(serial, entry, false);
  entry.status.state = LockState::kRefused;
  UpdateIndexes(serial, entry, true);
  AdvanceQueues(entry, context);
}

void GlobalLockTable::UpdateIndexes(LockSerial serial, const Entry& entry, bool is_added) {
  const auto update_set = [&](std::set<LockSerial>& serials) {
    if (is_added) {
      serials.insert(serial);
    } else {
      serials.erase(serial);
    }
  };
  const auto update = [&](auto& index, const auto& key) {
    update_set(index[key]);
    if (index[key].empty()) index.erase(key);
  };
  const LockState state = entry.status.state;
  for (const GlobalLockKey& key : entry.lock.request.keys) {
    if (entry.IsHolder()) update(holders_, key);
    if (state == LockState::kQueued) update(queues_, key);
  }
  if (entry.IsHolder()) update(held_by_client_, entry.GetClient());
  if (state < LockState::kGranted) update(awaited_by_client_, entry.GetClient());
  // A refusal stays until the proxy releases it, since an absent request reads as granted.
  if (state <= LockState::kGranted) update(by_transaction_, entry.lock.transaction_id);
  update(by_id_, std::pair(entry.session_id, entry.id));
  if (state != LockState::kGranted || !entry.status.changed_keys.empty()) {
    update(reported_by_session_, entry.session_id);
    session_revisions_[entry.session_id] = ++revision_;
  }
  if (entry.IsHolder() && entry.ConflictsWithImplicitLocks()) {
    update_set(table_locks_);
    table_locks_revision_ = ++revision_;
  }
}

bool GlobalLockTable::IsExcluded(const session_protocol::Commit& commit) const {
  if (table_locks_.empty()) [[likely]]
    return false;
  const auto excludes_commit = [&](LockSerial serial) {
    const Entry& holder = entries_.at(serial);
    return holder.status.state == LockState::kGranted &&
           holder.lock.transaction_id != commit.transaction_id &&
           AreModesConflicting(holder.lock.request.mode, GlobalLockMode::kRowShare);
  };
  return std::ranges::any_of(commit.used_table_ids, [&](ObjectId id) {
    return std::ranges::any_of(FindOrDefault(holders_, GlobalLockKey::ForTable(id)),
                               excludes_commit);
  });
}

session_protocol::LockView GlobalLockTable::BuildView(SessionId session_id) const {
  session_protocol::LockView view{FindOrDefault(last_operation_ids_, session_id)};
  for (const LockSerial serial : FindOrDefault(reported_by_session_, session_id)) {
    const Entry& entry = entries_.at(serial);
    view.statuses[entry.id] = entry.status;
  }
  for (const LockSerial serial : table_locks_) {
    const Entry& entry = entries_.at(serial);
    view.table_locks[serial] = {entry.status.state, entry.lock.request, entry.lock.transaction_id};
  }
  return view;
}

uint64_t GlobalLockTable::GetRevision(SessionId session_id) const {
  return std::max(table_locks_revision_, FindOrDefault(session_revisions_, session_id));
}

void GlobalLockTable::EncodeTo(Encoder& encoder) const {
  encoder.Write(std::tie(next_serial_, entries_, last_operation_ids_, releases_));
}

void GlobalLockTable::DecodeFrom(Decoder& decoder) {
  auto fields = std::tie(next_serial_, entries_, last_operation_ids_, releases_);
  decoder.Read(fields);
  for (const auto& [serial, entry] : entries_) UpdateIndexes(serial, entry, true);
}

}  // namespace snapshard::manager
