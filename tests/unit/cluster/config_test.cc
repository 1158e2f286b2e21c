#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "cluster/config_file.h"
#include "cluster/placement.h"

namespace snapshard::cluster {
namespace {

constexpr std::string_view kFile = "/etc/snapshard/cluster.toml";

std::string MakeConfigText() {
  const Topology topology = {.group_count = 2, .coordinator_count = 1, .hosts = {"a", "b", "::2"}};
  return FormatConfig({.cluster_id = 0xfedcba9876543210,
                       .log_directory = "ü \"\\",
                       .nodes = *PlaceNodes(topology)});
}

TEST(ConfigTest, ReadsWhatItWritesInAnyEditorsEncoding) {
  const std::string text = MakeConfigText();
  for (const std::string& variant :
       {text, "\xef\xbb\xbf" + text, absl::StrReplaceAll(text, {{"\n", "\r\n"}})}) {
    const Config config = *ParseConfig(variant, kFile);
    EXPECT_EQ(FormatConfig(config), text);
    EXPECT_EQ(config.GetGroupCount(), 2);
    EXPECT_EQ(config.GetLogFile({}), "/etc/snapshard/ü \"\\/manager-0.log");
  }
}

TEST(ConfigTest, MembersShareAHostOnlyIfAllDo) {
  Config config = {.nodes = *PlaceNodes({.hosts = {"127.0.0.1"}})};
  for (auto& [node_id, node] : config.nodes) node.host = "a";
  EXPECT_TRUE(ParseConfig(FormatConfig(config), kFile).IsOk());
  config.nodes.begin()->second.host = "b";
  EXPECT_THAT(ParseConfig(FormatConfig(config), kFile).GetStatus().ToString(),
              testing::HasSubstr("are both on host a"));
}

TEST(ConfigTest, ErrorsNameTheLineAndTheKey) {
  const struct {
    std::string original, replacement, expected_error;
    std::string line_text;  // Its first occurrence is in the line that the error names, if any.
  } kTestCases[] = {
      {"format_version = 1", "format_version = 2\nnew_key = 1", ": key format_version is 2, but",
       "format_version"},
      {"format_version = 1", "", ": key format_version is missing", "format_version"},
      {"\"fedcba9876543210\"", "\"fedcba987654321g\"", ": key cluster_id must be 16 hex",
       "cluster_id"},
      {"\"data\"", "data", ": Error while parsing", "data_directory"},
      {"\"data\"", "7", ": key data_directory must be a non-empty string", "data_directory"},
      {"data_directory", "data_dir", ": unknown key data_dir", "data_directory"},
      {"tls = true", "tls = \"no\"", ": key require_client_tls must be true or false",
       "require_client_tls"},
      {"loop_count = 0", "loop_count = 129", ": key event_loop_count must be an integer from 0",
       "event_loop_count"},
      {"loop_count = 0", "loop_count = 1.0", ": key event_loop_count must be an integer",
       "event_loop_count"},
      {"\nport = 7433", "\nprot = 7433", ": unknown key nodes.manager-0.prot", "port = 7433"},
      {"\nport = 7433", "\nport = 0", ": key nodes.manager-0.port must be an integer from 1",
       "port = 7433"},
      {"\nport = 7433", "", ": key nodes.manager-0.port is missing", "[nodes.manager-0]"},
      {"\nport = 7433", "\nport = 7434", ": manager-0 and manager-0 both use a:7434",
       "[nodes.manager-0]"},
      {"\"a\"", "\"a:1\"", ": key nodes.manager-0.host must be a host name", "host = \"a\""},
      {"manager-0]", "manager-3]", ": invalid node name \"manager-3\"", "[nodes.manager-0]"},
      {"manager-0]", "manager-00]", ": invalid node name", "[nodes.manager-0]"},
      {"manager-1]", "manager-0]", ": Error while parsing table header: cannot redefine",
       "[nodes.manager-1]"},
      {"data-1-2]", "data-2-2]", ": table [nodes.data-1-2] is missing"},
      {"sql_port = 7432", "", ": key nodes.coordinator-0.sql_port is missing",
       "[nodes.coordinator-0]"},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.replacement);
    std::string text = MakeConfigText();
    std::string location(kFile);
    if (!test_case.line_text.empty()) {
      location += fmt::format(
          ":{}", 1 + std::ranges::count(text.substr(0, text.find(test_case.line_text)), '\n'));
    }
    text.replace(text.find(test_case.original), test_case.original.size(), test_case.replacement);
    EXPECT_THAT(ParseConfig(text, kFile).GetStatus().ToString(),
                testing::HasSubstr(location + test_case.expected_error));
  }
}

}  // namespace
}  // namespace snapshard::cluster
