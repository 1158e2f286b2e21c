#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "common/functional.h"
#include "common/query_memory.h"
#include "common/task.h"
#include "net/byte_stream.h"
#include "runtime/event_loop.h"

namespace snapshard {

// The input and output buffers of a session. Output stays here until Flush(), and input is kept
// from a checkpoint on, so that a transaction of which the client has seen nothing can run again.
//
// It does not report the end of the connection to waiting coroutines: the owner destroys them.
class ClientConnection final : private ByteStreamHandler {
 public:
  // Reading pauses at this much unprocessed input, and a checkpoint keeps no more than this.
  static constexpr size_t kInputWindowSize = size_t{1} << 20;
  // Output is flushed at this size, and its producer waits while the socket's queue is larger.
  static constexpr size_t kOutputWindowSize = size_t{64} << 10;

  ClientConnection(EventLoop& loop, std::unique_ptr<ByteStream> stream, Function<void()> on_close);

  // Requires: IsOpen().
  ByteStream& GetStream() { return *stream_; }
  bool IsOpen() const { return stream_ != nullptr; }
  // Flushes the output as far as the socket accepts it. Does not call `on_close`.
  void Close();

  // Views of the input stay valid until ExtendInput() or WaitForInput().
  std::string_view GetInput() const { return std::string_view(input_).substr(read_offset_); }
  void ConsumeInput(size_t size) { read_offset_ += size; }
  // The number of bytes consumed since the connection was opened.
  uint64_t GetInputPosition() const { return discarded_size_ + read_offset_; }
  // The position at the end of GetInput().
  uint64_t GetInputEndPosition() const { return discarded_size_ + input_.size(); }
  // Changes whenever views of the input become invalid.
  uint64_t GetInputGeneration() const { return input_generation_; }
  // Appends what has arrived since the last call to GetInput(). Returns false if that is nothing.
  bool ExtendInput();
  // Fails with 53200 if the node has no memory for more of the incomplete message in GetInput().
  Status CheckInputMemory() const;
  // Requires: ExtendInput() has just returned false.
  Condition::Awaiter WaitForInput();

  std::string& GetOutput() { return output_; }
  // Counts a large output as query memory until it is flushed.
  void ChargeOutput();
  // Also removes the checkpoint.
  void Flush();
  // Keeps output that DrainOutput() has begun to write, because that may end within a message.
  void DiscardOutput() {
    if (flushed_size_ == 0) output_.clear();
  }
  // Removes `suffix` from the end of the output, unless it is not there, or a part of it was
  // flushed or precedes the checkpoint.
  void RetractOutput(std::string_view suffix);
  // The output before the checkpoint belongs to earlier transactions, and does not count.
  bool IsOutputFull() const {
    return output_.size() >=
           kOutputWindowSize +
               (has_checkpoint_ ? std::min(checkpoint_output_size_, kOutputWindowSize) : 0);
  }
  // Whether the client reads more slowly than output is produced.
  bool IsCongested() const { return IsOpen() && stream_->GetQueuedSize() >= kOutputWindowSize; }
  // Flushes, and waits until !IsCongested().
  Task<> DrainOutput();

  // Records the output size and `input_position`, unless that input was already discarded.
  void SetCheckpoint(uint64_t input_position);
  // Whether there is a checkpoint that consuming all of GetInput() does not remove.
  bool CanRewindAllInput() const {
    return has_checkpoint_ && input_.size() - checkpoint_read_offset_ <= kInputWindowSize;
  }
  void RemoveCheckpoint() { has_checkpoint_ = false; }
  bool HasCheckpoint() const { return has_checkpoint_; }
  // Restores the input since the checkpoint. Requires: HasCheckpoint().
  void RewindInput();

 private:
  void HandleInput(std::string_view bytes) override;
  void HandleDrain() override { has_event_.NotifyAll(); }
  void HandlePeerShutdown() override { HandleClose({}); }
  void HandleClose(const Status& reason) override;

  std::unique_ptr<ByteStream> stream_;
  Function<void()> on_close_;
  Condition has_event_;
  std::string input_;
  MemoryCharge input_charge_;
  MemoryCharge output_charge_;
  // Separate from `input_`, into which a suspended coroutine may hold views.
  std::string new_input_;
  std::string output_;
  size_t flushed_size_ = 0;  // The prefix of `output_` that DrainOutput() has written.
  uint64_t discarded_size_ = 0;
  uint64_t input_generation_ = 0;
  size_t read_offset_ = 0;
  size_t checkpoint_read_offset_ = 0;
  size_t checkpoint_output_size_ = 0;
  bool has_checkpoint_ = false;
  bool is_input_paused_ = false;
};

}  // namespace snapshard
