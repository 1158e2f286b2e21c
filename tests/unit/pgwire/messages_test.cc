#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pgwire/backend_messages.h"
#include "pgwire/frontend_messages.h"
#include "pgwire/message_reader.h"

namespace snapshard::pgwire {
namespace {

using namespace std::string_view_literals;
using testing::ElementsAre;

TEST(FramingTest, ChecksTheLengthBeforeTheBodyArrives) {
  EXPECT_FALSE(PeekMessage("Q\0\0\0"sv, 10)->has_value());
  EXPECT_FALSE(PeekMessage("Q\0\0\0\6x"sv, 10)->has_value());
  EXPECT_EQ((*PeekMessage("Q\0\0\0\6xyz"sv, 10))->body, "xy");
  EXPECT_TRUE(PeekMessage("Q\0\0\0\3"sv, 10).GetStatus().HasCode(sql_state::kProtocolViolation));
  EXPECT_TRUE(PeekMessage("Q\200\0\0\5"sv, 10).GetStatus().HasCode(sql_state::kProtocolViolation));
  EXPECT_TRUE(
      PeekMessage("Q\0\0\0\17"sv, 10).GetStatus().HasCode(sql_state::kProgramLimitExceeded));
}

TEST(FrontendMessagesTest, DecodesBindAndRefusesEveryTruncation) {
  constexpr std::string_view kBody = "p\0s\0\0\1\0\1\0\2\0\0\0\1x\377\377\377\377\0\0"sv;
  BindMessage message;
  ASSERT_TRUE(DecodeBind(kBody, message).IsOk());
  EXPECT_EQ(message.portal_name, "p");
  EXPECT_EQ(message.statement_name, "s");
  EXPECT_THAT(message.parameters, ElementsAre("x"sv, std::nullopt));
  EXPECT_EQ(GetColumnFormat(message.parameter_formats, 1), Format::kBinary);
  EXPECT_EQ(GetColumnFormat(message.result_formats, 1), Format::kText);
  for (size_t size = 0; size < kBody.size(); ++size) {
    EXPECT_TRUE(DecodeBind(kBody.substr(0, size), message).HasCode(sql_state::kProtocolViolation));
  }
}

TEST(BackendMessagesTest, ErrorPositionCountsCharacters) {
  std::string output;
  WriteDiagnostic(output, Severity::kError,
                  {.code = sql_state::kSyntaxError, .message = "m", .position = 6}, "'é' !");
  EXPECT_EQ(output.substr(kMessageHeaderSize), "SERROR\0VERROR\0C42601\0Mm\0P5\0\0"sv);
}

}  // namespace
}  // namespace snapshard::pgwire
