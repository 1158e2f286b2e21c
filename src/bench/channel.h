#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "common/codec.h"
#include "common/status.h"
#include "files/file_descriptor.h"

namespace snapshard::bench {

// One end of a blocking message pipe between the main process and a worker thread.
class Channel {
 public:
  static Result<std::pair<Channel, Channel>> CreatePair();

  // A failure is not reported: it means that the peer has ended, which Receive() reports.
  template <typename Message>
  void Send(const Message& message) {
    SendBytes(Encode(message));
  }

  template <typename Message>
  Result<Message> Receive() {
    ASSIGN_OR_RETURN(const std::string bytes, ReceiveBytes());
    return Decode<Message>(bytes);
  }

 private:
  explicit Channel(int descriptor) : descriptor_(descriptor) {}

  void SendBytes(std::string_view bytes);
  Result<std::string> ReceiveBytes();
  Result<std::string> ReceiveExactly(size_t size);

  FileDescriptor descriptor_;
};

}  // namespace snapshard::bench
