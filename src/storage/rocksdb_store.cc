#include "storage/rocksdb_store.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/checkpoint.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <future>
#include <optional>
#include <thread>
#include <vector>

#include "common/logging.h"
#include "storage/page_cache_reads.h"

namespace snapshard {
namespace {

// The subdirectories of a store. Renaming a checkpoint to kIncomingName commits its installation.
constexpr std::string_view kCurrentName = "current";
constexpr std::string_view kIncomingName = "incoming";
constexpr std::string_view kStagingName = "staging";  // Table files before their ingestion.
// The last damaged store. It is kept in case no peer has an intact copy.
constexpr std::string_view kDamagedName = "damaged";
// A file in kCurrentName that records the discovery of damage for the next start.
constexpr std::string_view kDamageMarkerName = "DAMAGED";

constexpr uint64_t kMinReclaimedSize = uint64_t{1} << 20;
constexpr size_t kWriteBufferSize = size_t{32} << 20;
constexpr int kBloomBitsPerKey = 10;
// A non-blocking scan gives up after this many deletion markers and overwritten values in a row.
constexpr uint64_t kMaxNonBlockingSkipCount = 2000;

using Families = std::vector<rocksdb::ColumnFamilyHandle*>;

rocksdb::ColumnFamilyHandle* GetFamily(const Families& families, Keyspace keyspace) {
  return families[static_cast<size_t>(keyspace)];
}

// RocksDB's own log file is not rotated with the node's, and Debian's build aborts when it writes
// to that file again after the disk was full. Its warnings are left out: it issues them for each
// ingestion and checkpoint.
class ErrorLogger final : public rocksdb::Logger {
 public:
  ErrorLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  void LogHeader(const char*, va_list) override {}
  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    LogError("RocksDB: {}", text.data());
  }
};

rocksdb::DBOptions BuildDatabaseOptions() {
  rocksdb::DBOptions options;
  options.env = GetPageCacheAwareEnvironment();
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  // Without a write-ahead log, only this keeps the keyspaces consistent with each other.
  options.atomic_flush = true;
  options.avoid_flush_during_shutdown = true;
  // Keeps file deletion off the thread that happens to destroy the last iterator.
  options.avoid_unnecessary_blocking_io = true;
  options.allow_concurrent_memtable_write = false;
  options.max_background_jobs = 2;
  options.max_file_opening_threads = 1;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.info_log = std::make_shared<ErrorLogger>();
  // Spreads the write-out of a table file, which would otherwise delay the log's flushes.
  options.bytes_per_sync = size_t{1} << 20;
  options.manifest_preallocation_size = size_t{64} << 10;
  return options;
}

rocksdb::ColumnFamilyOptions BuildFamilyOptions(const RocksDbOptions& store_options) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(store_options.cache_size, /*num_shard_bits=*/4);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(kBloomBitsPerKey));
  table.checksum = rocksdb::kXXH3;
  table.prepopulate_block_cache =
      rocksdb::BlockBasedTableOptions::PrepopulateBlockCache::kFlushOnly;

  rocksdb::ColumnFamilyOptions options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.write_buffer_size = kWriteBufferSize;
  options.max_write_buffer_number = 4;
  options.level_compaction_dynamic_level_bytes = true;
  options.compression = rocksdb::kNoCompression;
  options.bottommost_compression = rocksdb::kLZ4Compression;
  return options;
}

rocksdb::ReadOptions BuildReadOptions(ReadMode mode) {
  rocksdb::ReadOptions options;
  if (mode == ReadMode::kNonBlocking)
    options.max_skippable_internal_keys = kMaxNonBlockingSkipCount;
  options.fill_cache = mode != ReadMode::kSequential;
  return options;
}

class RocksDbBatch final : public WriteBatch {
 public:
  explicit RocksDbBatch(const Families& families) : families_(families) {}

  void Put(Keyspace keyspace, std::string_view key, std::string_view value) override {
    CHECK(batch_.Put(GetFamily(families_, keyspace), key, value).ok());
  }
  void Delete(Keyspace keyspace, std::string_view key) override {
    CHECK(batch_.Delete(GetFamily(families_, keyspace), key).ok());
  }
  void DeleteRange(Keyspace keyspace, std::string_view begin, std::string_view end) override {
    CHECK(batch_.DeleteRange(GetFamily(families_, keyspace), begin, end).ok());
    deleted_ranges_.push_back({keyspace, {std::string(begin), std::string(end)}});
  }

  rocksdb::WriteBatch& GetBatch() { return batch_; }
  const auto& GetDeletedRanges() const { return deleted_ranges_; }

 private:
  const Families& families_;
  rocksdb::WriteBatch batch_;
  std::vector<std::pair<Keyspace, KeyRange>> deleted_ranges_;
};

// Writes one table file per keyspace, which bypasses the memtable and its flush.
class TableFileBatch final : public WriteBatch {
 public:
  TableFileBatch(rocksdb::DB& database, const Families& families, Path directory)
      : database_(database), families_(families), directory_(std::move(directory)) {}

  void Put(Keyspace keyspace, std::string_view key, std::string_view value) override {
    if (OpenWriter(keyspace)) status_ = GetWriter(keyspace)->Put(key, value);
  }
  void Delete(Keyspace keyspace, std::string_view key) override {
    if (OpenWriter(keyspace)) status_ = GetWriter(keyspace)->Delete(key);
  }
  void DeleteRange(Keyspace, std::string_view, std::string_view) override {
    Panic("a sorted batch cannot delete a range");
  }

  // Adds the files to the database, atomically and durably.
  rocksdb::Status Ingest() {
    std::vector<rocksdb::IngestExternalFileArg> arguments;
    for (size_t index = 0; index < kKeyspaceCount && status_.ok(); ++index) {
      if (!writers_[index]) continue;
      status_ = writers_[index]->Finish();
      rocksdb::IngestExternalFileArg& argument = arguments.emplace_back();
      argument.column_family = families_[index];
      argument.external_files = {GetPath(index)};
      argument.options.move_files = true;
      argument.options.write_global_seqno = false;
    }
    return status_.ok() && !arguments.empty() ? database_.IngestExternalFiles(arguments) : status_;
  }

 private:
  std::optional<rocksdb::SstFileWriter>& GetWriter(Keyspace keyspace) {
    return writers_[static_cast<size_t>(keyspace)];
  }
  std::string GetPath(size_t index) const { return directory_ / std::to_string(index); }

  bool OpenWriter(Keyspace keyspace) {
    if (!status_.ok() || GetWriter(keyspace)) return status_.ok();
    rocksdb::ColumnFamilyHandle* family = GetFamily(families_, keyspace);
    rocksdb::Options options = database_.GetOptions(family);
    options.bottommost_compression = options.compression;
    GetWriter(keyspace).emplace(rocksdb::EnvOptions(options), options, family,
                                /*invalidate_page_cache=*/false);
    status_ = GetWriter(keyspace)->Open(GetPath(static_cast<size_t>(keyspace)));
    return status_.ok();
  }

  rocksdb::DB& database_;
  const Families& families_;
  const Path directory_;
  std::array<std::optional<rocksdb::SstFileWriter>, kKeyspaceCount> writers_;
  rocksdb::Status status_;
};

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(FileSystem& file_system, Path directory, RocksDbOptions options)
      : file_system_(file_system), directory_(std::move(directory)), options_(options) {}
  ~RocksDbStore() override { Close(); }

  Status Open() {
    RETURN_IF_ERROR(file_system_.CreateDirectories(directory_));
    RETURN_IF_ERROR(FinishInstallation());
    if (!IsMarkedDamaged()) {
      const Status status = OpenDatabase();
      if (!status.HasCode(sql_state::kDataCorrupted)) return status;
      LogError("{}", status.GetError().message);
    }
    LogWarning("moving the damaged store to {}; restoring it from the peers",
               (directory_ / kDamagedName).string());
    RETURN_IF_ERROR(file_system_.Remove(directory_ / kDamagedName));
    RETURN_IF_ERROR(file_system_.Rename(directory_ / kCurrentName, directory_ / kDamagedName));
    return OpenDatabase();
  }

  Result<bool> Read(Keyspace keyspace, std::string_view key, ReadMode mode,
                    std::string& value) override {
    const PageCacheOnlyScope scope(mode == ReadMode::kNonBlocking);
    const rocksdb::Status status =
        database_->Get(BuildReadOptions(mode), GetFamily(families_, keyspace), key, &value);
    if (status.IsNotFound()) return false;
    RETURN_IF_ERROR(ConvertStatus(status));
    return true;
  }

  Status Scan(Keyspace keyspace, const KeyRange& range, ReadMode mode,
              ScanVisitor visitor) override {
    if (range.begin >= range.end) return {};
    const PageCacheOnlyScope scope(mode == ReadMode::kNonBlocking);
    const rocksdb::Slice begin = range.begin;
    const rocksdb::Slice end = range.end;
    rocksdb::ReadOptions options = BuildReadOptions(mode);
    options.iterate_lower_bound = &begin;
    options.iterate_upper_bound = &end;
    const std::unique_ptr<rocksdb::Iterator> iterator(
        database_->NewIterator(options, GetFamily(families_, keyspace)));
    range.is_reverse ? iterator->SeekToLast() : iterator->Seek(begin);
    while (iterator->Valid() &&
           visitor(iterator->key().ToStringView(), iterator->value().ToStringView())) {
      range.is_reverse ? iterator->Prev() : iterator->Next();
    }
    return ConvertStatus(iterator->status());
  }

  uint64_t EstimateKeyCount(Keyspace keyspace) override {
    uint64_t key_count = 0;
    database_->GetIntProperty(GetFamily(families_, keyspace),
                              rocksdb::DB::Properties::kEstimateNumKeys, &key_count);
    return key_count;
  }

  std::unique_ptr<WriteBatch> CreateBatch() override {
    return std::make_unique<RocksDbBatch>(families_);
  }

  Status Write(WriteBatch& batch) override {
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    auto& changes = static_cast<RocksDbBatch&>(batch);
    RETURN_IF_ERROR(ConvertStatus(database_->Write(options, &changes.GetBatch())));
    for (const auto& [keyspace, range] : changes.GetDeletedRanges()) {
      StartReclamation(keyspace, range);
    }
    return {};
  }

  Status WriteSorted(absl::FunctionRef<void(WriteBatch&)> fill) override {
    // Ingestion is durable at once, so the earlier batches must be too.
    RETURN_IF_ERROR(Flush());
    // Unlike ingestion, a write waits while compaction is too far behind.
    RETURN_IF_ERROR(Write(*CreateBatch()));
    // A file left by a crash can be a hard link to a live table, so it must not be overwritten.
    const Path directory = directory_ / kStagingName;
    RETURN_IF_ERROR(file_system_.Remove(directory));
    RETURN_IF_ERROR(file_system_.CreateDirectories(directory));
    TableFileBatch batch(*database_, families_, directory);
    fill(batch);
    return ConvertStatus(batch.Ingest());
  }

  Status Flush() override {
    rocksdb::FlushOptions options;
    options.allow_write_stall = true;
    return ConvertStatus(database_->Flush(options, families_));
  }

  Status CreateCheckpoint(const Path& directory) override {
    rocksdb::Checkpoint* pointer = nullptr;
    RETURN_IF_ERROR(ConvertStatus(rocksdb::Checkpoint::Create(database_.get(), &pointer)));
    const std::unique_ptr<rocksdb::Checkpoint> checkpoint(pointer);
    RETURN_IF_ERROR(ConvertStatus(database_->VerifyChecksum()));
    return ConvertStatus(checkpoint->CreateCheckpoint(directory));
  }

  Status InstallCheckpoint(const Path& directory) override {
    ASSIGN_OR_RETURN(const auto names, file_system_.ListDirectory(directory));
    for (const std::string& name : names) {
      ASSIGN_OR_RETURN(auto file, file_system_.OpenFile(directory / name, OpenMode::kExisting));
      RETURN_IF_ERROR(file->Sync());
    }
    RETURN_IF_ERROR(file_system_.SyncDirectory(directory));
    Close();
    RETURN_IF_ERROR(file_system_.Rename(directory, directory_ / kIncomingName));
    RETURN_IF_ERROR(FinishInstallation());
    return OpenDatabase();
  }

 private:
  Status OpenDatabase() {
    RETURN_IF_ERROR(file_system_.CreateDirectories(directory_ / kCurrentName));
    const rocksdb::ColumnFamilyOptions family_options = BuildFamilyOptions(options_);
    const std::vector<rocksdb::ColumnFamilyDescriptor> descriptors = {
        {rocksdb::kDefaultColumnFamilyName, family_options},
        {"rows", family_options},
        {"history", family_options}};
    rocksdb::DB* database = nullptr;
    RETURN_IF_ERROR(ConvertStatus(rocksdb::DB::Open(
        BuildDatabaseOptions(), directory_ / kCurrentName, descriptors, &families_, &database)));
    database_.reset(database);
    RETURN_IF_ERROR(file_system_.SyncDirectory(directory_));
    return file_system_.SyncDirectory(directory_.parent_path());
  }

  // RocksDB frees the space of a deleted range only when a compaction happens to reach it.
  // Until then it also counts the range's keys, so the history is compacted whatever its size.
  void StartReclamation(Keyspace keyspace, const KeyRange& range) {
    rocksdb::ColumnFamilyHandle* family = GetFamily(families_, keyspace);
    const rocksdb::Range bounds(range.begin, range.end);
    const rocksdb::SizeApproximationOptions approximation{.include_memtables = true};
    uint64_t size = 0;
    if (!database_->GetApproximateSizes(approximation, family, &bounds, 1, &size).ok() ||
        size < (keyspace == Keyspace::kHistory ? 1 : kMinReclaimedSize)) {
      return;
    }
    std::packaged_task<void()> task(
        [this, family, range, previous = std::move(reclamation_)]() mutable {
          if (previous.valid()) previous.get();
          rocksdb::CompactRangeOptions options;
          options.exclusive_manual_compaction = false;
          options.canceled = &is_closing_;
          const rocksdb::Slice begin = range.begin;
          const rocksdb::Slice end = range.end;
          // After a failure that matters, the next write fails too.
          database_->CompactRange(options, family, &begin, &end).PermitUncheckedError();
        });
    reclamation_ = task.get_future();
    // A joinable thread would keep its stack until the next reclamation, which may never come.
    std::thread(std::move(task)).detach();
  }

  Status ConvertStatus(const rocksdb::Status& status) {
    if (status.ok()) return {};
    if (status.IsIncomplete() || status.IsBusy()) return GetWouldBlockStatus();
    if (!status.IsCorruption()) {
      return MakeError(status.IsNoSpace() ? sql_state::kDiskFull : sql_state::kIoError,
                       "RocksDB: {}", status.ToString());
    }
    // If this fails, the next start finds the damage when it next reads the block.
    std::ignore = file_system_.OpenFile(GetDamageMarkerPath(), OpenMode::kCreate);
    return MakeError(sql_state::kDataCorrupted, "RocksDB: {}", status.ToString());
  }

  Path GetDamageMarkerPath() const { return directory_ / kCurrentName / kDamageMarkerName; }
  bool IsMarkedDamaged() {
    return file_system_.OpenFile(GetDamageMarkerPath(), OpenMode::kExisting).IsOk();
  }

  Status FinishInstallation() {
    ASSIGN_OR_RETURN(const auto names, file_system_.ListDirectory(directory_));
    if (std::ranges::find(names, kIncomingName) == names.end()) return {};
    RETURN_IF_ERROR(file_system_.SyncDirectory(directory_));
    RETURN_IF_ERROR(file_system_.Remove(directory_ / kCurrentName));
    return file_system_.Rename(directory_ / kIncomingName, directory_ / kCurrentName);
  }

  void Close() {
    is_closing_ = true;
    if (reclamation_.valid()) reclamation_.get();
    is_closing_ = false;
    for (rocksdb::ColumnFamilyHandle* family : families_) {
      CHECK(database_->DestroyColumnFamilyHandle(family).ok());
    }
    families_.clear();
    database_.reset();
  }

  FileSystem& file_system_;
  const Path directory_;
  const RocksDbOptions options_;
  std::unique_ptr<rocksdb::DB> database_;
  Families families_;  // Indexed by Keyspace.
  std::atomic<bool> is_closing_ = false;
  std::future<void> reclamation_;  // The last of a chain.
};

}  // namespace

KeyValueStoreFactory CreateRocksDbFactory(FileSystem& file_system, RocksDbOptions options) {
  return [&file_system, options](const Path& directory) -> Result<std::unique_ptr<KeyValueStore>> {
    auto store = std::make_unique<RocksDbStore>(file_system, directory, options);
    RETURN_IF_ERROR(store->Open());
    return store;
  };
}

}  // namespace snapshard
