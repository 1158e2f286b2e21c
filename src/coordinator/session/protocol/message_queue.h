#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "coordinator/session/state/client_connection.h"
#include "coordinator/session/state/portal.h"
#include "pgwire/frontend_messages.h"
#include "pgwire/message_reader.h"

namespace snapshard {

// A client's message, with the results of the work that was done on it before its turn.
struct ClientMessage : pgwire::Message {
  // Of decoding the body into the member for its type. Other types are not decoded.
  Status status;
  pgwire::ParseMessage parse;
  pgwire::BindMessage bind;
  pgwire::ExecuteMessage execute;

  // Each is null until it is first needed.
  std::shared_ptr<const ParsedText> parsed_text;  // Of a Parse.
  std::shared_ptr<PreparedStatement> prepared;    // Of a Parse.
  std::shared_ptr<Portal> portal;                 // Of a Bind. It may have started.
};

// Decodes each message of a connection's input once, when it is first taken or looked at. The
// messages refer to the input, so they are valid only until ClientConnection::ExtendInput().
class MessageQueue {
 public:
  explicit MessageQueue(ClientConnection& connection) : connection_(connection) {}

  // Consumes the next message, and invalidates the previous one. Returns null if it is incomplete.
  Result<ClientMessage*> TakeMessage();
  // Returns the unconsumed message with the 0-based `index`, or null if the input ends before it or
  // has invalid framing.
  ClientMessage* PeekMessage(size_t index);
  // Discards all messages with their portals. The unconsumed input stays, and is decoded again.
  void Clear();

 private:
  // Calls Clear() if the input was extended, rewound, or consumed by COPY.
  void DiscardStaleMessages();
  // Returns false if the input has no further complete message.
  Result<bool> DecodeMessage();

  ClientConnection& connection_;
  std::vector<std::unique_ptr<ClientMessage>> messages_;
  size_t next_index_ = 0;
  // The connection's input generation, and its position at `next_index_`.
  uint64_t input_generation_ = 0;
  uint64_t input_position_ = 0;
  size_t decoded_size_ = 0;  // Of the messages from `next_index_` on.
};

}  // namespace snapshard
