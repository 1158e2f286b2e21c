#include <gtest/gtest.h>

#include <random>

#include "pgwire/copy_reader.h"
#include "pgwire/copy_writer.h"
#include "pgwire/message_reader.h"

namespace snapshard::pgwire {
namespace {

using namespace std::string_literals;
using Kind = CopyFormat::Kind;

CopyFormat MakeFormat(Kind kind, CopyFormat::Header header = CopyFormat::Header::kNone) {
  CopyFormat format{.kind = kind, .header = header, .columns = {{.name = "a"}, {.name = "b"}}};
  if (kind == Kind::kCsv) {
    format.delimiter = ',';
    format.null_text = "";
  }
  return format;
}

std::string FormatRow(std::span<const CopyReader::Field> fields) {
  std::string text;
  for (const auto& field : fields) text += field ? fmt::format("[{}]", *field) : "NULL";
  return text + ";";
}

// Returns the rows, followed by the error if there is one.
std::string ReadAllRows(const CopyFormat& format, std::string_view data, size_t piece_size) {
  CopyReader reader(format);
  std::string text;
  for (bool is_at_end = false; !is_at_end;) {
    is_at_end = data.empty();
    is_at_end ? reader.EndData() : reader.AppendData(data.substr(0, piece_size));
    data.remove_prefix(std::min(piece_size, data.size()));
    Result<bool> has_row = reader.ReadRow();
    for (; has_row.IsOk() && *has_row; has_row = reader.ReadRow()) {
      text += FormatRow(reader.GetFields());
    }
    if (!has_row.IsOk()) {
      return fmt::format("{}line {}: {}", text, reader.GetLineNumber(),
                         has_row.GetStatus().GetError().message);
    }
  }
  return text;
}

TEST(CopyReaderTest, ReadsTheSameRowsAtEveryPieceSize) {
  const CopyFormat text = MakeFormat(Kind::kText);
  const CopyFormat csv = MakeFormat(Kind::kCsv);
  const CopyFormat binary = MakeFormat(Kind::kBinary);
  const CopyFormat csv_with_header = MakeFormat(Kind::kCsv, CopyFormat::Header::kPresent);
  const CopyFormat csv_with_match = MakeFormat(Kind::kCsv, CopyFormat::Header::kMatch);
  CopyFormat csv_with_escape = csv;
  csv_with_escape.escape = '\\';
  CopyFormat csv_with_forced_nulls = csv;
  csv_with_forced_nulls.columns[0].force_not_null = true;
  csv_with_forced_nulls.columns[1].force_null = true;
  const std::string binary_header = "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0"s;
  const std::string binary_row = "\0\2\0\0\0\1x\377\377\377\377"s;

  const struct {
    const CopyFormat& format;
    std::string data, expected;
  } test_cases[] = {
      {text, "1\tx\n2\t\\N\n", "[1][x];[2]NULL;"},
      {text, "1\t\r\n2\ty", "[1][];[2][y];"},
      {text, "1\tx\r2\ty\r", "[1][x];[2][y];"},
      {text, "\\t\\101\\x42\\xz\\\\N\\q\ta\\\tb\\\nc\n", "[\tABxz\\Nq][a\tb\nc];"},
      {text, "1\tx\r\n\\.\nignored", "[1][x];"},
      {text, "1\tx\\", "[1][x];"},
      {text, "1\tx\\.\n", "line 1: end-of-copy marker is not alone on its line"},
      {text, "1\tx\n2\ty\rz\n", "[1][x];line 2: literal carriage return found in data"},
      {text, "1\tx\n2\n", "[1][x];line 2: missing data for column \"b\""},
      {text, "1\tx\ty\n", "line 1: extra data after last expected column"},
      {csv, "1,\n\"\",\"a\"\"b,\nc\"\n", "[1]NULL;[][a\"b,\nc];"},
      {csv, "a\"b\"c,\"\\.\"\n\\.\n", "[abc][\\.];"},
      {csv, "a,b\n\\.", "[a][b];line 2: missing data for column \"b\""},
      {csv, "\xef\xbb\xbf\"1\",x\r\n", "[1][x];"},
      {csv, "1,\"x\ny\"\n2\n", "[1][x\ny];line 3: missing data for column \"b\""},
      {csv, "1,x\n2,\"y\n", "[1][x];line 2: unterminated CSV quoted field"},
      {csv, "1,x\r\n2,y\n", "[1][x];line 2: unquoted newline found in data"},
      {csv_with_escape, "\"a\\\"b\\\\\",c\\\n", "[a\"b\\][c\\];"},
      {csv_with_forced_nulls, ",\"\"\n", "[]NULL;"},
      {csv_with_header, "any header\n1,x\n", "[1][x];"},
      {csv_with_match,
       "\xef\xbb\xbf"
       "a,b\n1,x\n",
       "[1][x];"},
      {csv_with_match, "a,c\n",
       R"(line 1: column name mismatch in header line field 2: got "c", expected "b")"},
      {binary, binary_header + binary_row + "\377\377", "[x]NULL;"},
      {binary, binary_header + binary_row, "[x]NULL;"},
      {binary, binary_header + "\377\377x", "line 1: received copy data after EOF marker"},
      {binary, binary_header + binary_row + "\0\2\0"s,
       "[x]NULL;line 2: unexpected EOF in COPY data"},
      {binary, binary_header + "\0\3"s, "line 1: row field count is 3, expected 2"},
      {binary, binary_header + "\0\2\377\377\377\376"s, "line 1: invalid field size -2"},
      {binary, binary_header + "\0\2\177\0\0\0"s,
       "line 1: COPY row exceeds the limit of 268435456 bytes"},
      {binary, "1\tnot binary data\n", "line 1: COPY file signature not recognized"},
      {binary, "", "line 1: invalid COPY file header"},
  };
  for (const auto& test_case : test_cases) {
    for (size_t piece_size = 1; piece_size <= test_case.data.size() + 1; ++piece_size) {
      EXPECT_EQ(ReadAllRows(test_case.format, test_case.data, piece_size), test_case.expected)
          << testing::PrintToString(test_case.data) << " in pieces of " << piece_size;
    }
  }
}

std::string ConcatenateCopyData(std::string_view messages) {
  std::string data;
  while (const std::optional<Message> message = *PeekMessage(messages, messages.size())) {
    data += message->body;
    messages.remove_prefix(message->GetFramedSize());
  }
  return data;
}

TEST(CopyWriterTest, RandomRowsSurviveARoundTrip) {
  constexpr std::string_view kAlphabet = "\\.N\t\n\r\",x1\b";
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 3000; ++iteration) {
    CopyFormat format = MakeFormat(static_cast<Kind>(iteration % 3), CopyFormat::Header::kMatch);
    format.columns.resize(1 + random() % 2);
    if (random() % 2 == 0) format.escape = '\\';
    const CopyWriter writer(format);
    std::string messages;
    std::string expected;
    writer.WriteHeader(messages);
    for (int row_index = 0; row_index < 5; ++row_index) {
      std::vector<std::string> texts(format.columns.size());
      std::vector<CopyWriter::Field> fields;
      for (std::string& text : texts) {
        while (random() % 4 != 0) text += kAlphabet[random() % kAlphabet.size()];
        fields.push_back(random() % 5 == 0 ? CopyWriter::Field() : text);
      }
      writer.WriteRow(fields, /*is_first_row=*/row_index == 0, messages);
      expected += FormatRow(fields);
    }
    writer.WriteTrailer(/*has_rows=*/true, messages);
    ASSERT_EQ(ReadAllRows(format, ConcatenateCopyData(messages), 1 + random() % 40), expected)
        << "iteration " << iteration;
  }
}

}  // namespace
}  // namespace snapshard::pgwire
