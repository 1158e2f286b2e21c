#include "archive/directory_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace snapshard::archive {
namespace {

// Models an NFS client, which sees another host's new entry only after it has opened its directory.
class CachedDirectoryTest : public testing::Test {
 protected:
  CachedDirectoryTest() { std::filesystem::create_directories(root_ / "cluster"); }
  ~CachedDirectoryTest() override { std::filesystem::remove_all(root_); }

  void ShowHiddenEntry(const Path& directory) {
    const Path path = directory / "";
    if (path == root_ / "cluster/") std::filesystem::create_directory(path / "log");
    if (path == root_ / "cluster/log/") std::ofstream(path / "1-1") << "entries";
  }

  const Path root_ = Path(testing::TempDir()) / fmt::format("directory-store-{}", getpid());
  const std::unique_ptr<ObjectStore> store_ =
      CreateDirectoryStore(root_, [this](const Path& directory) { ShowHiddenEntry(directory); });
};

TEST_F(CachedDirectoryTest, ReadFindsTheObjectOfAnotherHost) {
  const Result<std::string> bytes = store_->Read("cluster/log/1-1");
  ASSERT_TRUE(bytes.IsOk()) << bytes.GetStatus().ToString();
  EXPECT_EQ(*bytes, "entries");
  EXPECT_TRUE(store_->Read("cluster/log/2-2").GetStatus().HasCode(sql_state::kUndefinedFile));
}

TEST_F(CachedDirectoryTest, ListFindsTheDirectoryOfAnotherHost) {
  EXPECT_THAT(*store_->List("cluster/log/"), testing::ElementsAre("1-1"));
  EXPECT_THAT(*store_->List("cluster/base/"), testing::IsEmpty());
}

}  // namespace
}  // namespace snapshard::archive
