// Measures the CPU time of one group's row store under the accesses of the wallet workload.
//
//   storage_benchmark DIRECTORY ACCOUNT_COUNT BLOCK_CACHE_MIB TRANSFERS_PER_BATCH [ROW_CACHE_MIB]

#include <boost/endian/conversion.hpp>

#include <ctime>
#include <deque>
#include <map>
#include <random>

#include "files/system_file_system.h"
#include "storage/key_range.h"
#include "storage/rocksdb_store.h"
#include "storage/row_cache.h"
#include "storage/row_store.h"

namespace snapshard {
namespace {

constexpr StorageId kAccounts = 1;
constexpr StorageId kLedger = 2;
constexpr uint64_t kTransferCount = 2'000'000;
constexpr std::string_view kRow = "twenty-two byte values";

double GetCpuSeconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

std::string EncodeKey(StorageId storage_id, std::initializer_list<uint64_t> columns) {
  std::string key = GetStorageRange(storage_id).begin;
  for (const uint64_t column : columns) {
    const uint64_t big_endian = boost::endian::native_to_big(column);
    key.append(reinterpret_cast<const char*>(&big_endian), sizeof(big_endian));
  }
  return key;
}

class Benchmark {
 public:
  Benchmark(KeyValueStore& store, uint64_t account_count)
      : store_(store), rows_(store, bulk_loads_), account_count_(account_count) {}

  void Run(uint64_t batch_size) {
    Measure("load", account_count_, [&] { LoadAccounts(); });
    CHECK_OK(store_.Flush());
    const double start_seconds = GetCpuSeconds(CLOCK_PROCESS_CPUTIME_ID);
    const double thread_start_seconds = GetCpuSeconds(CLOCK_THREAD_CPUTIME_ID);
    for (uint64_t count = 0; count < kTransferCount; count += batch_size) {
      WriteBatchOfTransfers(batch_size);
      if (count % (kTransferCount / 8) + batch_size >= kTransferCount / 8) ReadRows();
    }
    totals_["flush and compaction"] = {
        GetCpuSeconds(CLOCK_PROCESS_CPUTIME_ID) - start_seconds -
            (GetCpuSeconds(CLOCK_THREAD_CPUTIME_ID) - thread_start_seconds),
        2 * kTransferCount};
    for (const auto& [name, total] : totals_) {
      fmt::print("{:22} {:8.0f} ns\n", name, 1e9 * total.first / static_cast<double>(total.second));
    }
    fmt::print("{:22} {:8}\n", "reads that would block", blocking_read_count_);
  }

 private:
  template <typename Operation>
  void Measure(const std::string& name, uint64_t count, Operation operation) {
    const double start_seconds = GetCpuSeconds(CLOCK_THREAD_CPUTIME_ID);
    operation();
    totals_[name].first += GetCpuSeconds(CLOCK_THREAD_CPUTIME_ID) - start_seconds;
    totals_[name].second += count;
  }

  uint64_t ChooseAccount() {
    return random_() % 10 == 0 ? random_() % 250 * (account_count_ / 250)
                               : random_() % account_count_;
  }

  void LoadAccounts() {
    for (uint64_t account = 0; account < account_count_;) {
      std::string segment;
      for (const uint64_t end = std::min(account + 4000, account_count_); account < end;
           ++account) {
        Encoder(segment).Write(RowWrite{EncodeKey(kAccounts, {account}), kRow});
      }
      const auto batch = store_.CreateBatch();
      RowStore::AddSpilledRows(kFirstTransactionId, 1, segment, *batch);
      CHECK_OK(store_.Write(*batch));
    }
  }

  void WriteBatchOfTransfers(uint64_t transfer_count) {
    std::deque<WriteSet> write_sets(transfer_count);
    std::vector<const WriteSet*> pointers;
    for (WriteSet& write_set : write_sets) {
      const uint64_t account = ChooseAccount();
      write_set.transaction_id = ++last_transaction_id_;
      Encoder encoder(write_set.segments.emplace_front());
      encoder.Write(RowWrite{EncodeKey(kAccounts, {account}), kRow, 1});
      encoder.Write(RowWrite{EncodeKey(kLedger, {account, random_()}), kRow});
      pointers.push_back(&write_set);
    }
    Measure("write-back of a row", 2 * transfer_count, [&] {
      const auto batch = store_.CreateBatch();
      CHECK_OK(rows_.AddCommits(pointers, {}, *batch));
      CHECK_OK(store_.Write(*batch));
    });
  }

  template <typename Read>
  void MeasureReads(const std::string& name, uint64_t count, Read read) {
    Measure(name, count, [&] {
      for (uint64_t index = 0; index < count; ++index) {
        const uint64_t account = ChooseAccount();
        if (!IsWouldBlock(read(account, ReadMode::kNonBlocking))) continue;
        ++blocking_read_count_;
        CHECK_OK(read(account, ReadMode::kBlocking));
      }
    });
  }

  void ReadRows() {
    const Snapshot snapshot(1, last_transaction_id_ + 1, {});
    const BucketSet buckets = BucketSet().set();
    std::string buffer;
    StoredSlice run;
    MeasureReads("read of an account", 100'000, [&](uint64_t account, ReadMode mode) {
      return rows_.ReadNewest(EncodeKey(kAccounts, {account}), mode, buffer).GetStatus();
    });
    MeasureReads("read of an absent key", 50'000, [&](uint64_t account, ReadMode mode) {
      return rows_.ReadNewest(EncodeKey(kLedger, {account, random_()}), mode, buffer).GetStatus();
    });
    MeasureReads("last 10 ledger rows", 10'000, [&](uint64_t account, ReadMode mode) {
      KeyRange range{EncodeKey(kLedger, {account}), EncodeKey(kLedger, {account + 1}), true};
      return rows_.ScanNewest(range, {snapshot, buckets}, {10}, mode, run).GetStatus();
    });
    Measure("scanned row", account_count_, [&] {
      for (KeyRange remaining = GetStorageRange(kAccounts); !IsEmpty(remaining);) {
        KeyRange slice = remaining;
        CHECK(rows_.ScanNewest(slice, {snapshot, buckets}, {1024}, ReadMode::kSequential, run)
                  .IsOk());
        RemovePrefix(remaining, slice);
      }
    });
  }

  KeyValueStore& store_;
  BulkLoadTable bulk_loads_;
  RowStore rows_;
  uint64_t account_count_;
  std::mt19937_64 random_{1};
  TransactionId last_transaction_id_ = kFirstTransactionId;
  uint64_t blocking_read_count_ = 0;
  std::map<std::string, std::pair<double, uint64_t>> totals_;  // Seconds and operations.
};

}  // namespace
}  // namespace snapshard

int main(int argument_count, char** arguments) {
  using namespace snapshard;
  if (argument_count != 5 && argument_count != 6) {
    fmt::print(
        stderr,
        "usage: {} DIRECTORY ACCOUNT_COUNT BLOCK_CACHE_MIB TRANSFERS_PER_BATCH [ROW_CACHE_MIB]\n",
        arguments[0]);
    return 2;
  }
  const RocksDbOptions options{.cache_size = std::stoull(arguments[3]) << 20};
  KeyValueStoreFactory factory = CreateRocksDbFactory(GetSystemFileSystem(), options);
  if (argument_count == 6) {
    factory = AddRowCache(std::move(factory), {.capacity = std::stoull(arguments[5]) << 20});
  }
  const auto store = *factory(arguments[1]);
  Benchmark(*store, std::stoull(arguments[2])).Run(std::stoull(arguments[4]));
}
