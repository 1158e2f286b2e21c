#include "manager/global_lock_table.h"

#include <algorithm>
#include <ranges>

#include "common/functional.h"

namespace snapshard::manager {
namespace {

using session_protocol::AcknowledgeLock;
using session_protocol::AcquireLock;
using session_protocol::ReleaseLock;

constexpr size_t kReleaseGenerationSize = 8192;
constexpr uint32_t kMaxBypassCount = 16;

template <typename Map>
const typename Map::mapped_type& FindOrDefault(const Map& map, const typename Map::key_type& key) {
  static const typename Map::mapped_type kDefault{};
  const auto entry = map.find(key);
  return entry == map.end() ? kDefault : entry->second;
}

// Returns the elements of `index` for `key` whose modes conflict with `mode`.
template <typename LockIndex>
auto SelectConflictingModes(const LockIndex& index, const GlobalLockKey& key, GlobalLockMode mode) {
  return std::ranges::subrange(index.lower_bound({key, GlobalLockMode::kAccessShare}),
                               index.upper_bound({key, GlobalLockMode::kAccessExclusive})) |
         std::views::filter([mode](const auto& element) {
           return AreModesConflicting(element.first.second, mode);
         });
}

// Requires: the keys of `right` are sorted.
bool AreRequestsConflicting(const GlobalLockRequest& left, const GlobalLockRequest& right) {
  return AreModesConflicting(left.mode, right.mode) &&
         std::ranges::any_of(left.keys, [&](const GlobalLockKey& key) {
           return std::ranges::binary_search(right.keys, key);
         });
}

}  // namespace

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
            if (!serials.empty()) Release(*serials.begin(), context, release.is_unused);
          },
          [&](const session_protocol::MarkLockUnused& mark) {
            for (const LockSerial serial : FindOrDefault(by_id_, {session_id, mark.lock_id}))
              entries_.at(serial).is_unused = true;
          },
          [&](const AcknowledgeLock& acknowledgement) {
            const auto entry = entries_.find(acknowledgement.serial);
            if (entry == entries_.end() || entry->second.status.state != acknowledgement.state)
              return;
            if (acknowledgement.is_refusal && entry->second.lock.request.is_nowait)
              return Refuse(acknowledgement.serial, LockState::kRefused, context);
            if (acknowledgement.is_refusal)
              return RestartAnnouncement(acknowledgement.serial, context);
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

void GlobalLockTable::RecordCommitRequest(TransactionId transaction_id) {
  for (const LockSerial serial : FindOrDefault(by_transaction_, transaction_id))
    entries_.at(serial).is_unused = false;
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
  const auto is_used_temporary_id = [&](const GlobalLockKey& key) {
    return key.kind == GlobalLockKey::Kind::kTemporaryId &&
           (FindConflict(holders_, key, entry.lock.request.mode) ||
            context.catalog.IsTemporaryStorageDropped(key.value));
  };
  if (std::ranges::any_of(entry.lock.request.keys, is_used_temporary_id))
    state = LockState::kRefused;
  if (state == LockState::kQueued && entry.lock.is_implicit) state = LockState::kGranted;
  if (state == LockState::kQueued && HasConflict(serial, entry) && IsAwaited(entry.GetClient())) {
    entry.lock.obeys_queue_order = false;
    if (!RecordBypass(entry)) state = LockState::kDeadlocked;
  }
  const bool can_advance = state == LockState::kQueued && !HasConflict(serial, entry);
  if (state == LockState::kQueued && !can_advance && entry.lock.request.is_nowait)
    state = LockState::kRefused;
  const bool must_wait = state == LockState::kQueued && !can_advance;
  UpdateIndexes(serial, entries_[serial] = std::move(entry), true);
  if (can_advance) Advance(serial, context);
  if (!must_wait) return;
  ResolveDeadlocks(serial, context);
  const Entry& waiter = entries_.at(serial);
  if (waiter.lock.passes_implicit_locks && waiter.status.state == LockState::kQueued &&
      !MustWait(serial, waiter))
    Advance(serial, context);
}

bool GlobalLockTable::RecordBypass(const Entry& entry) {
  const Client client = entry.GetClient();
  for (const GlobalLockKey& key : entry.lock.request.keys) {
    const auto serial = FindConflict(queues_, key, entry.lock.request.mode, client);
    if (!serial) continue;
    Entry& bypassed = entries_.at(*serial);
    const GlobalLockRequest& request = bypassed.lock.request;
    const auto is_awaited_implicit_lock = [&](LockSerial held_serial) {
      const AcquireLock& held = entries_.at(held_serial).lock;
      return held.is_implicit && AreRequestsConflicting(held.request, request);
    };
    // While an older holder blocks it, a bypass does not delay it.
    const auto has_older_holder = [&](const GlobalLockKey& bypassed_key) {
      return FindConflict(holders_, bypassed_key, request.mode, bypassed.GetClient(),
                          /*ignores_implicit_locks=*/true)
                 .value_or(*serial) < *serial;
    };
    if (bypassed.lock.passes_implicit_locks &&
        std::ranges::any_of(FindOrDefault(held_by_client_, client), is_awaited_implicit_lock) &&
        std::ranges::none_of(request.keys, has_older_holder)) {
      return ++bypassed.bypass_count <= kMaxBypassCount;
    }
  }
  return true;
}

void GlobalLockTable::Acknowledge(LockSerial serial, SessionId session_id, const Context& context) {
  auto& session_ids = entries_.at(serial).unacknowledged_session_ids;
  if (session_ids.erase(session_id) > 0 && session_ids.empty()) Advance(serial, context);
}

void GlobalLockTable::Release(LockSerial serial, const Context& context, bool is_unused) {
  const Entry entry = std::move(entries_.extract(serial).mapped());
  UpdateIndexes(serial, entry, false);
  for (const GlobalLockKey& key : entry.lock.request.keys) {
    if (entry.lock.request.protects_all_reads && entry.status.state == LockState::kGranted &&
        !is_unused && !entry.is_unused) {
      releases_.Add(key, entry, context.version);
    }
    if (key.kind == GlobalLockKey::Kind::kTemporaryId && entry.IsHolder())
      released_temporary_ids_.push_back(key.value);
  }
  AdvanceQueues(entry, context);
}

void GlobalLockTable::AdvanceQueues(const Entry& removed_entry, const Context& context) {
  std::set<LockSerial> visited_serials;
  for (const GlobalLockKey& key : removed_entry.lock.request.keys) {
    std::set<LockSerial> candidates;
    for (const auto& [name, queue] :
         SelectConflictingModes(queues_, key, removed_entry.lock.request.mode)) {
      CollectCandidates(key, name.second, candidates);
    }
    for (const LockSerial serial : candidates) {
      const Entry& waiter = entries_.at(serial);
      if (waiter.status.state == LockState::kQueued && visited_serials.insert(serial).second &&
          !MustWait(serial, waiter)) {
        Advance(serial, context);
      }
    }
  }
}

void GlobalLockTable::CollectCandidates(const GlobalLockKey& key, GlobalLockMode mode,
                                        std::set<LockSerial>& candidates) const {
  const auto add_all = [&](const std::set<LockSerial>& serials) {
    candidates.insert(serials.begin(), serials.end());
  };
  std::optional<LockSerial> blocker =
      FindConflict(holders_, key, mode, std::nullopt, /*ignores_implicit_locks=*/true);
  if (!blocker) {
    blocker = FindConflict(queues_, key, mode);
    const std::set<LockSerial>& queue = queues_.at({key, mode});
    candidates.insert(queue.begin(), blocker ? queue.lower_bound(*blocker) : queue.end());
    add_all(FindOrDefault(unordered_waiters_, {key, mode}));
  }
  if (blocker) add_all(FindOrDefault(awaited_by_client_, entries_.at(*blocker).GetClient()));
}

std::optional<GlobalLockTable::LockSerial> GlobalLockTable::FindConflict(
    const LockIndex& index, const GlobalLockKey& key, GlobalLockMode mode,
    std::optional<Client> ignored_client, bool ignores_implicit_locks) const {
  std::optional<LockSerial> first_serial;
  for (const auto& [name, serials] : SelectConflictingModes(index, key, mode)) {
    const auto serial = std::ranges::find_if(serials, [&](LockSerial other) {
      const Entry& entry = entries_.at(other);
      return entry.GetClient() != ignored_client &&
             !(ignores_implicit_locks && entry.lock.is_implicit);
    });
    if (serial != serials.end()) first_serial = std::min(first_serial.value_or(*serial), *serial);
  }
  return first_serial;
}

std::set<SessionId> GlobalLockTable::ListBlockingSessions(
    absl::FunctionRef<bool(SessionId)> is_selected) const {
  std::set<SessionId> session_ids;
  for (const auto& [serial, entry] : entries_) {
    if (entry.status.state >= LockState::kGranted || !is_selected(entry.session_id)) continue;
    session_ids.insert(entry.unacknowledged_session_ids.begin(),
                       entry.unacknowledged_session_ids.end());
    for (const GlobalLockKey& key : entry.lock.request.keys) {
      if (const auto holder =
              FindConflict(holders_, key, entry.lock.request.mode, entry.GetClient()))
        session_ids.insert(entries_.at(*holder).session_id);
    }
  }
  return session_ids;
}

bool GlobalLockTable::HasConflict(LockSerial serial, const Entry& entry,
                                  bool ignores_implicit_locks) const {
  const Client client = entry.GetClient();
  const GlobalLockMode mode = entry.lock.request.mode;
  const bool obeys_queue_order = entry.lock.obeys_queue_order || !held_by_client_.contains(client);
  return std::ranges::any_of(entry.lock.request.keys, [&](const GlobalLockKey& key) {
    return FindConflict(holders_, key, mode, client, ignores_implicit_locks) ||
           (obeys_queue_order &&
            FindConflict(queues_, key, mode, client).value_or(serial) < serial);
  });
}

bool GlobalLockTable::MustWait(LockSerial serial, const Entry& entry) const {
  return HasConflict(serial, entry) &&
         (!entry.lock.passes_implicit_locks ||
          HasConflict(serial, entry, /*ignores_implicit_locks=*/true) ||
          AwaitsConflictingRequest(serial));
}

bool GlobalLockTable::AwaitsConflictingRequest(LockSerial serial) const {
  const GlobalLockRequest& request = entries_.at(serial).lock.request;
  const auto is_conflicting = [&](LockSerial other) {
    return AreRequestsConflicting(entries_.at(other).lock.request, request);
  };
  return FindWaiterOf(serial, is_conflicting).has_value();
}

bool GlobalLockTable::IsAwaited(const Client& client) const {
  return std::ranges::any_of(FindOrDefault(held_by_client_, client), [&](LockSerial serial) {
    const GlobalLockRequest& held = entries_.at(serial).lock.request;
    // A conflicting holder is an announced or draining request that waits for an implicit lock.
    return std::ranges::any_of(held.keys, [&](const GlobalLockKey& key) {
      return FindConflict(queues_, key, held.mode, client) ||
             FindConflict(holders_, key, held.mode, client);
    });
  });
}

std::set<GlobalLockTable::LockSerial> GlobalLockTable::ListRequestsOfBlockers(
    const Entry& entry) const {
  std::set<LockSerial> requests;
  for (const GlobalLockKey& key : entry.lock.request.keys) {
    for (const auto& [name, serials] :
         SelectConflictingModes(holders_, key, entry.lock.request.mode)) {
      for (const LockSerial serial : serials) {
        const Client client = entries_.at(serial).GetClient();
        if (client == entry.GetClient()) continue;
        const std::set<LockSerial>& awaited = FindOrDefault(awaited_by_client_, client);
        requests.insert(awaited.begin(), awaited.end());
      }
    }
  }
  return requests;
}

std::optional<GlobalLockTable::LockSerial> GlobalLockTable::FindWaiterOf(
    LockSerial serial, absl::FunctionRef<bool(LockSerial)> is_target) const {
  std::set<LockSerial> visited_serials;
  for (std::vector<LockSerial> waiters = {serial}; !waiters.empty();) {
    const LockSerial waiter = waiters.back();
    waiters.pop_back();
    for (const LockSerial next : ListRequestsOfBlockers(entries_.at(waiter))) {
      if (is_target(next)) return waiter;
      if (visited_serials.insert(next).second) waiters.push_back(next);
    }
  }
  return std::nullopt;
}

void GlobalLockTable::ResolveDeadlocks(LockSerial serial, const Context& context) {
  const Entry& entry = entries_.at(serial);
  while (entry.status.state == LockState::kQueued && held_by_client_.contains(entry.GetClient())) {
    const std::optional<LockSerial> cycle_end =
        FindWaiterOf(serial, [&](LockSerial other) { return other == serial; });
    if (!cycle_end) break;
    const bool has_priority = entry.lock.request.has_deadlock_priority &&
                              !entries_.at(*cycle_end).lock.request.has_deadlock_priority;
    Refuse(has_priority ? *cycle_end : serial, LockState::kDeadlocked, context);
  }
  if (entry.status.state != LockState::kQueued) return;
  for (const LockSerial blocker_serial : ListRequestsOfBlockers(entry)) {
    Entry& blocker = entries_.at(blocker_serial);
    if (blocker.status.state != LockState::kQueued || !blocker.lock.obeys_queue_order) continue;
    UpdateIndexes(blocker_serial, blocker, false);
    blocker.lock.obeys_queue_order = false;
    UpdateIndexes(blocker_serial, blocker, true);
    if (!MustWait(blocker_serial, blocker)) Advance(blocker_serial, context);
  }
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

void GlobalLockTable::Refuse(LockSerial serial, LockState state, const Context& context) {
  Entry& entry = entries_.at(serial);
  UpdateIndexes(serial, entry, false);
  entry.status.state = state;
  UpdateIndexes(serial, entry, true);
  AdvanceQueues(entry, context);
}

// The new serial invalidates the acknowledgements that are in flight.
void GlobalLockTable::RestartAnnouncement(LockSerial serial, const Context& context) {
  Entry entry = std::move(entries_.extract(serial).mapped());
  UpdateIndexes(serial, entry, false);
  entry.status.state = LockState::kQueued;
  entries_[next_serial_] = std::move(entry);
  Advance(next_serial_++, context);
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
    const std::pair name(key, entry.lock.request.mode);
    if (entry.IsHolder()) update(holders_, name);
    if (state == LockState::kQueued) update(queues_, name);
    if (state == LockState::kQueued && !entry.lock.obeys_queue_order)
      update(unordered_waiters_, name);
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
           holder.lock.transaction_id != commit.transaction_id;
  };
  return std::ranges::any_of(commit.used_table_ids, [&](ObjectId id) {
    return std::ranges::any_of(
        SelectConflictingModes(holders_, GlobalLockKey::ForTable(id), GlobalLockMode::kRowShare),
        [&](const auto& holders) { return std::ranges::any_of(holders.second, excludes_commit); });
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
