#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <rocksdb/listener.h>

#include <atomic>
#include <chrono>
#include <future>
#include <thread>

#include "files/system_file_system.h"
#include "storage/rocksdb_store.h"
#include "unit/storage/temporary_directory.h"

namespace snapshard {
namespace {

// Blocks the first flush job until a second flush is scheduled. Then blocks the second job until
// its Flush() has returned, or for a timeout.
struct FlushSequencer final : rocksdb::EventListener {
  void OnManualFlushScheduled(rocksdb::DB*, const std::vector<rocksdb::ManualFlushInfo>&) override {
    if (is_enabled && ++scheduled_count == 2) second_flush_scheduled.set_value();
  }

  void OnFlushBegin(rocksdb::DB*, const rocksdb::FlushJobInfo& info) override {
    if (!is_enabled || info.cf_name != "rows") return;
    if (++job_count == 1) {
      first_job_started.set_value();
      second_flush_scheduled.get_future().wait();
    } else {
      second_flush_returned.get_future().wait_for(std::chrono::seconds(1));
      has_second_job_resumed = true;
    }
  }

  std::atomic<bool> is_enabled = false;
  std::atomic<bool> has_second_job_resumed = false;
  std::atomic<int> scheduled_count = 0;
  std::atomic<int> job_count = 0;
  std::promise<void> first_job_started;
  std::promise<void> second_flush_scheduled;
  std::promise<void> second_flush_returned;
};

void WriteAndFlush(KeyValueStore& store, std::initializer_list<Keyspace> keyspaces) {
  const auto batch = store.CreateBatch();
  for (const Keyspace keyspace : keyspaces) batch->Put(keyspace, "key", "value");
  CHECK_OK(store.Write(*batch));
  CHECK_OK(store.Flush());
}

TEST(AtomicFlushTest, WaitsForItsOwnBatchBesideAnotherFlush) {
  const TemporaryDirectory directory;
  const auto sequencer = std::make_shared<FlushSequencer>();
  const auto add_listener = [&](rocksdb::Options& options) {
    options.listeners.push_back(sequencer);
  };
  const auto store = *CreateRocksDbFactory(GetSystemFileSystem(),
                                           {.adjust_options = add_listener})(directory.GetPath());
  sequencer->is_enabled = true;
  // In a node, the concurrent flush is that of SpaceReclaimer.
  const std::jthread first_flush(
      [&] { WriteAndFlush(*store, {Keyspace::kRows, Keyspace::kHistory}); });
  sequencer->first_job_started.get_future().wait();
  WriteAndFlush(*store, {Keyspace::kRows});
  EXPECT_TRUE(sequencer->has_second_job_resumed);
  sequencer->second_flush_returned.set_value();
}

}  // namespace
}  // namespace snapshard
