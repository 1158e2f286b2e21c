#include "cluster/cgroup_limits.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "unit/storage/temporary_directory.h"

namespace snapshard::cluster {
namespace {

TEST(CgroupLimitsTest, ReadsTheLowestLimits) {
  const std::string version_2_mount = "30 23 0:26 / {0}/v2 rw shared:4 - cgroup2 cgroup2 rw\n";
  const std::string version_1_mounts =
      "31 23 0:27 /docker/a {0}/cpu rw - cgroup cgroup rw,cpu,cpuacct\n"
      "32 23 0:28 / {0}/memory rw - cgroup cgroup rw,memory\n";
  const struct {
    std::string_view name;
    std::map<std::string, std::string> files;
    CgroupLimits expected_limits;
  } kTestCases[] = {
      {"no files", {}, {}},
      {"malformed files",
       {{"mountinfo", "\n1 2\n" + version_2_mount}, {"cgroup", "0\n0::/\n"}, {"v2/cpu.max", "5 0"}},
       {}},
      {"version 2 without limits",
       {{"mountinfo", version_2_mount},
        {"cgroup", "0::/\n"},
        {"v2/cpu.max", "max 100000\n"},
        {"v2/memory.max", "max\n"}},
       {}},
      {"version 2 in a container",
       {{"mountinfo", version_2_mount},
        {"cgroup", "0::/\n"},
        {"v2/cpu.max", "50000 100000\n"},
        {"v2/memory.max", "8192\n"}},
       {1, 8192}},
      {"version 2 with limits on an ancestor and a sibling",
       {{"mountinfo", version_2_mount},
        {"cgroup", "0::/a/b:c\n"},
        {"v2/a/cpu.max", "250000 100000\n"},
        {"v2/a/b:c/cpu.max", "800000 100000\n"},
        {"v2/a/b:c/memory.high", "4096\n"},
        {"v2/a/d/memory.max", "1024\n"}},
       {3, 4096}},
      {"version 1",
       {{"mountinfo", version_2_mount + version_1_mounts},
        {"cgroup", "4:memory:/m\n2:cpu,cpuacct:/docker/a\n0::/\n"},
        {"cpu/cpu.cfs_quota_us", "200000\n"},
        {"cpu/cpu.cfs_period_us", "100000\n"},
        {"memory/memory.limit_in_bytes", "9223372036854771712\n"},
        {"memory/m/memory.limit_in_bytes", "8192\n"},
        {"memory/docker/a/memory.limit_in_bytes", "1024\n"}},
       {2, 8192}},
      {"version 1 without a quota",
       {{"mountinfo", version_1_mounts},
        {"cgroup", "2:cpu,cpuacct:/docker/a\n"},
        {"cpu/cpu.cfs_quota_us", "-1\n"},
        {"cpu/cpu.cfs_period_us", "100000\n"}},
       {}},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    const TemporaryDirectory directory;
    for (const auto& [name, contents] : test_case.files) {
      const Path path = directory.GetPath() / name;
      std::filesystem::create_directories(path.parent_path());
      std::ofstream(path) << fmt::format(fmt::runtime(contents), directory.GetPath().string());
    }
    const CgroupLimits limits = ReadCgroupLimits(directory.GetPath());
    EXPECT_EQ(limits.core_count, test_case.expected_limits.core_count);
    EXPECT_EQ(limits.memory_size, test_case.expected_limits.memory_size);
  }
}

}  // namespace
}  // namespace snapshard::cluster
