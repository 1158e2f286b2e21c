#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/session/harness/sql_cluster.h"

namespace snapshard::simulation {

// Sends arbitrary input to a session, and panics if a reply is malformed or an internal error, or
// if the session or its locks outlive the connection.
//
// An input is a list of records separated by kRecordSeparator. A record is a message's type and
// body, to which the fuzzer adds the length, so that mutations get past the framing. Three types
// are special: '!' sends its body as it is, '.' lets the server run, and an initial '^' skips the
// login.
class ProtocolFuzzer {
 public:
  static constexpr char kRecordSeparator = '\x1e';

  // Valid inputs that cover the protocol's flows.
  static std::vector<std::string> GetSeedInputs();

  // Returns the summaries of the replies.
  std::string RunInput(std::string_view input);

 private:
  std::unique_ptr<SqlCluster> cluster_;
  size_t input_count_ = 0;
};

}  // namespace snapshard::simulation
