#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/functional.h"
#include "common/group_view.h"
#include "common/member_epoch.h"
#include "common/node_id.h"
#include "common/placement_report.h"
#include "common/status.h"
#include "rpc/node_environment.h"

namespace snapshard {

// The position of an entry in a group's log, from 1.
using LogIndex = uint64_t;

inline constexpr size_t kMaxLogEntrySize = size_t{64} << 20;

enum class MemberState : uint8_t { kRecovering, kStandby, kPrimary };

// The state that a group replicates. All calls are made on the loop's thread, never from inside a
// call to the ReplicatedLog, and `done` callbacks must be called on that thread.
class ReplicatedStateMachine {
 public:
  // Applies a committed entry. Indexes increase, from GetDurableIndex() + 1 after a start. Entries
  // that replication adds for itself have an empty `payload`.
  virtual void Apply(LogIndex index, std::string_view payload) = 0;
  // This member is the primary of `term`, and has applied every entry of earlier terms.
  virtual void HandlePromotion(Term term) = 0;
  // Proposals that have not been applied yet may or may not be applied later.
  virtual void HandleDemotion() = 0;
  // Polled on a primary before a handover that is not urgent, until it returns true.
  virtual bool PollHandoverDrain() { return true; }
  // On a primary, GetSynchronousIndex() has increased. Called at the end of a turn.
  virtual void HandleSynchronousIndex(LogIndex /*index*/) {}

  // While this is true, a standby acknowledges no new entries, as if its flush hung. It is polled,
  // and must become false again without further entries.
  virtual bool IsBacklogged() const { return false; }
  // While this is true, the primary does not choose this member as its successor. It is polled.
  virtual bool IsStalled() const { return false; }
  // Only for ReplicatedLog::DoesAnyMemberLackSpace(). It is polled.
  virtual bool LacksFreeSpace() const { return false; }

  // The state up to this index survives a power loss, so the log may be truncated up to it.
  virtual LogIndex GetDurableIndex() const = 0;
  // The state has effects of the entries up to this index, so it is valid only with a log that
  // reaches it. Called after a start and after InstallCheckpoint().
  virtual LogIndex GetRequiredIndex() const { return GetDurableIndex(); }
  // The retained log is long: advance GetDurableIndex() soon.
  virtual void RequestFlush() = 0;
  // Removes from the state's files every value that was obsolete at GetDurableIndex(). Unlike the
  // other callbacks, any thread may call `done`. A later call or InstallCheckpoint() may drop it.
  virtual void StartErasure(Function<void(Status)> done) { done({}); }
  // Writes a copy of the state as files in the new directory `directory`, and reports its index,
  // which is at least GetDurableIndex(). Apply() continues meanwhile. A file whose name ends in
  // ".sst" must differ in its size or its last 4 KiB from each other such file of any member.
  virtual void CreateCheckpoint(const Path& directory, Function<void(Result<LogIndex>)> done) = 0;
  // The same, except that it may leave damage for VerifyCheckpointFile() to find.
  virtual void CreateUnverifiedCheckpoint(const Path& directory,
                                          Function<void(Result<LogIndex>)> done) {
    CreateCheckpoint(directory, std::move(done));
  }
  // Returns XX001 if `path` is a damaged copy of the checkpoint's file `name`. It is called on a
  // worker, at any time. Each file passes it before InstallCheckpoint().
  virtual Status VerifyCheckpointFile(FileSystem& /*file_system*/, const std::string& /*name*/,
                                      const Path& /*path*/) const {
    return {};
  }
  // Atomically and durably replaces the state by the checkpoint in `directory`, and consumes the
  // directory. Its index may be below the applied one. No other call is made until `done`, apart
  // from GetDurableIndex(), IsStalled(), LacksFreeSpace(), ScrubFiles() and GetFileSize().
  virtual void InstallCheckpoint(const Path& directory, Function<void(Status)> done) = 0;
  // These two are as in KeyValueStore. Unlike all other calls, they are made on a worker.
  virtual Status ScrubFiles(uint64_t /*max_bytes_per_second*/) { return {}; }
  virtual uint64_t GetFileSize() { return 0; }

 protected:
  ~ReplicatedStateMachine() = default;
};

// Handovers gain nothing between members that share a machine, so they are off unless the members
// have separate ones (journal/primary-placement.md).
struct PlacementOptions {
  // For a data group. From cluster version 6 on, its primary only proposes handovers, in
  // ReplicatedLog::TakePlacementReport().
  bool is_placed_by_manager = false;
  bool leaves_degraded_member = false;
  // The configuration spreads the groups' preferred members evenly over the machines.
  bool returns_to_preferred_member = false;
  uint16_t preferred_member = 0;
  bool is_preferred_member_in_primary_zone = false;
  // Member 2 campaigns before member 1. If half of the groups do that, the primaries of a failed
  // machine go to two others.
  bool prefers_last_member = false;
  // Returns the CPU time of the calling thread.
  Duration (*get_cpu_time)() = [] { return Duration::zero(); };
  HostLoad (*get_host_load)() = [] { return HostLoad(); };
  // Whether CPU steal alone makes a member degraded. It suits a group whose handover aborts
  // nothing.
  bool leaves_stolen_cpu = false;
};

struct ScrubOptions {
  Duration interval = std::chrono::hours(24);  // From the end of one pass to the start of the next.
  uint64_t max_bytes_per_second = uint64_t{8} << 20;
};

struct ReplicationOptions {
  // The generation of each member in the configuration. Replacing a machine increments it.
  std::array<uint32_t, kMemberCount> member_generations{};
  // False if the data directory was found empty and the cluster is not being created. The member
  // then never helps to elect an empty log, so three lost disks do not become a new, empty group.
  bool is_founding_member = true;
  // The file of the data directory, if any, that sets is_founding_member. It is removed once the
  // group has formed.
  std::string_view founding_marker_name;
  // How long GetSynchronousIndex() waits for the third copy of a committed entry. A standby that
  // takes longer is excluded until it has caught up and a backoff has passed.
  Duration second_standby_wait{};
  // From cluster version 6 on, a standby that has not answered its primary for this long leaves the
  // voters, until it has caught up.
  Duration voter_removal_delay = std::chrono::seconds(30);
  // Under continuous load, batches start up to this far apart. That saves most
  // flushes and shortens the tail of the latency where the members share a machine. Elsewhere it
  // would only delay commits, so it is off (journal/one-machine-tail.md).
  Duration max_batch_interval{};
  // Is called when a primary starts a batch, and returns a further minimum for the time until the
  // next one. May be null.
  std::function<Duration()> get_batch_delay;
  PlacementOptions placement;
  ScrubOptions scrub;
  uint64_t max_seeding_bytes_per_second = uint64_t{128} << 20;  // Of a download.

  // Sizes in bytes. Each segment is twice as large as the previous one, up to the maximum.
  size_t initial_segment_size = size_t{256} << 10;
  size_t max_segment_size = size_t{8} << 20;
  // RequestFlush() is called when this much of the log lies above GetDurableIndex().
  size_t flush_request_size = size_t{64} << 20;
  // A member that falls further behind than this is seeded from a checkpoint, unless the sizes of
  // the store and the free space permit a longer log (log_retention.h).
  size_t max_retained_size = size_t{512} << 20;
  // The segments below GetDurableIndex() are summarized for the next start whenever this much of
  // them, and at least `flush_request_size`, has accumulated.
  size_t min_summarized_size = size_t{16} << 20;
  // Applied entries beyond this are read from the disk when a standby needs them.
  size_t max_cache_size = size_t{8} << 20;
  // Limits one append, one flush and one checkpoint chunk, unless a single entry is larger.
  size_t max_batch_size = size_t{1} << 20;
};

struct LogEntry {
  Term term = 0;
  std::string payload;

  SNAPSHARD_FIELDS(term, payload)
};

struct LogBounds {
  // The entries after `base_index` up to `committed_index` are committed and on this member's disk.
  LogIndex base_index = 0;
  LogIndex committed_index = 0;
  // Of the state machine.
  LogIndex applied_index = 0;
  LogIndex durable_index = 0;
};

enum class LogHolder : uint8_t { kArchive, kSlots };

struct Checkpoint {
  LogIndex index = 0;
  LogIndex required_index = 0;  // It has no effect of a later entry.
};

// One member of a replication group.
class ReplicatedLog {
 public:
  // Opens the log under environment.data_directory and joins the group of environment.node_id.
  // `state_machine` must outlive the result, and is only asked for its indexes during this call.
  static Result<std::unique_ptr<ReplicatedLog>> Open(NodeEnvironment& environment,
                                                     const ReplicationOptions& options,
                                                     ReplicatedStateMachine& state_machine);
  // Removes the checkpoints of an earlier process, as Open() does. An interrupted download stays
  // unless the disk is nearly full. A member therefore calls this before it opens its store.
  static Status RemoveTransfers(NodeEnvironment& environment);

  virtual ~ReplicatedLog() = default;

  // Appends an entry and returns its index. It is applied before any HandleDemotion(), or its fate
  // is unknown. The entries of one turn share a message and a flush.
  // Requires: GetState() == kPrimary, and 0 < payload.size() <= kMaxLogEntrySize.
  virtual LogIndex Propose(std::string payload) = 0;
  // Exempts the next batch from `max_batch_interval` and `get_batch_delay`. Only latency depends on
  // it.
  virtual void ExpediteBatch() = 0;

  // Returns kPrimary exactly between HandlePromotion() and HandleDemotion(). A member that knows
  // that it is no voter is kRecovering.
  virtual MemberState GetState() const = 0;
  // On a primary, the committed entries up to this index are on every standby that is not excluded.
  // No safety argument depends on it.
  virtual LogIndex GetSynchronousIndex() const = 0;
  // On a primary, all three members have flushed the entries up to this index. It decreases when a
  // member restarts, and is 0 while one has not answered this primary.
  virtual LogIndex GetReplicatedIndex() const = 0;
  virtual Duration GetSecondStandbyWait() const = 0;
  virtual MemberEpoch GetEpoch() const = 0;
  // The member that is believed to be the primary.
  virtual std::optional<uint16_t> GetPrimaryIndex() const = 0;
  virtual GroupView GetGroupView() const = 0;
  // Whether this member is the primary, or hears one and lags behind its commits by less than 3 s.
  virtual bool IsCurrent() const = 0;
  // Whether this member is the primary, and each standby is connected, current and not recovering.
  virtual bool AreAllStandbysAvailable() const = 0;
  // On a primary, whether it or, from cluster version 5 on, a connected standby LacksFreeSpace().
  virtual bool DoesAnyMemberLackSpace() const = 0;
  // Starts a handover to `member_index`, or to the most current standby that is not stalled.
  // No effect on a standby.
  virtual void TransferPrimary(std::optional<uint16_t> member_index) = 0;
  // The same for an operator's choice, which may be this member. For that member's term, the role
  // does not return to member 0.
  virtual void AssignPrimary(uint16_t member_index) = 0;
  // On a primary that the manager places, returns a report about once a second, without the rates.
  virtual std::optional<PlacementReport> TakePlacementReport() = 0;
  // Starts the manager's handover, unless another is under way. No effect on a standby.
  virtual void MovePrimary(const HandoverRequest& request) = 0;
  // If `term` is higher than this member's, it steps down at the end of the turn, and the next
  // election has a term above `term`.
  virtual void AdvanceTerm(Term term) = 0;

  virtual LogBounds GetBounds() const = 0;
  // Returns false only if this member's log is known not to have an entry of `term` at `index`.
  virtual bool MayContainEntry(LogIndex index, Term term) const = 0;
  // Returns a blocking call, for any thread, that reads about `max_size` bytes of committed entries
  // from `first_index` to `last_index`, and at least one. It fails if they are damaged or have been
  // removed. Requires: GetBounds() includes `first_index`.
  virtual Function<Result<std::vector<LogEntry>>()> PrepareRead(LogIndex first_index,
                                                                LogIndex last_index,
                                                                size_t max_size) const = 0;
  // The bytes of the segments that may have an entry after `index`.
  virtual uint64_t GetSizeAfter(LogIndex index) const = 0;
  // Keeps the entries from `first_index` on while the log has at most `max_size` bytes. It replaces
  // the previous hold of `holder`, and is neither durable nor replicated.
  virtual void HoldEntries(LogHolder holder, LogIndex first_index, uint64_t max_size) = 0;
  // Whether `holder` has not released the entries before `end_index` on this member.
  virtual bool IsHeldBefore(LogHolder holder, LogIndex end_index) const = 0;
  // Makes every member erase the entries up to `index`, and what is obsolete in its state. Returns
  // nothing once all have, and otherwise what they wait for. Progress needs further entries.
  // Requires: GetState() == kPrimary.
  virtual std::optional<std::string> EraseThrough(LogIndex index) = 0;
  // As in ReplicatedStateMachine. Fails while this member installs a checkpoint.
  virtual void CreateCheckpoint(const Path& directory, Function<void(Result<Checkpoint>)> done) = 0;
};

}  // namespace snapshard
