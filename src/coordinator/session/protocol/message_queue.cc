#include "coordinator/session/protocol/message_queue.h"

namespace snapshard {
namespace {

constexpr size_t kMaxSpareMessageCount = 1024;
constexpr size_t kMaxSpareListSize = 256;

// Reusing a message reuses its vectors, and an idle session holds none.
thread_local std::vector<std::unique_ptr<ClientMessage>> spare_messages;

std::unique_ptr<ClientMessage> AllocateMessage() {
  if (spare_messages.empty()) return std::make_unique<ClientMessage>();
  std::unique_ptr<ClientMessage> message = std::move(spare_messages.back());
  spare_messages.pop_back();
  return message;
}

void FreeMessage(std::unique_ptr<ClientMessage> message) {
  if (spare_messages.size() == kMaxSpareMessageCount ||
      message->bind.parameters.capacity() > kMaxSpareListSize) {
    return;
  }
  message->parsed_text.reset();
  message->prepared.reset();
  message->portal.reset();
  spare_messages.push_back(std::move(message));
}

Status DecodeBody(ClientMessage& message) {
  if (message.type == pgwire::frontend::kParse)
    return pgwire::DecodeParse(message.body, message.parse);
  if (message.type == pgwire::frontend::kBind)
    return pgwire::DecodeBind(message.body, message.bind);
  if (message.type == pgwire::frontend::kExecute) {
    ASSIGN_OR_RETURN(message.execute, pgwire::DecodeExecute(message.body));
  }
  return {};
}

}  // namespace

Result<ClientMessage*> MessageQueue::TakeMessage() {
  DiscardStaleMessages();
  if (next_index_ == messages_.size() ||
      next_index_ >= std::max(kMaxSpareListSize, messages_.size() / 2)) {
    for (size_t index = 0; index < next_index_; ++index) FreeMessage(std::move(messages_[index]));
    messages_.erase(messages_.begin(), messages_.begin() + std::exchange(next_index_, 0));
  }
  if (messages_.empty()) {
    if (messages_.capacity() > kMaxSpareListSize) messages_.shrink_to_fit();
    ASSIGN_OR_RETURN(const bool has_message, DecodeMessage());
    if (!has_message) return nullptr;
  }
  ClientMessage* message = messages_[next_index_++].get();
  connection_.ConsumeInput(message->GetFramedSize());
  input_position_ += message->GetFramedSize();
  decoded_size_ -= message->GetFramedSize();
  return message;
}

ClientMessage* MessageQueue::PeekMessage(size_t index) {
  DiscardStaleMessages();
  while (next_index_ + index >= messages_.size()) {
    const Result<bool> has_message = DecodeMessage();
    if (!has_message.IsOk() || !*has_message) return nullptr;
  }
  return messages_[next_index_ + index].get();
}

void MessageQueue::Clear() {
  for (std::unique_ptr<ClientMessage>& message : messages_) FreeMessage(std::move(message));
  messages_.clear();
  next_index_ = 0;
  decoded_size_ = 0;
  input_generation_ = connection_.GetInputGeneration();
  input_position_ = connection_.GetInputPosition();
}

void MessageQueue::DiscardStaleMessages() {
  if (input_generation_ != connection_.GetInputGeneration() ||
      input_position_ != connection_.GetInputPosition()) {
    Clear();
  }
}

Result<bool> MessageQueue::DecodeMessage() {
  ASSIGN_OR_RETURN(
      const std::optional<pgwire::Message> frame,
      pgwire::PeekMessage(connection_.GetInput().substr(decoded_size_), pgwire::kMaxMessageSize));
  if (!frame) return false;
  ClientMessage& message = *messages_.emplace_back(AllocateMessage());
  static_cast<pgwire::Message&>(message) = *frame;
  message.status = DecodeBody(message);
  decoded_size_ += frame->GetFramedSize();
  return true;
}

}  // namespace snapshard
