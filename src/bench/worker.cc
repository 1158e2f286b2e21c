#include "bench/worker.h"

#include "bench/coroutines.h"

namespace snapshard::bench {
namespace {

void SendUpdate(DriverContext& context, Channel& channel, bool is_last) {
  channel.Send(WorkerUpdate{.measurements = std::exchange(context.measurements, {}),
                            .verification = std::exchange(context.verification, {}),
                            .is_last = is_last});
}

Task<> SendUpdates(DriverContext& context, Channel& channel, TimePoint time) {
  while (true) {
    time += std::chrono::seconds(1);
    co_await SleepUntil(context.loop, time);
    SendUpdate(context, channel, /*is_last=*/false);
  }
}

Task<Status> RunDriver(DriverContext& context, Driver& driver, Channel& channel) {
  const Status status = co_await driver.Connect();
  channel.Send(status);
  CO_RETURN_IF_ERROR(status);
  CO_ASSIGN_OR_RETURN(const int64_t start_ticks, channel.Receive<int64_t>());
  const TimePoint start{Duration(start_ticks)};
  const Scenario& scenario = context.options.scenario;
  Task<> updates = SendUpdates(context, channel, start);
  updates.Start();
  co_await driver.Run({start, start + ConvertSeconds(scenario.warmup_s + scenario.duration_s)});
  SendUpdate(context, channel, /*is_last=*/true);
  co_return Status();
}

}  // namespace

void RunWorker(const Options& options, const DriverFactory& create_driver, Channel& channel) {
  const auto loop = SystemEventLoop::Create();
  DriverContext context{.options = options, .loop = *loop, .servers = {*loop, options.urls}};
  const std::unique_ptr<Driver> driver = create_driver(context);
  // The main process has received any error, or has ended.
  std::ignore = RunUntilDone(*loop, RunDriver(context, *driver, channel));
}

}  // namespace snapshard::bench
