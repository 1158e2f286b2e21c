#include "txn/transaction.h"

#include <atomic>

namespace snapshard {

std::shared_ptr<const FragmentCode> FragmentCode::Create(std::string bytes,
                                                         std::vector<UnlockedScan> unlocked_scans) {
  static std::atomic<uint64_t> next_id = 1;
  return std::make_shared<const FragmentCode>(
      FragmentCode{.id = next_id.fetch_add(1),
                   .bytes = std::move(bytes),
                   .unlocked_scans = std::move(unlocked_scans)});
}

}  // namespace snapshard
