#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/query_memory.h"
#include "sql/parser/ast_session.h"
#include "sql/types/type.h"

namespace snapshard {

// The LISTEN, UNLISTEN and NOTIFY commands of one transaction, which take effect at its commit.
class ChannelCommands {
 public:
  static constexpr size_t kMaxPayloadSize = 7999;  // As in PostgreSQL.
  static constexpr size_t kMaxTotalSize = size_t{16} << 20;

  // What a savepoint restores.
  struct State {
    size_t command_count = 0;
    size_t total_size = 0;
  };

  // Ignores a NOTIFY that equals an earlier one.
  Status Add(sql::ast::ChannelCommand command) {
    const bool is_notification = command.kind == sql::ast::ChannelCommand::Kind::kNotify;
    if (is_notification && (command.channel.empty() || command.channel.size() > sql::kMaxNameSize ||
                            command.payload.size() > kMaxPayloadSize))
      return MakeError(sql_state::kInvalidParameterValue,
                       "a channel name must have 1 to {} bytes, and a payload at most {} bytes",
                       sql::kMaxNameSize, kMaxPayloadSize);
    const size_t hash = ComputeHash(command);
    const auto [first, last] = notification_indexes_.equal_range(hash);
    if (is_notification && std::any_of(first, last, [&](const auto& entry) {
          const sql::ast::ChannelCommand& earlier = commands_[entry.second];
          return earlier.channel == command.channel && earlier.payload == command.payload;
        }))
      return {};
    const size_t size =
        GetTotalSize() + sizeof(command) + command.channel.size() + command.payload.size();
    if (size > kMaxTotalSize)
      return MakeError(sql_state::kProgramLimitExceeded,
                       "the notifications of a transaction exceed the limit of {} bytes",
                       kMaxTotalSize);
    if (ExceedsQueryMemoryShare(static_cast<int64_t>(size))) return MakeQueryMemoryError();
    charge_.SetSize(static_cast<int64_t>(size));
    if (is_notification) notification_indexes_.emplace(hash, commands_.size());
    commands_.push_back(std::move(command));
    return {};
  }

  const std::vector<sql::ast::ChannelCommand>& GetCommands() const { return commands_; }
  State SaveState() const { return {commands_.size(), GetTotalSize()}; }
  void RestoreState(State state) {
    for (; commands_.size() > state.command_count; commands_.pop_back()) {
      if (commands_.back().kind != sql::ast::ChannelCommand::Kind::kNotify) continue;
      // Equal hashes are in the order of their insertion.
      notification_indexes_.erase(
          std::prev(notification_indexes_.upper_bound(ComputeHash(commands_.back()))));
    }
    charge_.SetSize(static_cast<int64_t>(state.total_size));
  }

 private:
  static size_t ComputeHash(const sql::ast::ChannelCommand& command) {
    const std::hash<std::string> hash_string;
    return 31 * hash_string(command.channel) + hash_string(command.payload);
  }
  size_t GetTotalSize() const { return charge_.GetSize(); }

  std::vector<sql::ast::ChannelCommand> commands_;
  std::multimap<size_t, size_t> notification_indexes_;  // Into `commands_`, by hash.
  MemoryCharge charge_;
};

}  // namespace snapshard
