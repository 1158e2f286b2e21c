#include "simulation/memory_store/memory_store.h"

#include <xxhash.h>

#include <array>
#include <map>
#include <mutex>
#include <vector>

#include "common/codec.h"
#include "files/whole_file.h"
#include "simulation/environment/latent_damage.h"

namespace snapshard {
namespace {

constexpr std::string_view kFileName = "contents";

using Table = std::map<std::string, std::string, std::less<>>;
using Tables = std::array<Table, kKeyspaceCount>;

struct StoreFile {
  uint64_t checksum = 0;
  std::string_view tables;
  SNAPSHARD_FIELDS(checksum, tables)
};

Table& GetTable(Tables& tables, Keyspace keyspace) { return tables[static_cast<size_t>(keyspace)]; }

Status SaveTables(FileSystem& file_system, const Path& directory, const Tables& tables) {
  const std::string bytes = Encode(tables);
  RETURN_IF_ERROR(file_system.CreateDirectories(directory));
  const StoreFile contents{XXH3_64bits(bytes.data(), bytes.size()), bytes};
  RETURN_IF_ERROR(ReplaceFile(file_system, directory / kFileName, Encode(contents)));
  return file_system.SyncDirectory(directory.parent_path());
}

Result<Tables> LoadTables(FileSystem& file_system, const Path& directory) {
  ASSIGN_OR_RETURN(const std::string bytes, ReadWholeFile(file_system, directory / kFileName));
  ASSIGN_OR_RETURN(const StoreFile contents, Decode<StoreFile>(bytes));
  if (contents.checksum != XXH3_64bits(contents.tables.data(), contents.tables.size())) {
    return MakeError(sql_state::kDataCorrupted, "checksum mismatch in {}", directory.string());
  }
  return Decode<Tables>(contents.tables);
}

class MemoryBatch final : public WriteBatch {
 public:
  void Put(Keyspace keyspace, std::string_view key, std::string_view value) override {
    changes_.emplace_back([=, key = std::string(key), value = std::string(value)](Tables& tables) {
      GetTable(tables, keyspace)[key] = value;
    });
  }

  void Delete(Keyspace keyspace, std::string_view key) override {
    DeleteRange(keyspace, key, std::string(key) + '\0');
  }

  void DeleteRange(Keyspace keyspace, std::string_view begin, std::string_view end) override {
    changes_.emplace_back([=, begin = std::string(begin), end = std::string(end)](Tables& tables) {
      Table& table = GetTable(tables, keyspace);
      table.erase(table.lower_bound(begin), table.lower_bound(end));
    });
  }

  void ApplyTo(Tables& tables) {
    for (auto& change : changes_) change(tables);
  }

 private:
  std::vector<Function<void(Tables&)>> changes_;
};

class MemoryStore final : public KeyValueStore {
 public:
  MemoryStore(FileSystem& file_system, Path directory, Tables tables, uint64_t cache_miss_period)
      : file_system_(file_system),
        cache_miss_period_(cache_miss_period),
        directory_(std::move(directory)),
        tables_(std::move(tables)) {}

  Result<bool> Read(Keyspace keyspace, std::string_view key, ReadMode mode,
                    std::string& value) override {
    const std::lock_guard lock(mutex_);
    RETURN_IF_ERROR(SimulateCacheMiss(mode));
    const Table& table = GetTable(tables_, keyspace);
    ++read_entry_count_;
    const auto entry = table.find(key);
    if (entry == table.end()) return false;
    value = entry->second;
    return true;
  }

  Status Scan(Keyspace keyspace, const KeyRange& range, ReadMode mode,
              ScanVisitor visitor) override {
    if (range.begin >= range.end) return {};
    const std::lock_guard lock(mutex_);
    RETURN_IF_ERROR(SimulateCacheMiss(mode));
    const Table& table = GetTable(tables_, keyspace);
    auto first = table.lower_bound(range.begin);
    auto last = table.lower_bound(range.end);
    while (first != last) {
      const auto entry = range.is_reverse ? --last : first++;
      ++read_entry_count_;
      if (!visitor(entry->first, entry->second)) break;
    }
    return {};
  }

  uint64_t EstimateKeyCount(Keyspace keyspace) override {
    const std::lock_guard lock(mutex_);
    return GetTable(tables_, keyspace).size();
  }

  std::unique_ptr<WriteBatch> CreateBatch() override { return std::make_unique<MemoryBatch>(); }

  Status Write(WriteBatch& batch) override {
    const std::lock_guard lock(mutex_);
    static_cast<MemoryBatch&>(batch).ApplyTo(tables_);
    return {};
  }

  Status Flush() override {
    const std::lock_guard lock(mutex_);
    return SaveTables(file_system_, directory_, tables_);
  }

  Status ScrubFiles(uint64_t /*max_bytes_per_second*/) override {
    return simulation::CheckLatentDamage(file_system_);
  }

  // Flush() has replaced the only file.
  void StartErasure(Function<void(Status)> done) override { done({}); }

  Status CreateUnverifiedCheckpoint(const Path& directory) override {
    const std::lock_guard lock(mutex_);
    RETURN_IF_ERROR(SaveTables(file_system_, directory_, tables_));
    return SaveTables(file_system_, directory, tables_);
  }

  Status InstallCheckpoint(const Path& directory) override {
    ASSIGN_OR_RETURN(tables_, LoadTables(file_system_, directory));
    RETURN_IF_ERROR(Flush());
    RETURN_IF_ERROR(simulation::RemoveLatentDamage(file_system_));
    return file_system_.Remove(directory);
  }

  uint64_t GetReadEntryCount() const { return read_entry_count_; }

 private:
  Status SimulateCacheMiss(ReadMode mode) {
    if (mode == ReadMode::kNonBlocking && ++non_blocking_read_count_ % cache_miss_period_ == 0) {
      return GetWouldBlockStatus();
    }
    return {};
  }

  FileSystem& file_system_;
  const uint64_t cache_miss_period_;
  const Path directory_;
  std::mutex mutex_;
  Tables tables_;
  uint64_t non_blocking_read_count_ = 0;
  uint64_t read_entry_count_ = 0;
};

}  // namespace

uint64_t GetReadEntryCount(const KeyValueStore& store) {
  return static_cast<const MemoryStore&>(store).GetReadEntryCount();
}

KeyValueStoreFactory CreateMemoryStoreFactory(FileSystem& file_system, uint64_t cache_miss_period) {
  return [&file_system,
          cache_miss_period](const Path& directory) -> Result<std::unique_ptr<KeyValueStore>> {
    Result<Tables> tables = LoadTables(file_system, directory);
    if (tables.IsOk()) {
      // A crash in Flush() can leave its rename volatile. RocksDB's open is durable too.
      RETURN_IF_ERROR(file_system.SyncDirectory(directory));
      RETURN_IF_ERROR(file_system.SyncDirectory(directory.parent_path()));
    }
    if (tables.GetStatus().HasCode(sql_state::kUndefinedFile) ||
        tables.GetStatus().HasCode(sql_state::kDataCorrupted)) {
      tables = Tables();
    }
    RETURN_IF_ERROR(tables.GetStatus());
    return std::make_unique<MemoryStore>(file_system, directory, *std::move(tables),
                                         cache_miss_period);
  };
}

}  // namespace snapshard
