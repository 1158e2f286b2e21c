#pragma once

// The commands that only a connection with replication=database accepts.

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "txn/change_log_protocol.h"

namespace snapshard {

struct ReplicationCommand {
  enum class Kind : uint8_t { kIdentifySystem, kCreateSlot, kDropSlot, kStartReplication };

  Kind kind = Kind::kIdentifySystem;
  std::string tag;
  std::string slot_name;
  std::string plugin;
  bool is_temporary = false;
  bool waits = false;
  Lsn start_lsn = 0;
  // An option without a value is "true". The keywords of the old syntax become options.
  std::map<std::string, std::string> options;
};

bool IsReplicationCommand(std::string_view text);
// Requires: IsReplicationCommand(text).
Result<ReplicationCommand> ParseReplicationCommand(std::string_view text);

Result<Lsn> ParseLsn(std::string_view text);
// Parses identifiers that are separated by commas.
Result<std::vector<std::string>> ParsePublicationNames(std::string_view text);

}  // namespace snapshard
