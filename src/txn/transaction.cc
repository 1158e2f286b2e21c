#include "txn/transaction.h"

#include <atomic>

namespace snapshard {

std::shared_ptr<const FragmentCode> FragmentCode::Create(
    std::string bytes, std::vector<ObjectId> scanned_table_ids,
    std::vector<std::shared_ptr<const FragmentCode>> dependencies) {
  static std::atomic<uint64_t> next_id = 1;
  return std::make_shared<const FragmentCode>(
      FragmentCode{.id = next_id.fetch_add(1),
                   .bytes = std::move(bytes),
                   .scanned_table_ids = std::move(scanned_table_ids),
                   .dependencies = std::move(dependencies)});
}

}  // namespace snapshard
