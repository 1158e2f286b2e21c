#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "common/hash_map.h"
#include "coordinator/session/protocol/message_queue.h"
#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Sets `message.parsed_text` of a Parse, unless its text is too large for the loop's cache.
Status ParseAhead(SessionState& session, ClientMessage& message);

// Predicts, from input that has already arrived, how the current transaction goes on. It changes
// nothing in the session.
class Lookahead {
 public:
  using Statements = std::span<const std::shared_ptr<ParsedStatement>>;

  // Reads the unconsumed `messages` from `first_index` on. `unnamed_statement` is the one at that
  // point, or null for the session's current one.
  Lookahead(SessionState& session, MessageQueue& messages, size_t first_index = 0,
            const PreparedStatement* unnamed_statement = nullptr)
      : session_(session), messages_(&messages), message_index_(first_index) {
    if (unnamed_statement != nullptr)
      statement_steps_[""] = ClassifyStatement(unnamed_statement->statement.get());
  }
  // Reads the rest of a simple query.
  Lookahead(SessionState& session, Statements remaining_statements)
      : session_(session), remaining_statements_(remaining_statements) {}

  // Call one of these, once.

  // Whether the transaction commits before any other statement runs.
  bool IsCommitNext();
  // Whether, in addition, no message that can fail precedes that commit.
  bool IsCommitUnconditional() { return IsCommitNext() && !has_fallible_message_; }
  // Whether the transaction ends before the client gets any further result.
  bool IsRestOfTransactionReceived();

 private:
  enum class Step : uint8_t {
    kBegin,
    kCommit,
    kRollback,
    kOtherStatement,
    kEndOfBatch,  // Sync, or the end of a simple query.
    kUnknown,     // The input ends, or the client asks for results.
  };

  static Step ClassifyStatement(const ParsedStatement* statement);
  Step ReadStep();
  // Returns nullopt for a message that executes nothing.
  Result<std::optional<Step>> InterpretMessage(ClientMessage& message);

  SessionState& session_;
  std::optional<Statements> remaining_statements_;
  MessageQueue* messages_ = nullptr;
  size_t message_index_ = 0;
  bool has_fallible_message_ = false;
  // What the messages read so far define.
  HashMap<std::string_view, Step, StringHash> statement_steps_;
  std::string_view bound_portal_name_;
  std::optional<Step> bound_portal_step_;
};

}  // namespace snapshard
