#pragma once

#include <memory>

#include "bench/options.h"
#include "bench/results.h"
#include "bench/server_list.h"

namespace snapshard::bench {

struct RunPeriod {
  TimePoint start;  // Of the warm-up.
  TimePoint end;
};

// The state of one worker thread. The worker empties `measurements` and `verification` every
// second.
struct DriverContext {
  const Options& options;
  SystemEventLoop& loop;
  ServerList servers;
  Measurements measurements;
  VerificationData verification;
};

// A source of load that runs on one worker thread.
class Driver {
 public:
  virtual ~Driver() = default;
  // Opens the connections. An error ends the run before it starts.
  virtual Task<Status> Connect() = 0;
  // Returns after the last transaction that was started in `period`. Errors go to the context.
  virtual Task<> Run(RunPeriod period) = 0;
};

// One thread's share of the connections and of the arrival rate.
struct ClientShare {
  size_t first_connection_index = 0;
  size_t connection_count = 0;
  double rate = 0;  // Per second; 0 for a closed loop.
  bool is_merchant = false;
};

// Runs the transaction mix, or the merchant's transfers.
std::unique_ptr<Driver> CreateTransactionDriver(DriverContext& context, const ClientShare& share);
// Runs the balance report and checks each result.
std::unique_ptr<Driver> CreateReportDriver(DriverContext& context);
// Measures the length of the server's in-flight list once per second.
std::unique_ptr<Driver> CreateInFlightSampler(DriverContext& context);

}  // namespace snapshard::bench
