#pragma once

// Fault injection below a real RocksDB store.

#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <rocksdb/table.h>

#include <atomic>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <functional>
#include <vector>

#include "common/logging.h"
#include "files/system_file_system.h"
#include "storage/rocksdb_environment.h"
#include "storage/rocksdb_settings.h"
#include "unit/storage/temporary_directory.h"

namespace snapshard {

// A store with small blocks and files, which compacts only on request, so its reads are repeatable.
class FaultyStore {
 public:
  static constexpr size_t kBlockSize = 256;
  static constexpr size_t kPartitionSize = 32;  // Each index and filter has several.
  static constexpr size_t kFileSize = 4 * kBlockSize;

  struct Database {
    ~Database() {
      for (auto* family : families) CHECK(handle->DestroyColumnFamilyHandle(family).ok());
    }
    std::unique_ptr<rocksdb::Env> environment;
    std::unique_ptr<rocksdb::DB> handle;
    std::vector<rocksdb::ColumnFamilyHandle*> families;
  };

  FaultyStore() {
    SetLogLevel(LogLevel::kError);
    options_.read_file = [this](int descriptor, const iovec* buffers, int count, off_t offset,
                                int flags) -> ssize_t {
      const int64_t remaining_count = reads_until_failure_--;
      if (remaining_count > 0 || (remaining_count < 0 && !is_failure_permanent_)) {
        return preadv(descriptor, buffers, count, offset);
      }
      errno = (flags & RWF_NOWAIT) != 0 ? EAGAIN : EIO;
      return -1;
    };
    options_.adjust_options = [](rocksdb::Options& options) {
      options.disable_auto_compactions = true;
      options.level_compaction_dynamic_level_bytes = false;
      auto& table = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
      table.block_size = kBlockSize;
      table.metadata_block_size = kPartitionSize;
    };
    factory_ = CreateRocksDbFactory(GetSystemFileSystem(), options_);
  }

  const Path& GetDataDirectory() const { return directory_.GetPath(); }
  Path GetPath() const { return GetDataDirectory() / "store"; }
  KeyValueStoreFactory& GetFactory() { return factory_; }
  Result<std::unique_ptr<KeyValueStore>> Open() { return factory_(GetPath()); }

  // Opens the closed store's files with RocksDB's own interface.
  std::unique_ptr<Database> OpenDatabase() {
    auto database = std::make_unique<Database>();
    database->environment = CreateRocksDbEnvironment({.read_file = options_.read_file});
    rocksdb::Options options = BuildDatabaseOptions(options_);
    options.env = database->environment.get();
    rocksdb::DB* handle = nullptr;
    CHECK(rocksdb::DB::Open(options, GetPath() / "current",
                            {{"default", options}, {"rows", options}, {"history", options}},
                            &database->families, &handle)
              .ok());
    database->handle.reset(handle);
    return database;
  }

  // Rewrites level 0 of the closed store as files of kFileSize in `level`, and returns their count.
  size_t MoveNewFilesToLevel(int level) {
    const auto database = OpenDatabase();
    size_t file_count = 0;
    for (auto* family : database->families) {
      rocksdb::ColumnFamilyMetaData metadata;
      database->handle->GetColumnFamilyMetaData(family, &metadata);
      std::vector<std::string> input_names, output_names;
      for (const auto& file : metadata.levels[0].files) input_names.push_back(file.name);
      if (input_names.empty()) continue;
      rocksdb::CompactionOptions options;
      options.output_file_size_limit = kFileSize;
      CHECK(database->handle->CompactFiles(options, family, input_names, level, -1, &output_names)
                .ok());
      file_count += output_names.size();
    }
    return file_count;
  }

  void SaveFiles() { CopyDirectory(GetPath(), GetDataDirectory() / "saved"); }
  void RestoreFiles() { CopyDirectory(GetDataDirectory() / "saved", GetPath()); }

  // Fails one read after `read_count` successful ones, and if `is_permanent` all later ones too.
  void FailReadAfter(int64_t read_count, bool is_permanent = false) {
    reads_until_failure_ = read_count;
    is_failure_permanent_ = is_permanent;
  }
  // Returns whether a read has failed.
  bool StopFailingReads() { return reads_until_failure_.exchange(INT64_MAX) < 0; }

  // Runs `operation` once for each of its reads, failing that read, and then `check`, if given,
  // without failures. Returns the number of reads.
  int FailEachRead(const std::function<void()>& operation,
                   const std::function<void()>& check = {}) {
    for (int read_index = 0;; ++read_index) {
      SCOPED_TRACE(testing::Message() << "failing read " << read_index);
      FailReadAfter(read_index);
      operation();
      const bool has_read_failed = StopFailingReads();
      if (check) check();
      if (!has_read_failed || testing::Test::HasFailure()) return read_index;
    }
  }

  // Runs `check` on the saved files with one bit flipped, for every `stride`th byte of each file.
  void DamageEachBlock(size_t stride, const std::function<void()>& check) {
    for (const auto& entry :
         std::filesystem::directory_iterator(GetDataDirectory() / "saved" / "current")) {
      const std::string name = entry.path().filename();
      if (name.starts_with("OPTIONS")) continue;  // Never read.
      // The first offset differs between files, which covers the blocks shorter than `stride`.
      const size_t size = entry.file_size();
      for (size_t offset = std::hash<std::string>()(name) % std::clamp<size_t>(size, 1, stride);
           offset < size && !testing::Test::HasFailure(); offset += stride) {
        SCOPED_TRACE(testing::Message() << "damaging " << name << " at offset " << offset);
        RestoreFiles();
        std::fstream file(GetPath() / "current" / name, std::ios::in | std::ios::out);
        const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
        file.seekp(static_cast<std::streamoff>(offset)).put(byte ^ (1 << offset % 8)).flush();
        check();
      }
    }
  }

 private:
  static void CopyDirectory(const Path& source, const Path& destination) {
    std::filesystem::remove_all(destination);
    std::filesystem::copy(source, destination, std::filesystem::copy_options::recursive);
  }

  TemporaryDirectory directory_{kMemoryDirectory};
  std::atomic<int64_t> reads_until_failure_ = INT64_MAX;
  std::atomic<bool> is_failure_permanent_ = false;
  RocksDbOptions options_{.cache_size = 0};
  KeyValueStoreFactory factory_;
};

// The default damages every data block. SNAPSHARD_DAMAGE_STRIDE=1 damages every byte.
inline size_t GetDamageStride() {
  const char* text = std::getenv("SNAPSHARD_DAMAGE_STRIDE");
  return text != nullptr ? std::stoul(text) : 101;
}

}  // namespace snapshard
