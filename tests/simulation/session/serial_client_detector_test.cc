#include "coordinator/session/host/serial_client_detector.h"

#include <gtest/gtest.h>

#include <vector>

#include "runtime/computation_scheduler.h"

namespace snapshard {
namespace {

using namespace std::chrono_literals;

// Has one timer, and a clock that advances by `time_step` at each reading.
class ManualLoop final : public EventLoop {
 public:
  TimePoint GetTime() const override { return time += time_step; }
  std::chrono::system_clock::time_point GetWallTime() const override { return {}; }
  uint64_t GenerateRandom() override { return 0; }
  std::unique_ptr<Timer> CreateTimer(Function<void()> callback) override {
    timer_callback_ = std::move(callback);
    return std::make_unique<ManualTimer>(is_timer_due_);
  }
  std::unique_ptr<Worker> CreateWorker(const WorkerOptions&) override { return nullptr; }
  void Post(Function<void()>) override {}
  ComputationScheduler& GetComputationScheduler() override { return computation_scheduler_; }

  // Returns the number of turns until the loop would sleep.
  int CountPollingTurns() {
    int turn_count = 0;
    for (; std::exchange(is_timer_due_, false); ++turn_count) timer_callback_();
    return turn_count;
  }

  mutable TimePoint time;
  Duration time_step = 10us;

 private:
  class ManualTimer final : public Timer {
   public:
    explicit ManualTimer(bool& is_due) : is_due_(is_due) {}
    void Start(Duration) override { is_due_ = true; }
    void Cancel() override { is_due_ = false; }

   private:
    bool& is_due_;
  };

  void RequestEndOfTurn() override {}

  Function<void()> timer_callback_;
  ComputationScheduler computation_scheduler_{*this};
  bool is_timer_due_ = false;
};

void RecordStatements(ManualLoop& loop,
                      const std::vector<std::pair<SerialClientDetector*, int32_t>>& clients,
                      Duration interval) {
  for (int count = 0; count < 100; ++count) {
    for (const auto& [detector, process_id] : clients) {
      detector->RecordActivity(process_id);
      detector->RecordActivity(process_id);
    }
    loop.time += interval;
  }
}

TEST(SerialClientDetectorTest, PollsOnlyForOneFastClientAndForABoundedTime) {
  ManualLoop loop;
  ManualLoop other_loop;
  SerialClientDetector detector(loop, /*is_enabled=*/true);
  SerialClientDetector other_detector(other_loop, /*is_enabled=*/true);
  RecordStatements(loop, {{&detector, 1}, {&detector, 2}}, 0ms);
  EXPECT_EQ(loop.CountPollingTurns(), 0);
  RecordStatements(loop, {{&detector, 1}, {&other_detector, 3}}, 0ms);
  EXPECT_EQ(loop.CountPollingTurns() + other_loop.CountPollingTurns(), 0);
  RecordStatements(loop, {{&detector, 1}}, 20ms);
  EXPECT_EQ(loop.CountPollingTurns(), 0);
  RecordStatements(loop, {{&detector, 1}}, 0ms);
  EXPECT_NEAR(loop.CountPollingTurns(), 100, 2);
}

TEST(SerialClientDetectorTest, PausesAfterALongYield) {
  ManualLoop loop;
  SerialClientDetector detector(loop, /*is_enabled=*/true);
  RecordStatements(loop, {{&detector, 1}}, 0ms);
  loop.time_step = 1500us;
  EXPECT_EQ(loop.CountPollingTurns(), 1);
  loop.time_step = 10us;
  RecordStatements(loop, {{&detector, 1}}, 0ms);
  EXPECT_EQ(loop.CountPollingTurns(), 0);
  loop.time += 1s;
  RecordStatements(loop, {{&detector, 1}}, 0ms);
  EXPECT_GT(loop.CountPollingTurns(), 0);
}

}  // namespace
}  // namespace snapshard
