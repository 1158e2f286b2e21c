#pragma once

#include <memory>
#include <string>

#include "replication/replicated_log.h"

namespace snapshard::cli {

// Confirms the time zone rules that a manager uses once it has recovered, by when it has adopted
// those of its peers. It records their version, so that they also prevail after a stop of all
// nodes.
class TimeZoneConfirmer {
 public:
  TimeZoneConfirmer(NodeEnvironment& environment, const ReplicatedLog& log);

 private:
  void ConfirmCurrentRules();

  NodeEnvironment& environment_;
  const ReplicatedLog& log_;
  const Path path_ = environment_.data_directory / "time-zone-version";
  std::string recorded_version_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Worker> worker_;
};

}  // namespace snapshard::cli
