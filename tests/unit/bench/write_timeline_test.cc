#include "bench/write_timeline.h"

#include <gtest/gtest.h>

#include <vector>

#include "common/codec.h"

namespace snapshard::bench {
namespace {

using Gaps = std::vector<WriteTimeline::Gap>;

WriteTimeline RecordWrites(double start_s, double end_s) {
  WriteTimeline timeline;
  for (int millisecond = 0; start_s + millisecond / 1000.0 < end_s; ++millisecond) {
    timeline.Record(start_s + millisecond / 1000.0);
  }
  return *Decode<WriteTimeline>(Encode(timeline));
}

TEST(WriteTimelineTest, AGapRemainsOnlyWhereNoMergedClientHasAWrite) {
  WriteTimeline timeline = RecordWrites(0, 1.5);
  EXPECT_EQ(timeline.ListGaps(1, 6), (Gaps{{1.5, 4.5}}));
  timeline.Merge(RecordWrites(1, 1.75));
  timeline.Merge(RecordWrites(3.25, 5.5));
  EXPECT_EQ(timeline.ListGaps(1, 6), (Gaps{{1.75, 1.5}, {5.5, 0.5}}));
  EXPECT_EQ(timeline.ListGaps(3, 5), (Gaps{{3, 0.25}}));
}

}  // namespace
}  // namespace snapshard::bench
