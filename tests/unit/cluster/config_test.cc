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

TEST(ConfigTest, ErrorsNameTheLineAndTheKey) {
  const struct {
    std::string original, replacement, expected_error;
  } kTestCases[] = {
      {"format_version = 1", "format_version = 2\nnew_key = 1", ":1: key format_version is 2, but"},
      {"format_version = 1", "", ":1: key format_version is missing"},
      {"\"fedcba9876543210\"", "\"fedcba987654321g\"", ":2: key cluster_id must be 16 hex"},
      {"\"data\"", "data", ":4: Error while parsing"},
      {"\"data\"", "7", ":4: key data_directory must be a non-empty string"},
      {"data_directory", "data_dir", ":4: unknown key data_dir"},
      {"tls = true", "tls = \"no\"", ":10: key require_client_tls must be true or false"},
      {"loop_count = 0", "loop_count = 129", ":12: key event_loop_count must be an integer from 0"},
      {"loop_count = 0", "loop_count = 1.0", ":12: key event_loop_count must be an integer"},
      {"\nport = 7433", "\nprot = 7433", ":23: unknown key nodes.manager-0.prot"},
      {"\nport = 7433", "\nport = 0", ":23: key nodes.manager-0.port must be an integer from 1"},
      {"\nport = 7433", "", ":21: key nodes.manager-0.port is missing"},
      {"\nport = 7433", "\nport = 7434", ":21: manager-0 and manager-0 both use a:7434"},
      {"\"a\"", "\"a:1\"", ":22: key nodes.manager-0.host must be a host name"},
      {"manager-0]", "manager-3]", ":21: invalid node name \"manager-3\""},
      {"manager-0]", "manager-00]", ":21: invalid node name"},
      {"manager-1]", "manager-0]", ":26: Error while parsing table header: cannot redefine"},
      {"data-1-2]", "data-2-2]", ": table [nodes.data-1-2] is missing"},
      {"sql_port = 7432", "", ":66: key nodes.coordinator-0.sql_port is missing"},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.replacement);
    std::string text = MakeConfigText();
    text.replace(text.find(test_case.original), test_case.original.size(), test_case.replacement);
    EXPECT_THAT(ParseConfig(text, kFile).GetStatus().ToString(),
                testing::HasSubstr(std::string(kFile) + test_case.expected_error));
  }
}

}  // namespace
}  // namespace snapshard::cluster
