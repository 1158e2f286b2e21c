#include "coordinator/session/state/client_connection.h"

#include <utility>

namespace snapshard {
namespace {

constexpr size_t kMaxIdleBufferCapacity = 4096;
constexpr size_t kMaxWriteSize = size_t{256} << 10;
constexpr size_t kMaxUnchargedInputSize = size_t{256} << 10;
constexpr size_t kMaxUnchargedOutputSize = size_t{1} << 20;

void ReleaseUnusedBuffer(std::string& buffer) {
  if (buffer.empty() && buffer.capacity() > kMaxIdleBufferCapacity) buffer.shrink_to_fit();
}

}  // namespace

ClientConnection::ClientConnection(EventLoop& loop, std::unique_ptr<ByteStream> stream,
                                   Function<void()> on_close)
    : stream_(std::move(stream)), on_close_(std::move(on_close)), has_event_(loop) {
  stream_->SetHandler(*this);
}

void ClientConnection::Close() {
  Flush();
  stream_.reset();
}

bool ClientConnection::ExtendInput() {
  ++input_generation_;
  if (has_checkpoint_ && read_offset_ - checkpoint_read_offset_ > kInputWindowSize) {
    RemoveCheckpoint();
  }
  const size_t obsolete_size = has_checkpoint_ ? checkpoint_read_offset_ : read_offset_;
  input_.erase(0, obsolete_size);
  discarded_size_ += obsolete_size;
  read_offset_ -= obsolete_size;
  checkpoint_read_offset_ = 0;
  // Handling a message copies it.
  const size_t size = input_.size() - read_offset_ + new_input_.size();
  input_charge_.SetSize(size > kMaxUnchargedInputSize ? static_cast<int64_t>(2 * size) : 0);
  if (new_input_.empty()) return false;

  if (input_.empty()) {
    input_.swap(new_input_);
  } else {
    input_.append(new_input_);
    new_input_.clear();
  }
  return true;
}

Status ClientConnection::CheckInputMemory() const {
  if (GetInput().size() > kMaxUnchargedInputSize &&
      ExceedsQueryMemoryShare(input_charge_.GetSize())) {
    return MakeQueryMemoryError();
  }
  return {};
}

Condition::Awaiter ClientConnection::WaitForInput() {
  if (std::exchange(is_input_paused_, false) && IsOpen()) stream_->SetInputPaused(false);
  ReleaseUnusedBuffer(input_);
  ReleaseUnusedBuffer(new_input_);
  ReleaseUnusedBuffer(output_);
  return has_event_.Wait();
}

void ClientConnection::ChargeOutput() {
  if (output_.size() > kMaxUnchargedOutputSize)
    output_charge_.SetSize(static_cast<int64_t>(output_.size() - kMaxUnchargedOutputSize));
}

void ClientConnection::Flush() {
  if (IsOpen() && !output_.empty()) stream_->Write(std::string_view(output_).substr(flushed_size_));
  flushed_size_ = 0;
  output_.clear();
  output_charge_.SetSize(0);
  RemoveCheckpoint();
}

Task<> ClientConnection::DrainOutput() {
  // Copying and encrypting a wide row at once would hold the loop.
  while (IsOpen() && output_.size() - flushed_size_ > kMaxWriteSize) {
    RemoveCheckpoint();
    stream_->Write(std::string_view(output_).substr(flushed_size_, kMaxWriteSize));
    flushed_size_ += kMaxWriteSize;
    while (IsCongested()) co_await has_event_.Wait();
  }
  Flush();
  static_assert(kOutputWindowSize >= ByteStream::kDrainThreshold);
  while (IsCongested()) co_await has_event_.Wait();
}

void ClientConnection::SetCheckpoint(uint64_t input_position) {
  has_checkpoint_ = input_position >= discarded_size_;
  checkpoint_read_offset_ = input_position - discarded_size_;
  checkpoint_output_size_ = output_.size();
}

void ClientConnection::RewindInput() {
  CHECK(has_checkpoint_);
  read_offset_ = checkpoint_read_offset_;
}

void ClientConnection::RetractOutput(std::string_view suffix) {
  const size_t kept_size = std::max(flushed_size_, has_checkpoint_ ? checkpoint_output_size_ : 0);
  if (output_.ends_with(suffix) && output_.size() - suffix.size() >= kept_size)
    output_.resize(output_.size() - suffix.size());
}

void ClientConnection::HandleInput(std::string_view bytes) {
  new_input_.append(bytes);
  if (new_input_.size() >= kInputWindowSize && !std::exchange(is_input_paused_, true)) {
    stream_->SetInputPaused(true);
  }
  has_event_.NotifyAll();
}

void ClientConnection::HandleClose(const Status& /*reason*/) {
  stream_.reset();
  on_close_();
}

}  // namespace snapshard
