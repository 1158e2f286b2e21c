#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <string>

#include "common/check.h"

namespace snapshard {

// For tests that open a store hundreds of times, each time with a dozen calls of fsync().
inline constexpr const char* kMemoryDirectory = "/dev/shm/";

// A new directory that is removed with its contents.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::string& parent_directory = testing::TempDir()) {
    std::string pattern = parent_directory + "snapshard-storage-XXXXXX";
    CHECK(mkdtemp(pattern.data()) != nullptr);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& GetPath() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace snapshard
