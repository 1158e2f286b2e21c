#include "datanode/inherited_spills.h"

namespace snapshard::datanode {

void InheritedSpills::IndexNextSpill() {
  VisitRecords<RowWrite>(*spills_[indexed_count_++].rows,
                         [&](const RowWrite& write) { keys_.insert(keys_.end(), write.key); });
}

void InheritedSpills::HandleSpillStored() {
  if (++stored_count_ < spills_.size()) return;
  keys_.clear();
  spills_.clear();
  stored_.NotifyAll();
}

bool InheritedSpills::HasKeyIn(const KeyRange& range) const {
  const auto key = keys_.lower_bound(range.begin);
  return key != keys_.end() && *key < range.end;
}

Task<> InheritedSpills::WaitUntilStored() {
  while (!IsEmpty()) co_await stored_.Wait();
}

}  // namespace snapshard::datanode
