#pragma once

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

  Status Add(sql::ast::ChannelCommand command) {
    if (command.kind == sql::ast::ChannelCommand::Kind::kNotify &&
        (command.channel.empty() || command.channel.size() > sql::kMaxNameSize ||
         command.payload.size() > kMaxPayloadSize))
      return MakeError(sql_state::kInvalidParameterValue,
                       "a channel name must have 1 to {} bytes, and a payload at most {} bytes",
                       sql::kMaxNameSize, kMaxPayloadSize);
    const size_t size =
        total_size_ + sizeof(command) + command.channel.size() + command.payload.size();
    if (size > kMaxTotalSize)
      return MakeError(sql_state::kProgramLimitExceeded,
                       "the notifications of a transaction exceed the limit of {} bytes",
                       kMaxTotalSize);
    total_size_ = size;
    commands_.push_back(std::move(command));
    return {};
  }

  const std::vector<sql::ast::ChannelCommand>& GetCommands() const { return commands_; }
  State SaveState() const { return {commands_.size(), total_size_}; }
  void RestoreState(State state) {
    commands_.resize(state.command_count);
    total_size_ = state.total_size;
  }

 private:
  std::vector<sql::ast::ChannelCommand> commands_;
  size_t total_size_ = 0;
};

}  // namespace snapshard
