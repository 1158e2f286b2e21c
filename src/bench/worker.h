#pragma once

#include <functional>
#include <memory>

#include "bench/channel.h"
#include "bench/driver.h"

namespace snapshard::bench {

using DriverFactory = std::function<std::unique_ptr<Driver>(DriverContext&)>;

// What one worker has recorded since its previous update.
struct WorkerUpdate {
  Measurements measurements;
  VerificationData verification;
  bool is_last = false;

  SNAPSHARD_FIELDS(measurements, verification, is_last)
};

// Runs a driver on the calling thread. Over `channel`, it sends the Status of connecting, receives
// the start as a count of Clock ticks (int64_t), and sends a WorkerUpdate at the end of each second
// from then on, and one when the driver has finished.
void RunWorker(const Options& options, const DriverFactory& create_driver, Channel& channel);

}  // namespace snapshard::bench
