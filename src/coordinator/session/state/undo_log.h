#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "coordinator/session/state/channel_commands.h"
#include "coordinator/session/state/client_connection.h"
#include "coordinator/session/state/portal.h"
#include "coordinator/session/variables/variables.h"
#include "sql/catalog/sequence_state.h"
#include "sql/executor/pending_checks.h"

namespace snapshard {

// What a transaction has set or queued in its session, beside the variables and the portals.
struct TransactionEffects {
  struct Modes {
    IsolationLevel isolation_level = IsolationLevel::kRepeatableRead;
    bool is_read_only = false;
    bool is_deferrable = false;  // Only shown.
  };

  Modes modes;
  std::unique_ptr<sql::PendingChecks>
      pending_checks;  // Null until a deferrable constraint is used.
  ChannelCommands channel_commands;
};

// Restores the state of a session, for every kind of rollback. The Transaction undoes the rows.
// New state that is cheap to copy becomes a member of Mark.
class UndoLog {
 public:
  enum class Extent : uint8_t {
    kSavepoint,  // The variables, the TransactionEffects and the portals.
    // The client must not notice the following two. So they also undo its output and currval(),
    kStatement,  // but a restart keeps the portals, among which is its own,
    kAttempt,    // and a retry also undoes the changes of RecordChange().
  };

  struct Mark {
    Extent extent = Extent::kAttempt;
    SessionVariables::State variables;
    TransactionEffects::Modes modes;
    sql::PendingChecks::State pending_checks;
    ChannelCommands::State channel_commands;
    uint64_t portal_serial_number = 0;
    std::shared_ptr<const sql::SequenceState::CurrentValues> sequence_values;
    size_t output_size = 0;
    uint64_t irreversible_effect_count = 0;
  };

  // The arguments outlive this object.
  UndoLog(ClientConnection& connection, SessionVariables& variables, Portals& portals,
          sql::SequenceState& sequences, TransactionEffects& effects)
      : connection_(connection),
        variables_(variables),
        portals_(portals),
        sequences_(sequences),
        effects_(effects) {}

  Mark CreateMark(Extent extent);
  void UndoTo(const Mark& mark);

  // A transaction starts with the message at `input_position`. It can be retried for as long as the
  // connection has that checkpoint.
  void StartAttempt(uint64_t input_position);
  // `undo` reverts a change that only a retry undoes, such as a Parse or a session-level lock.
  void RecordChange(Function<void()> undo);
  // Frees what those changes hold, such as the quota of a closed statement. No retry may follow.
  void DiscardChanges() { changes_.clear(); }
  // Requires: the connection has its checkpoint.
  void UndoAttempt();

  // No statement that is running can restart after this.
  void RecordIrreversibleEffect() { ++irreversible_effect_count_; }
  bool CanRestart(const Mark& mark) const {
    return mark.irreversible_effect_count == irreversible_effect_count_;
  }

 private:
  ClientConnection& connection_;
  SessionVariables& variables_;
  Portals& portals_;
  sql::SequenceState& sequences_;
  TransactionEffects& effects_;
  Mark attempt_mark_;
  std::vector<Function<void()>> changes_;  // Since `attempt_mark_`.
  uint64_t irreversible_effect_count_ = 0;
};

}  // namespace snapshard
