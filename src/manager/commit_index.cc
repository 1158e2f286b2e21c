#include "manager/commit_index.h"

#include <algorithm>

namespace snapshard::manager {
namespace {

constexpr size_t kMinBlockSize = 4096;

std::string EncodeKey(Lsn end_lsn) { return fmt::format("commits-{:016x}", end_lsn); }

}  // namespace

void CommitIndex::Update::AddTo(WriteBatch& batch) const {
  if (removed_lsn)
    batch.DeleteRange(Keyspace::kMetadata, EncodeKey(0), EncodeKey(*removed_lsn + 1));
  for (const auto& block : added_blocks)
    batch.Put(Keyspace::kMetadata, EncodeKey(block->end_lsn), block->entries);
}

Result<std::string> CommitIndex::ReadStoredEntries(KeyValueStore& store, Lsn lsn, size_t max_size) {
  std::string entries;
  RETURN_IF_ERROR(store.Scan(Keyspace::kMetadata, {EncodeKey(lsn + 1), EncodeKey(UINT64_MAX)},
                             ReadMode::kSequential,
                             [&](std::string_view /*key*/, std::string_view block) {
                               return entries.append(block).size() < max_size;
                             }));
  return entries;
}

std::optional<std::string> CommitIndex::ReadRecentEntries(Lsn lsn, size_t max_size) const {
  if (blocks_.empty() || lsn < blocks_.front()->start_lsn) return std::nullopt;
  std::string entries;
  for (auto block = FindBlockAfter(lsn); block != blocks_.end(); ++block) {
    if (entries.append((*block)->entries).size() >= max_size) break;
  }
  return entries;
}

void CommitIndex::AppendEntries(Block block) {
  if (blocks_.empty() || blocks_.back()->end_lsn <= taken_lsn_ ||
      blocks_.back()->entries.size() >= kMinBlockSize)
    return blocks_.push_back(std::make_shared<Block>(std::move(block)));
  blocks_.back()->end_lsn = block.end_lsn;
  blocks_.back()->entries += block.entries;
}

void CommitIndex::DiscardThrough(Lsn lsn) { blocks_.erase(blocks_.begin(), FindBlockAfter(lsn)); }

CommitIndex::Update CommitIndex::TakeUpdate(Lsn retained_lsn) {
  DiscardThrough(retained_lsn);
  Update update{.added_blocks = Blocks(FindBlockAfter(taken_lsn_), blocks_.cend())};
  if (!blocks_.empty()) taken_lsn_ = blocks_.back()->end_lsn;
  if (retained_lsn > std::max(removed_lsn_, kFirstLsn))
    update.removed_lsn = removed_lsn_ = retained_lsn;
  return update;
}

CommitIndex::Blocks::const_iterator CommitIndex::FindBlockAfter(Lsn lsn) const {
  return std::ranges::upper_bound(blocks_, lsn, {}, &Block::end_lsn);
}

}  // namespace snapshard::manager
