#include "bench/command.h"

namespace snapshard::bench {

void AddBenchCommand(CLI::App& app) {
  app.add_subcommand("bench", "Generate load for a server that speaks the PostgreSQL protocol");
}

}  // namespace snapshard::bench
