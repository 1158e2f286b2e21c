#include "coordinator/transaction/primary_losses.h"

#include <gtest/gtest.h>

#include <string>
#include <string_view>

namespace snapshard::coordinator {
namespace {

// A lower-case letter is a routine request. Each call yields new code, as planning again does.
FragmentRequest MakeRequest(char name) {
  FragmentRequest request{.code = FragmentCode::Create(std::string(1, name), {})};
  request.code->has_succeeded = name >= 'a';
  if (name == 'w') request.arguments.resize(8192);
  return request;
}

TEST(PrimaryLossesTest, StopsRepeatingOnlyARequestThatMayBeTheCause) {
  const struct {
    std::string_view name;
    // "A1": member 1 is lost while it runs request A. "A+": that request makes progress.
    std::string_view events;
    bool is_repeated;
  } kTestCases[] = {
      {"two primaries", "A0 A1", true},
      {"two links to one primary", "A0 A0", false},
      {"the first request has finished meanwhile", "A0 A+ B1", false},
      {"only another request has finished", "A0 B0 B+ A1", true},
      {"the arguments change between attempts", "A0 B1", true},
      {"a routine request on two primaries", "a0 b0 a1 b1", false},
      {"a routine request on three primaries", "a0 a1 a0", true},
      {"large arguments are not routine", "w0 w1", true},
      {"a routine request does not clear the losses of another", "a0 B0 a1 B1", true},
  };
  for (const auto& [name, events, is_repeated] : kTestCases) {
    PrimaryLosses losses;
    for (size_t offset = 0; offset < events.size(); offset += 3) {
      const FragmentRequest request = MakeRequest(events[offset]);
      if (events[offset + 1] == '+') {
        losses.RecordProgress(request);
      } else {
        losses.RecordLoss({.member_index = static_cast<uint16_t>(events[offset + 1] - '0')},
                          request);
      }
    }
    EXPECT_EQ(losses.IsRepeated(), is_repeated) << name;
  }
}

}  // namespace
}  // namespace snapshard::coordinator
