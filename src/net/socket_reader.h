#pragma once

#include <optional>
#include <span>
#include <string_view>

namespace snapshard {

// Reads one non-blocking socket, optionally without provoking acknowledgement packets.
//
// Linux sends a separate acknowledgement when a read empties the receive queue after two small
// segments (tcp_cleanup_rbuf). On a busy link, a third of all packets are of that kind. So the last
// byte is only peeked at, and the acknowledgement leaves with the next output or the kernel's
// timer.
class SocketReader {
 public:
  // Requires: the socket is a TCP socket.
  void DeferAcknowledgements() { defers_acknowledgements_ = true; }

  // Returns the new bytes within `buffer`, which are none at the end of the stream, or nothing
  // with errno set.
  std::optional<std::string_view> Read(int socket, std::span<char> buffer);
  // Closing a socket with unread input would reset the connection, and discard its output.
  void PrepareToClose(int socket);

 private:
  void SetRetainedSize(int socket, size_t size);

  bool defers_acknowledgements_ = false;
  size_t retained_size_ = 0;  // The returned bytes that are still in the receive queue: 0 or 1.
};

}  // namespace snapshard
