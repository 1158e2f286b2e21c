#include "cli/process_metrics.h"

#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>

#include "common/metrics.h"

namespace snapshard::cli {
namespace {

Gauge cpu_gauge("node_cpu_seconds_total", "User and system CPU time of the process.");
Gauge memory_gauge("node_resident_memory_bytes", "Resident memory of the process.");
Gauge read_gauge("node_disk_read_bytes_total", "Bytes that the process has read from disks.");
Gauge write_gauge("node_disk_written_bytes_total", "Bytes that the process has written to disks.");
Gauge capacity_gauge("node_disk_size_bytes", "Size of the data directory's volume.");
Gauge available_gauge("node_disk_available_bytes", "Free space on the data directory's volume.");
Gauge packet_gauge("node_host_sent_packets_total",
                   "Packets that the host has sent on all interfaces but loopback. The nodes of "
                   "one host report the same count.");

void SampleResourceUsage() {
  constexpr double kBlockSize = 512;  // The unit of getrusage().
  cpu_gauge.Set(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  if (rusage usage{}; getrusage(RUSAGE_SELF, &usage) == 0) {
    read_gauge.Set(static_cast<double>(usage.ru_inblock) * kBlockSize);
    write_gauge.Set(static_cast<double>(usage.ru_oublock) * kBlockSize);
  }
  double mapped_page_count = 0;
  double resident_page_count = 0;
  if (std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count)
    memory_gauge.Set(resident_page_count * getpagesize());
}

void SampleSentPackets() {
  std::ifstream file("/proc/net/dev");
  if (!file) return;
  double packet_count = 0;
  for (std::string line; std::getline(file, line);) {
    const size_t colon = line.find(':');
    if (colon == std::string::npos || line.substr(0, colon).ends_with(" lo")) continue;
    // Eight fields about reception, the sent bytes, and the sent packets.
    std::array<double, 10> fields{};
    std::istringstream stream(line.substr(colon + 1));
    for (double& field : fields) stream >> field;
    packet_count += fields.back();
  }
  packet_gauge.Set(packet_count);
}

}  // namespace

void SampleProcessMetrics(const Path& data_directory) {
  SampleResourceUsage();
  SampleSentPackets();
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(data_directory, error);
  if (error) return;
  capacity_gauge.Set(static_cast<double>(space.capacity));
  available_gauge.Set(static_cast<double>(space.available));
}

}  // namespace snapshard::cli
