#include "cluster/cgroup_limits.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <string>
#include <vector>

namespace snapshard::cluster {
namespace {

using Fields = std::vector<std::string>;

template <typename Delimiter>
std::vector<Fields> ReadTable(const Path& path, Delimiter delimiter) {
  std::vector<Fields> rows;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) rows.push_back(absl::StrSplit(line, delimiter));
  return rows;
}

// Returns nothing for "max" and -1, which mean no limit.
std::optional<uint64_t> ReadLimit(const Path& path, int field_index = 0) {
  std::ifstream file(path);
  int64_t value = 0;
  for (int index = 0; index <= field_index; ++index) file >> value;
  return file && value > 0 ? std::optional<uint64_t>(value) : std::nullopt;
}

void ApplyDirectoryLimits(const Path& directory, CgroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    limits.memory_size =
        std::min(limits.memory_size, ReadLimit(directory / name).value_or(UINT64_MAX));
  }
  const auto apply_quota = [&](std::optional<uint64_t> quota_us,
                               std::optional<uint64_t> period_us) {
    if (!quota_us || !period_us) return;
    limits.core_count = std::min(limits.core_count, (*quota_us + *period_us - 1) / *period_us);
  };
  apply_quota(ReadLimit(directory / "cpu.max"), ReadLimit(directory / "cpu.max", 1));
  apply_quota(ReadLimit(directory / "cpu.cfs_quota_us"),
              ReadLimit(directory / "cpu.cfs_period_us"));
}

// `mount` is a line of mountinfo, which ends with the type, the source and the options.
// `controllers` is empty for version 2.
bool IsMountOfHierarchy(const Fields& mount, const std::string& controllers) {
  constexpr size_t kMinFieldCount = 10;
  if (mount.size() < kMinFieldCount) return false;
  const std::string& type = mount[mount.size() - 3];
  if (controllers.empty()) return type == "cgroup2";
  const Fields options = absl::StrSplit(mount.back(), ',');
  return type == "cgroup" &&
         absl::c_linear_search(options, controllers.substr(0, controllers.find(',')));
}

}  // namespace

CgroupLimits ReadCgroupLimits(const Path& process_directory) {
  CgroupLimits limits;
  const std::vector<Fields> mounts = ReadTable(process_directory / "mountinfo", ' ');
  // Each line has a hierarchy's ID, its controllers, and the cgroup's path.
  for (const Fields& cgroup : ReadTable(process_directory / "cgroup", absl::MaxSplits(':', 2))) {
    for (const Fields& mount : mounts) {
      if (cgroup.size() != 3 || !IsMountOfHierarchy(mount, cgroup[1])) continue;
      // A container mounts only its own subtree of the hierarchy.
      const std::string& mount_root = mount[3];
      const Path relative_path = Path(cgroup[2]).lexically_relative(mount_root);
      if (relative_path.empty() || *relative_path.begin() == "..") continue;
      Path directory = mount[4];
      ApplyDirectoryLimits(directory, limits);
      for (const Path& name : relative_path) ApplyDirectoryLimits(directory /= name, limits);
    }
  }
  return limits;
}

}  // namespace snapshard::cluster
