#include "bench/server_chooser.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace snapshard::bench {
namespace {

using namespace std::chrono_literals;

TEST(ServerChooserTest, ClientsOfASilentZoneRarelyNeedAThirdTimeout) {
  constexpr size_t kSilentServerCount = 3;
  constexpr Duration kTimeout = 3s;
  std::mt19937_64 generator(1);
  ServerChooser chooser(8);
  std::vector<size_t> server_indexes(1000, 0);
  int timeout_count = 0;
  while (!server_indexes.empty()) {
    const TimePoint now = TimePoint() + ++timeout_count * kTimeout;
    for (size_t& index : server_indexes) index = chooser.ChooseOtherServer(now, index, generator());
    std::erase_if(server_indexes, [](size_t index) { return index >= kSilentServerCount; });
    // Only the first client that times out on one silent server can still choose another.
    if (timeout_count == 2) EXPECT_LE(server_indexes.size(), 3);
  }
  EXPECT_LE(timeout_count, 3);
}

TEST(ServerChooserTest, UsesFailedServersLaterOrIfThereIsNoOther) {
  ServerChooser chooser(3);
  const auto list_choices = [&](TimePoint now, size_t failed_index) {
    std::set<size_t> indexes;
    for (uint64_t number = 0; number < 6; ++number)
      indexes.insert(chooser.ChooseOtherServer(now, failed_index, number));
    return indexes;
  };
  EXPECT_EQ(list_choices({}, 0), (std::set<size_t>{1, 2}));
  EXPECT_EQ(list_choices({}, 1), (std::set<size_t>{2}));
  EXPECT_EQ(list_choices({}, 2), (std::set<size_t>{0, 1}));
  EXPECT_EQ(list_choices(TimePoint() + 9s, 0), (std::set<size_t>{1, 2}));
  EXPECT_EQ(list_choices(TimePoint() + 10s, 1), (std::set<size_t>{2}));
  EXPECT_EQ(ServerChooser(1).ChooseOtherServer({}, 0, 7), 0);
}

}  // namespace
}  // namespace snapshard::bench
