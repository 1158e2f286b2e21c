#include "storage/rocksdb_store.h"

#include <rocksdb/db.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/utilities/checkpoint.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "common/logging.h"
#include "common/metrics.h"
#include "storage/deleted_run.h"
#include "storage/io_progress.h"
#include "storage/rocksdb_environment.h"
#include "storage/rocksdb_erasure.h"
#include "storage/rocksdb_manifest.h"
#include "storage/rocksdb_metrics.h"
#include "storage/rocksdb_scrub.h"
#include "storage/rocksdb_settings.h"
#include "storage/shared_database.h"
#include "storage/space_reclaimer.h"

namespace snapshard {
namespace {

// The subdirectories of a store. Renaming a checkpoint to kIncomingName commits its installation.
constexpr std::string_view kCurrentName = "current";
constexpr std::string_view kIncomingName = "incoming";
constexpr std::string_view kStagingName = "staging";  // Table files before their ingestion.
// The last damaged store. It is kept in case no peer has an intact copy.
constexpr std::string_view kDamagedName = "damaged";
// The files of a store as they were before RocksDB opened a MANIFEST that has no size file.
constexpr std::string_view kUnverifiedName = "unverified";
// One of these two during its creation or removal, which a rename makes atomic.
constexpr std::string_view kPartialName = "partial";
// Files in kCurrentName that record a discovery for the next start.
constexpr std::string_view kDamageMarkerName = "DAMAGED";
constexpr std::string_view kReadFailureMarkerName = "READ_FAILED";

constexpr uint64_t kMinReclaimedSize = uint64_t{1} << 20;

using Families = std::vector<rocksdb::ColumnFamilyHandle*>;

rocksdb::ColumnFamilyHandle* GetFamily(const Families& families, Keyspace keyspace) {
  return families[static_cast<size_t>(keyspace)];
}

Status LinkOrCopyFile(FileSystem& file_system, const Path& source, const Path& target) {
  std::error_code error;
  std::filesystem::create_hard_link(source, target, error);
  if (!error) return {};
  std::filesystem::copy_file(source, target, error);
  if (error) {
    return MakeError(
        error == std::errc::no_space_on_device ? sql_state::kDiskFull : sql_state::kIoError,
        "cannot copy {} to {}: {}", source.string(), target.string(), error.message());
  }
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(target, OpenMode::kExisting));
  return file->Sync();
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
  RocksDbStore(FileSystem& file_system, Path database_directory, RocksDbOptions options)
      : file_system_(file_system),
        database_directory_(std::move(database_directory)),
        options_(std::move(options)) {}
  ~RocksDbStore() override { Close(); }

  Status Open() {
    sampler_.emplace([this] { shared_database_.VisitDatabase(SampleStoreGauges); });
    RETURN_IF_ERROR(file_system_.CreateDirectories(directory_));
    RETURN_IF_ERROR(FinishInstallation());
    RETURN_IF_ERROR(RestoreUnreplacedStore());
    if (!HasMarker(kDamageMarkerName)) {
      RETURN_IF_ERROR(RetainUnverifiedStore());
      const Status status = HasMarker(kReadFailureMarkerName) ? OpenAndVerify() : OpenDatabase();
      if (!status.HasCode(sql_state::kDataCorrupted)) return status;
      LogError("{}", status.GetError().message);
    }
    LogWarning("moving the damaged store to {}; restoring it from the peers",
               (directory_ / kDamagedName).string());
    RETURN_IF_ERROR(file_system_.Remove(directory_ / kDamagedName));
    RETURN_IF_ERROR(file_system_.Rename(database_directory_, directory_ / kDamagedName));
    return OpenDatabase();
  }

  Result<bool> Read(Keyspace keyspace, std::string_view key, ReadMode mode,
                    std::string& value) override {
    const PageCacheOnlyScope scope(mode == ReadMode::kNonBlocking);
    const uint64_t failure_count = read_failure_count_;
    const rocksdb::Status status = CheckReadFailures(
        database_->Get(BuildReadOptions(mode), GetFamily(families_, keyspace), key, &value),
        failure_count);
    if (status.IsNotFound()) return false;
    RETURN_IF_ERROR(ConvertStatus(status));
    return true;
  }

  Status Scan(Keyspace keyspace, const KeyRange& range, ReadMode mode,
              ScanVisitor visitor) override {
    if (range.begin >= range.end) return {};
    const PageCacheOnlyScope scope(mode == ReadMode::kNonBlocking);
    const ReadaheadScope readahead_scope(mode == ReadMode::kSequential && !range.is_reverse);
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
    // Only max_skippable_internal_keys causes this status.
    if (iterator->status().IsIncomplete()) return GetDeletedRunStatus();
    return ConvertStatus(iterator->status());
  }

  uint64_t EstimateKeyCount(Keyspace keyspace) override {
    uint64_t key_count = 0;
    database_->GetIntProperty(GetFamily(families_, keyspace),
                              rocksdb::DB::Properties::kEstimateNumKeys, &key_count);
    return key_count;
  }

  uint64_t GetBackgroundIoCount() const override { return background_io_count_; }

  uint64_t GetFileSize() override {
    uint64_t size = 0;
    shared_database_.VisitDatabase([&](rocksdb::DB& database) {
      database.GetAggregatedIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &size);
    });
    return size;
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

  Status ScrubFiles(uint64_t max_bytes_per_second) override {
    return ScrubDatabase(file_system_, database_directory_, shared_database_, max_bytes_per_second);
  }

  void StartErasure(Function<void(Status)> done) override {
    if (const Status status = RemoveOtherDirectories(); !status.IsOk()) return done(status);
    reclaimer_->SetJob([this, done = std::move(done)](std::atomic<bool>& is_canceled) mutable {
      done(EraseObsoleteEntries(*database_, families_, file_system_, is_canceled));
    });
  }

  Status CreateUnverifiedCheckpoint(const Path& directory) override {
    rocksdb::Checkpoint* pointer = nullptr;
    RETURN_IF_ERROR(ConvertStatus(rocksdb::Checkpoint::Create(database_.get(), &pointer)));
    const std::unique_ptr<rocksdb::Checkpoint> checkpoint(pointer);
    RETURN_IF_ERROR(ConvertStatus(checkpoint->CreateCheckpoint(directory)));
    const Status status = RecoverManifest(file_system_, directory);
    if (status.HasCode(sql_state::kDataCorrupted)) CreateMarker(kDamageMarkerName);
    return status;
  }

  Status InstallCheckpoint(const Path& directory) override {
    RETURN_IF_ERROR(RocksDbStore(file_system_, directory, options_).OpenAndVerify());
    return ReplaceDatabase(directory);
  }

  // Opening verifies the MANIFEST, and that it names these table files.
  Status InstallVerifiedCheckpoint(const Path& directory) override {
    RETURN_IF_ERROR(RocksDbStore(file_system_, directory, options_).OpenDatabase());
    return ReplaceDatabase(directory);
  }

  Status VerifyCheckpointFile(FileSystem& file_system, const std::string& name,
                              const Path& path) const override {
    return VerifyStoredCheckpointFile(file_system, name, path);
  }

 private:
  Status ReplaceDatabase(const Path& directory) {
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

  // Fails while there is one that only RemoveRetainedStores() may remove.
  Status RemoveOtherDirectories() {
    ASSIGN_OR_RETURN(const auto names, file_system_.ListDirectory(directory_));
    for (const std::string& name : names) {
      if (name != kDamagedName && name != kUnverifiedName && name != kPartialName) continue;
      return MakeError(sql_state::kObjectInUse, "{} still exists", (directory_ / name).string());
    }
    return file_system_.Remove(directory_ / kStagingName);
  }

  // Moves the damaged store back if its replacement is still empty, because the failure may have
  // been transient, or no peer may have a better copy. Its intact blocks are then readable again.
  Status RestoreUnreplacedStore() {
    ASSIGN_OR_RETURN(const bool is_replaced, HasTableFiles(file_system_, database_directory_));
    if (is_replaced) return {};
    ASSIGN_OR_RETURN(const bool has_data, HasTableFiles(file_system_, directory_ / kDamagedName));
    if (!has_data) return {};
    RETURN_IF_ERROR(file_system_.Remove(database_directory_));
    RETURN_IF_ERROR(file_system_.Rename(directory_ / kDamagedName, database_directory_));
    return RemoveMarkers();
  }

  // RocksDB can take damage to a MANIFEST for a torn append, and then deletes the table files of
  // the later records. Without a size file, only replication can tell whether those are needed.
  Status RetainUnverifiedStore() {
    ASSIGN_OR_RETURN(const bool is_unverified,
                     HasManifestWithoutSizeFile(file_system_, database_directory_));
    ASSIGN_OR_RETURN(const auto directory_names, file_system_.ListDirectory(directory_));
    if (!is_unverified || std::ranges::count(directory_names, kUnverifiedName) > 0) return {};
    const Path copy_directory = directory_ / kPartialName;
    RETURN_IF_ERROR(file_system_.Remove(copy_directory));
    RETURN_IF_ERROR(file_system_.CreateDirectories(copy_directory));
    ASSIGN_OR_RETURN(const auto names, file_system_.ListDirectory(database_directory_));
    for (const std::string& name : names) {
      RETURN_IF_ERROR(
          LinkOrCopyFile(file_system_, database_directory_ / name, copy_directory / name));
    }
    RETURN_IF_ERROR(file_system_.SyncDirectory(copy_directory));
    RETURN_IF_ERROR(file_system_.Rename(copy_directory, directory_ / kUnverifiedName));
    return file_system_.SyncDirectory(directory_);
  }

  Status OpenDatabase() {
    RETURN_IF_ERROR(file_system_.CreateDirectories(database_directory_));
    RETURN_IF_ERROR(RecoverManifest(file_system_, database_directory_));
    rocksdb::Options options = BuildDatabaseOptions(options_);
    options.env = environment_.get();
    const std::vector<rocksdb::ColumnFamilyDescriptor> descriptors = {
        {rocksdb::kDefaultColumnFamilyName, options}, {"rows", options}, {"history", options}};
    rocksdb::DB* database = nullptr;
    const uint64_t failure_count = read_failure_count_;
    const rocksdb::Status status =
        rocksdb::DB::Open(options, database_directory_, descriptors, &families_, &database);
    // The directory exists, so the missing path is a file that another one names.
    RETURN_IF_ERROR(ConvertStatus(
        status.IsPathNotFound() ? rocksdb::Status::Corruption(status.ToString()) : status));
    database_.reset(database);
    RETURN_IF_ERROR(ConvertStatus(CheckReadFailures(status, failure_count)));
    LimitBlockCache(*database_, options_.cache_size);
    shared_database_.SetDatabase(database);
    reclaimer_.emplace(*database_);
    RETURN_IF_ERROR(file_system_.SyncDirectory(directory_));
    return file_system_.SyncDirectory(directory_.parent_path());
  }

  // One failed read may be transient, and may hit every member at once, so it discards no store.
  // A block that is unreadable again after the restart is damage.
  Status OpenAndVerify() {
    RETURN_IF_ERROR(RemoveMarkers());
    LogInfo("verifying the store in {}", database_directory_.string());
    Status status = OpenDatabase();
    if (status.IsOk()) status = ConvertStatus(database_->VerifyChecksum());
    if (status.IsOk()) return {};
    Close();
    if (!HasMarker(kReadFailureMarkerName)) return status;
    return MakeError(sql_state::kDataCorrupted, "{}", status.GetError().message);
  }

  // RocksDB counts deleted keys until their compaction, so the history is compacted whatever its
  // size.
  void StartReclamation(Keyspace keyspace, const KeyRange& range) {
    if (EstimateByteCount(keyspace, range) >=
        (keyspace == Keyspace::kHistory ? 1 : kMinReclaimedSize))
      reclaimer_->AddRange(GetFamily(families_, keyspace), range);
  }

  uint64_t EstimateByteCount(Keyspace keyspace, const KeyRange& range) override {
    const rocksdb::Range bounds(range.begin, range.end);
    const rocksdb::SizeApproximationOptions approximation{.include_memtables = true};
    uint64_t size = 0;
    const rocksdb::Status status = database_->GetApproximateSizes(
        approximation, GetFamily(families_, keyspace), &bounds, 1, &size);
    return status.ok() ? size : 0;
  }

  // RocksDB ignores the failed read of a filter. The node must stop nevertheless, so that its next
  // start decides whether the store is damaged. `failure_count` is from before the call.
  rocksdb::Status CheckReadFailures(rocksdb::Status status, uint64_t failure_count) const {
    if (read_failure_count_ == failure_count || !(status.ok() || status.IsNotFound()))
      return status;
    return rocksdb::Status::IOError(database_directory_.string(),
                                    "the read of a table file has failed");
  }

  Status ConvertStatus(const rocksdb::Status& status) {
    if (status.ok()) return {};
    if (status.IsIncomplete() || status.IsBusy()) return GetWouldBlockStatus();
    if (!status.IsCorruption()) {
      return MakeError(status.IsNoSpace() ? sql_state::kDiskFull : sql_state::kIoError,
                       "RocksDB: {}", status.ToString());
    }
    CreateMarker(kDamageMarkerName);
    return MakeError(sql_state::kDataCorrupted, "RocksDB: {}", status.ToString());
  }

  Path GetMarkerPath(std::string_view name) const { return database_directory_ / name; }
  bool HasMarker(std::string_view name) {
    return file_system_.OpenFile(GetMarkerPath(name), OpenMode::kExisting).IsOk();
  }
  Status RemoveMarkers() {
    RETURN_IF_ERROR(file_system_.Remove(GetMarkerPath(kReadFailureMarkerName)));
    return file_system_.Remove(GetMarkerPath(kDamageMarkerName));
  }
  // If this fails, the next start repeats the discovery when it next reads the block.
  void CreateMarker(std::string_view name) {
    std::ignore = file_system_.OpenFile(GetMarkerPath(name), OpenMode::kCreate);
  }

  Status FinishInstallation() {
    ASSIGN_OR_RETURN(const auto names, file_system_.ListDirectory(directory_));
    if (std::ranges::find(names, kIncomingName) == names.end()) return {};
    RETURN_IF_ERROR(file_system_.SyncDirectory(directory_));
    RETURN_IF_ERROR(file_system_.Remove(database_directory_));
    return file_system_.Rename(directory_ / kIncomingName, database_directory_);
  }

  void Close() {
    shared_database_.SetDatabase(nullptr);
    reclaimer_.reset();
    for (rocksdb::ColumnFamilyHandle* family : families_) {
      CHECK(database_->DestroyColumnFamilyHandle(family).ok());
    }
    families_.clear();
    database_.reset();
  }

  FileSystem& file_system_;
  const Path database_directory_;
  const Path directory_ = database_directory_.parent_path();
  const RocksDbOptions options_;
  IoCounter background_io_count_ = 0;
  std::atomic<uint64_t> read_failure_count_ = 0;
  const std::unique_ptr<rocksdb::Env> environment_ = CreateRocksDbEnvironment({
      .read_file = options_.read_file,
      .handle_read_failure =
          [this] {
            CreateMarker(kReadFailureMarkerName);
            ++read_failure_count_;
          },
      .count_background_io = [this] { ++background_io_count_; },
  });
  std::unique_ptr<rocksdb::DB> database_;
  Families families_;  // Indexed by Keyspace.
  std::optional<SpaceReclaimer> reclaimer_;
  SharedDatabase shared_database_;
  std::optional<GaugeSampler> sampler_;  // Not for a checkpoint that is being verified.
};

}  // namespace

KeyValueStoreFactory CreateRocksDbFactory(FileSystem& file_system, RocksDbOptions options) {
  return [&file_system, options = std::move(options)](
             const Path& directory) -> Result<std::unique_ptr<KeyValueStore>> {
    auto store = std::make_unique<RocksDbStore>(file_system, directory / kCurrentName, options);
    RETURN_IF_ERROR(store->Open());
    return store;
  };
}

Status RemoveRetainedStores(FileSystem& file_system, const Path& directory) {
  RETURN_IF_ERROR(file_system.Remove(directory / kPartialName));
  ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(directory));
  for (const std::string& name : names) {
    if (name != kDamagedName && name != kUnverifiedName) continue;
    LogInfo("removing {}, because the member has recovered", (directory / name).string());
    RETURN_IF_ERROR(file_system.Rename(directory / name, directory / kPartialName));
    RETURN_IF_ERROR(file_system.SyncDirectory(directory));
    RETURN_IF_ERROR(file_system.Remove(directory / kPartialName));
  }
  return {};
}

}  // namespace snapshard
