#include "coordinator/session/state/temporary_objects.h"

#include <algorithm>
#include <ranges>

#include "sql/catalog/temporary_objects.h"
#include "sql/ddl/temporary_tables.h"

namespace snapshard {

Result<TemporaryObjects::CatalogPointer> TemporaryObjects::AddToCatalog(CatalogPointer shared) {
  RETURN_IF_ERROR(loss_);
  if (shared == shared_catalog_) return catalog_;
  Result<CatalogPointer> catalog = sql::CarryOverTemporaryObjects(*catalog_, *shared);
  if (!catalog.IsOk()) {
    RecordLoss(catalog.GetStatus().GetError());
    return catalog;
  }
  shared_catalog_ = std::move(shared);
  return catalog_ = *std::move(catalog);
}

Task<Result<ObjectId>> TemporaryObjects::ReserveIds(uint32_t id_count) {
  constexpr uint64_t kCycleLength = kFirstProvisionalTemporaryId - kFirstLockedTemporaryId;
  const auto on_loss = [this] {
    RecordLoss(MakeError(sql_state::kConnectionFailure,
                         "its temporary tables were dropped when the coordinator's manager session "
                         "expired"));
  };
  while (true) {
    CO_ASSIGN_OR_RETURN(const uint64_t counter,
                        co_await service_.AdvanceCounter(kTemporaryIdCounter, id_count));
    const auto first_id = static_cast<ObjectId>(kFirstLockedTemporaryId + counter % kCycleLength);
    if (first_id + id_count > kFirstProvisionalTemporaryId) continue;
    CO_ASSIGN_OR_RETURN(auto lock,
                        co_await service_.TryLockTemporaryIds(first_id, id_count, on_loss));
    if (lock == nullptr) continue;
    locked_ids_.push_back({first_id, id_count, std::move(lock)});
    may_have_unused_ids_ = true;
    co_return first_id;
  }
}

void TemporaryObjects::RecordCommit(CatalogPointer catalog, const Status& outcome) {
  if (IsEmpty() && !catalog->HasTemporaryObjects()) return;
  if (outcome.HasCode(sql_state::kTransactionResolutionUnknown)) {
    RecordLoss(MakeError(sql_state::kTransactionResolutionUnknown,
                         "it has temporary tables, and the outcome of its DDL is unknown"));
  }
  if (!outcome.IsOk()) return;
  // The first one is the schema.
  catalog_ = catalog->ListTemporaryIds().size() > 1 ? std::move(catalog) : nullptr;
  shared_catalog_.reset();
  may_have_unused_ids_ = true;
}

void TemporaryObjects::ReleaseIds() {
  may_have_unused_ids_ = false;
  std::erase_if(locked_ids_, [&](const LockedIds& ids) {
    return IsEmpty() ||
           std::ranges::none_of(std::views::iota(ids.first_id, ids.first_id + ids.id_count),
                                [&](ObjectId id) { return sql::IsTemporaryIdUsed(*catalog_, id); });
  });
}

void TemporaryObjects::RecordLoss(const Error& error) {
  if (!loss_.IsOk()) return;
  loss_ = MakeError(error.code, "terminating connection because {}", error.message);
  terminate_(loss_.GetError());
}

}  // namespace snapshard
