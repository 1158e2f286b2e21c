#include "pgclient/connection.h"

#include <gmock/gmock.h>

#include "pgclient/connector.h"
#include "pgwire/message_writer.h"

namespace snapshard::pgclient {
namespace {

using namespace std::string_literals;
using namespace std::chrono_literals;

// Records the output, and never drains it.
struct RecordingStream final : ByteStream {
  void SetHandler(ByteStreamHandler& new_handler) override { handler = &new_handler; }
  void Write(std::string_view bytes) override { output.append(bytes); }
  size_t GetQueuedSize() const override { return output.size(); }
  void SetInputPaused(bool is_paused) override { is_input_paused = is_paused; }
  std::string GetPeerAddress() const override { return ""; }
  bool IsPeerLoopback() const override { return true; }
  void StartTls(const TlsContext&) override { FAIL(); }

  ByteStreamHandler* handler = nullptr;
  std::string output;
  bool is_input_paused = false;
};

std::string Frame(char type, std::string_view body) {
  std::string message;
  pgwire::MessageWriter(message, type).WriteBytes(body);
  return message;
}

const std::string kError = Frame('E', "C23505\0Mduplicate\0\0"s);
const std::string kIdle = Frame('Z', "I");

struct Session {
  Result<uint64_t> Query(ResponseHandler handler) {
    return RunUntilDone(*loop, connection.Query("sql", std::move(handler)));
  }

  std::unique_ptr<SystemEventLoop> loop = SystemEventLoop::Create();
  std::unique_ptr<RecordingStream> owned_stream = std::make_unique<RecordingStream>();
  RecordingStream* stream = owned_stream.get();  // Dangles once the connection has closed.
  Connection connection{*loop, std::move(owned_stream), 20ms};
};

TEST(ConnectionTest, ReadsOneResponse) {
  const struct {
    std::string name, input, expected;
    bool is_open;
  } kTestCases[] = {
      {"rows", Frame('D', "\0\2\0\0\0\1a\xff\xff\xff\xff"s) + Frame('C', "SELECT 1\0"s) + kIdle,
       "a NULL 1", true},
      {"pipeline",
       Frame('C', "BEGIN\0"s) + Frame('C', "INSERT 0 5\0"s) + Frame('N', "\0"s) +
           Frame('C', "UPDATE 2\0"s) + kIdle + kError,
       "7", true},
      {"error", kError + kIdle, "23505", true},
      {"error and no ReadyForQuery", kError, "23505", false},
      {"silence", "", "08006", false},
      {"truncated row", Frame('D', "\0\1\0\0\0\5a"s) + kIdle, "08P01", false},
      {"invalid length", "Z\0\0\0\1"s, "08P01", false},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    Session session;
    for (const char& byte : test_case.input) session.stream->handler->HandleInput({&byte, 1});
    std::string text;
    const auto result = session.Query({.handle_row = [&](Row row) {
      for (const auto& value : row) text += fmt::format("{} ", value.value_or("NULL"));
    }});
    text += result.IsOk() ? std::to_string(*result) : result.GetStatus().ToString().substr(0, 5);
    EXPECT_EQ(text, test_case.expected);
    EXPECT_EQ(session.connection.IsOpen(), test_case.is_open);
  }
}

TEST(ConnectionTest, CopyInputStopsWhileTheServerDoesNotRead) {
  Session session;
  session.stream->handler->HandleInput(Frame('G', "\0\0\0"s));
  size_t produced_size = 0;
  const auto result = session.Query({.produce_copy_data = [&](std::string& data) {
    data.assign(1000, 'x');
    produced_size += data.size();
    return Status();
  }});
  EXPECT_TRUE(result.GetStatus().HasCode(sql_state::kConnectionFailure));
  EXPECT_THAT(produced_size, testing::AllOf(testing::Gt(0), testing::Lt(2 << 20)));
}

TEST(ConnectionTest, ProducerErrorAbortsCopy) {
  Session session;
  session.stream->handler->HandleInput(Frame('G', "\0\0\0"s) + Frame('N', "\0"s) + kError + kIdle);
  const auto result = session.Query({.produce_copy_data = [](std::string&) -> Status {
    return MakeError(sql_state::kIoError, "unreadable");
  }});
  EXPECT_FALSE(result.IsOk());
  EXPECT_EQ(session.stream->output, Frame('Q', "sql\0"s) + Frame('f', "unreadable\0"s));
}

TEST(ConnectionTest, PausesInputThatNobodyReads) {
  Session session;
  session.stream->handler->HandleInput(Frame('d', std::string(2 << 20, 'x')));
  EXPECT_TRUE(session.stream->is_input_paused);
  Task<Result<uint64_t>> reader = session.connection.ReadResponse();
  reader.Start();
  EXPECT_FALSE(session.stream->is_input_paused);
}

}  // namespace
}  // namespace snapshard::pgclient
