#include <gtest/gtest.h>
#include <unistd.h>

#include "files/system_file_system.h"

namespace snapshard {
namespace {

TEST(SystemFileTest, AppendsAtAnyAlignmentAndKeepsEarlierBytes) {
  const Path path = Path(testing::TempDir()) / fmt::format("append-{}", getpid());
  FileSystem& file_system = GetSystemFileSystem();
  for (const size_t initial_size : {0, 128, 4096, 5000}) {
    SCOPED_TRACE(initial_size);
    const auto writer = *file_system.OpenFile(path, OpenMode::kCreate);
    const auto reader = *file_system.OpenFile(path, OpenMode::kExisting);
    std::string expected(initial_size, '-');
    CHECK_OK(writer->Write(0, expected));
    char value = 'a';
    for (const size_t size : {1, 4095, 4096, 700, 100'000, 3}) {
      const std::string bytes(size, value++);
      CHECK_OK(writer->AppendDurably(expected.size(), bytes));
      expected += bytes;
      const std::string contents = *reader->Read(0, expected.size() + 8192);
      EXPECT_TRUE(contents.starts_with(expected));
      EXPECT_EQ(contents.find_first_not_of('\0', expected.size()), std::string::npos);
      EXPECT_LT(contents.size(), expected.size() + 4096);
    }
  }
  CHECK_OK(file_system.Remove(path));
}

}  // namespace
}  // namespace snapshard
