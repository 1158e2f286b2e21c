#pragma once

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

  Status Add(sql::ast::ChannelCommand command) {
    if (command.kind == sql::ast::ChannelCommand::Kind::kNotify &&
        (command.channel.empty() || command.channel.size() > sql::kMaxNameSize ||
         command.payload.size() > kMaxPayloadSize))
      return MakeError(sql_state::kInvalidParameterValue,
                       "a channel name must have 1 to {} bytes, and a payload at most {} bytes",
                       sql::kMaxNameSize, kMaxPayloadSize);
    const size_t size =
        GetTotalSize() + sizeof(command) + command.channel.size() + command.payload.size();
    if (size > kMaxTotalSize)
      return MakeError(sql_state::kProgramLimitExceeded,
                       "the notifications of a transaction exceed the limit of {} bytes",
                       kMaxTotalSize);
    if (ExceedsQueryMemoryShare(static_cast<int64_t>(size))) return MakeQueryMemoryError();
    charge_.SetSize(static_cast<int64_t>(size));
    commands_.push_back(std::move(command));
    return {};
  }

  const std::vector<sql::ast::ChannelCommand>& GetCommands() const { return commands_; }
  State SaveState() const { return {commands_.size(), GetTotalSize()}; }
  void RestoreState(State state) {
    commands_.resize(state.command_count);
    charge_.SetSize(static_cast<int64_t>(state.total_size));
  }

 private:
  size_t GetTotalSize() const { return charge_.GetSize(); }

  std::vector<sql::ast::ChannelCommand> commands_;
  MemoryCharge charge_;
};

}  // namespace snapshard
