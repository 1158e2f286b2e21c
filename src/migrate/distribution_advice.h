#pragma once

#include <map>
#include <string>
#include <vector>

#include "migrate/connection.h"
#include "migrate/plan.h"

namespace snapshard::migrate {

struct DistributionAdvice {
  // For each table that is not a partition, and has a column that can be hashed.
  std::map<std::string, Plan::Distribution> distributions;
  std::vector<std::string> notes;  // On hot columns, and on missing statistics.
};

// Reads the source's keys and statistics, and pg_stat_statements if it is installed.
Result<DistributionAdvice> ProposeDistributions(Connection& source);

}  // namespace snapshard::migrate
