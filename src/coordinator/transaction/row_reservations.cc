#include "coordinator/transaction/row_reservations.h"

#include <algorithm>

#include "common/scoped_value.h"
#include "coordinator/transaction/control_call.h"

namespace snapshard::coordinator {

void RowReservations::AddRow(ContendedRow row) {
  std::erase(rows_, row);
  if (rows_.size() == kMaxRowCount) rows_.pop_back();
  rows_.insert(rows_.begin(), std::move(row));
}

Task<Status> RowReservations::Acquire(TransactionId age) {
  Release();
  age_ = age;
  MinimumSnapshot minimum{.batch_index = cluster_.proxy.GetNextBatchIndex()};
  for (size_t index = 0; index < rows_.size();) {
    GroupClient& client = *cluster_.groups.at(rows_[index].group);
    // Added first, so that a reservation that crosses a cancellation is released too.
    if (std::ranges::count(context_.reservation_clients, &client) == 0) {
      context_.reservation_clients.push_back(&client);
    }
    const Result<SnapshotVersion> version =
        co_await ReserveRow(client, {.age = age, .key = rows_[index].key});
    if (version.IsOk()) {
      minimum.version = std::max(minimum.version, *version);
      if (++index == rows_.size()) minimum_snapshot_ = minimum;
      continue;
    }
    Release();
    const Status& status = version.GetStatus();
    if (status.HasCode(sql_state::kDeadlockDetected)) {
      AddRow(rows_[index]);  // The wait for the first row cannot be part of a cycle.
      index = 0;
    } else if (status.HasCode(sql_state::kSerializationFailure)) {
      break;  // A link has broken. The next attempt finds out what holds the rows.
    } else {
      co_return status;
    }
  }
  co_return Status();
}

void RowReservations::Release() {
  for (GroupClient* client : context_.reservation_clients) {
    client->Send(data_protocol::ReleaseRows{age_});
  }
  context_.reservation_clients.clear();
  minimum_snapshot_.reset();
  release_timer_.reset();
}

void RowReservations::ReleaseAfter(Duration delay) {
  release_timer_ = cluster_.loop.CreateTimer([this] { Release(); });
  release_timer_->Start(delay);
}

Task<Result<SnapshotVersion>> RowReservations::ReserveRow(GroupClient& client,
                                                          data_protocol::ReserveRow message) {
  ControlCall call(client, message, context_);
  const ScopedValue reserving_client(context_.reserving_client, &client);
  const auto timer = cluster_.loop.CreateTimer([&] {
    call.Complete(
        MakeError(sql_state::kLockNotAvailable, "canceling statement due to lock timeout"));
  });
  if (context_.lock_timeout.count() > 0) timer->Start(context_.lock_timeout);
  CO_RETURN_IF_ERROR(co_await call.Wait());
  co_return Decode<SnapshotVersion>(call.GetResultBytes());
}

}  // namespace snapshard::coordinator
