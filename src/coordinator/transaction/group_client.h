#pragma once

#include <boost/intrusive/list.hpp>

#include <memory>
#include <vector>

#include "common/hash_map.h"
#include "coordinator/transaction/contention_history.h"
#include "coordinator/transaction/copy_tracker.h"
#include "coordinator/transaction/send_window.h"
#include "rpc/node_environment.h"
#include "txn/data_protocol.h"
#include "txn/session_protocol.h"
#include "txn/transaction.h"

namespace snapshard::coordinator {

class GroupClient;
class TransactionAdmission;

// A request that a data primary answers. Destroying it before it has finished cancels it.
class GroupCall : public boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  GroupCall(const GroupCall&) = delete;
  GroupCall& operator=(const GroupCall&) = delete;

 protected:
  // `admission` is that of the call's transaction, and outlives the call. A call without one is
  // never subject to the group's SendWindow.
  explicit GroupCall(GroupClient& client, TransactionAdmission* admission = nullptr)
      : client_(&client), admission_(admission) {}
  ~GroupCall() { Cancel(); }

  // Has SendRequest() called now, or when its transaction is admitted and a link to the primary is
  // open.
  void Start();
  // No further callback follows either of these. Cancel() also tells the data node.
  void Finish();
  void Cancel();

  GroupClient& GetClient() const { return *client_; }
  // Requires: the call has finished.
  void SetClient(GroupClient& client) { client_ = &client; }
  data_protocol::RequestId GetRequestId() const { return request_id_; }
  bool AwaitsAdmission() const;

  // Whether the call waits for the successor of a primary that is draining.
  virtual bool AwaitsHandover() const { return false; }
  virtual void SendRequest() = 0;
  virtual void HandleResponse(data_protocol::Response& response) = 0;
  virtual void HandleSnapshotMiss() {}
  virtual void HandleStatusQuery(const data_protocol::StatusQuery& /*query*/) {}
  virtual void HandleContention(const data_protocol::RowContended& /*report*/) {}
  virtual void HandleTimestampProposal(data_protocol::OrderTimestamp /*timestamp*/) {}
  virtual void HandleFragmentFinished(data_protocol::OrderTimestamp /*timestamp*/) {}
  // The call has finished: with 40001 if the link broke after SendRequest(), and with 57P03 if the
  // group has had no reachable primary for one of GroupClient's timeouts. It may be started again.
  virtual void HandleFailure(const Status& status) = 0;

 private:
  friend class GroupClient;
  friend class TransactionAdmission;

  GroupClient* client_;
  TransactionAdmission* admission_;
  data_protocol::RequestId request_id_ = 0;  // 0 unless the request was sent and is unanswered.
  TimePoint queue_time_;
};

using GroupCallList =
    boost::intrusive::list<GroupCall, boost::intrusive::constant_time_size<false>>;

// A transaction's first call waits while the SendWindow of its group is full. Its later calls wait
// behind that one, so it holds no row meanwhile. They never wait for a window themselves.
class TransactionAdmission {
 public:
  explicit TransactionAdmission(EventLoop& loop)
      : start_time_(loop.GetTime()), admit_call_(loop, TurnPhase::kResume, [this] { Admit(); }) {}

  // The transaction is about to hold a row by other means than its calls.
  void SkipQueue() {
    if (state_ == State::kNew) state_ = State::kAdmitted;
  }

 private:
  friend class GroupCall;
  friend class GroupClient;

  enum class State : uint8_t { kNew, kWaiting, kAdmitted };

  void Admit();

  const TimePoint start_time_;
  State state_ = State::kNew;
  GroupCall* first_call_ = nullptr;  // While that is in its group's admission queue.
  GroupCallList later_calls_;
  DeferredCall admit_call_;  // After the first call has been cancelled.
};

// One event loop's link to the primary of one data group. It follows the manager's routing, and
// holds calls back while there is no link, so that a failover delays them instead of failing them.
class GroupClient final : private LinkHandler {
 public:
  // The longest wait of a call for a link.
  static constexpr std::chrono::seconds kTimeout{30};
  // Once the group has had no link for this long, a transaction's calls fail without waiting,
  // unless it was already a long one when the outage began.
  static constexpr std::chrono::seconds kOutageTimeout{10};

  // `history` always holds the loop's latest transition.
  GroupClient(NodeEnvironment& environment, GroupId group, const HistoryTransition& history,
              const SendWindowOptions& window_options,
              Function<void(const data_protocol::Probe&)> handle_probe);

  // A client connects only while its group is active. Initially it is not.
  void SetActive(bool is_active);
  bool IsActive() const { return is_active_; }
  void SetRoute(const session_protocol::Route& route);
  const session_protocol::Route& GetRoute() const { return route_; }
  bool IsOpen() const { return is_open_; }
  size_t GetQueuedSize() const { return is_open_ ? link_->GetQueuedSize() : 0; }
  // Whether the route's primary has not answered for long enough that it should hand over.
  bool IsUnreachable() const;
  // Counts the open links that have broken. The primary drops a link's unprepared transactions.
  uint64_t GetLinkEpoch() const { return link_epoch_; }
  // Whether the primary of `term` has reported its demotion, and so has neither crashed nor hung.
  bool HasSteppedDown(Term term) const { return demoted_term_ == term; }
  // When the link reopened after its last loss without a demotion. Requires: IsOpen().
  TimePoint GetLossTime() const { return *recovery_time_; }
  EventLoop& GetLoop() const { return environment_.loop; }
  ContentionHistory& GetContentionHistory() { return contention_history_; }
  CopyTracker& GetCopyTracker() { return copy_tracker_; }
  // Requires: `vote` has arrived on the current link.
  session_protocol::WritePosition GetWritePosition(const data_protocol::Response& vote) const {
    const auto [first_index, change_size] = vote.published_writes.value_or(std::pair(0, 0));
    return {route_.group, vote.logged_term, vote.write_index, first_index, change_size};
  }

  // Dropped unless the link is open.
  void Send(const data_protocol::Request& request);
  // Kept for the next link if none is open. If it is lost, the primary asks the manager.
  void SendDecision(const data_protocol::Decide& decision);
  // Sends `code` ahead of an Execute, unless the link has carried it.
  void DefineFragment(const FragmentCode& code);

 private:
  friend class GroupCall;
  friend class TransactionAdmission;

  void SubmitCall(GroupCall& call);
  void Dispatch(GroupCall& call);
  data_protocol::RequestId AllocateRequestId();
  // Admits waiting transactions while the window is not full, or all if there is no link.
  void AdmitTransactions();
  void RequestAcknowledgement();
  void HandleAcknowledgement(data_protocol::RequestId request_id);
  bool IsFailingFast(const GroupCall& call, TimePoint now) const;
  void FailOverdueCalls();
  void DispatchQueuedCalls();
  void Reconnect();
  void Connect();
  void Disconnect();
  void HandleTimer();
  void HandleOpened(const data_protocol::Opened& opened);
  void HandleMessage(std::string_view message) override;
  void HandleClose(const Status& reason) override;

  NodeEnvironment& environment_;
  const HistoryTransition& history_;
  HistoryId sent_history_id_ = 0;
  Function<void(const data_protocol::Probe&)> handle_probe_;
  session_protocol::Route route_;
  std::unique_ptr<Link> link_;
  bool is_active_ = false;
  bool is_open_ = false;
  bool is_draining_ = false;
  uint64_t link_epoch_ = 0;
  Term opened_term_ = 0;
  Term demoted_term_ = 0;
  std::optional<TimePoint> recovery_time_;
  ContentionHistory contention_history_;
  CopyTracker copy_tracker_{environment_.loop};
  TimePoint outage_start_time_;  // A new route restarts it.
  TimePoint link_loss_time_;     // Or the time of the activation, before the first link.
  TimePoint connect_time_;
  TimePoint unreachable_time_;
  std::unique_ptr<Timer> timer_;  // Runs while the link is not open, or is draining.

  HashSet<uint64_t> sent_fragment_ids_;
  size_t sent_fragment_size_ = 0;
  size_t sent_dependency_size_ = 0;

  data_protocol::RequestId next_request_id_ = 1;
  HashMap<data_protocol::RequestId, GroupCall*> sent_calls_;
  GroupCallList queued_calls_;
  SendWindow send_window_;
  GroupCallList admission_queue_;  // The first calls of transactions. Empty without a link.
  // Of the outstanding request that only asks for an acknowledgement, or 0.
  data_protocol::RequestId ping_id_ = 0;
  DeferredCall failure_call_{environment_.loop, TurnPhase::kResume, [this] { FailOverdueCalls(); }};
  std::vector<data_protocol::Decide> queued_decisions_;
};

}  // namespace snapshard::coordinator
