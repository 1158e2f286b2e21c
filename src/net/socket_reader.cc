#include "net/socket_reader.h"

#include "net/socket_address.h"

namespace snapshard {

std::optional<std::string_view> SocketReader::Read(int socket, std::span<char> buffer) {
  const ssize_t size =
      recv(socket, buffer.data(), buffer.size(), defers_acknowledgements_ ? MSG_PEEK : 0);
  if (size < 0) return std::nullopt;
  std::string_view bytes(buffer.data(), size);
  if (!defers_acknowledgements_ || size == 0) return bytes;

  bytes.remove_prefix(retained_size_);
  SetRetainedSize(socket, bytes.empty() ? 0 : 1);
  // On a TCP socket, MSG_TRUNC discards the bytes without copying them.
  recv(socket, buffer.data(), size - retained_size_, MSG_TRUNC);
  // The retained byte hides the end of the stream, and any error.
  return bytes.empty() ? Read(socket, buffer) : bytes;
}

void SocketReader::PrepareToClose(int socket) {
  char byte = 0;
  if (std::exchange(retained_size_, 0) > 0) recv(socket, &byte, 1, 0);
}

void SocketReader::SetRetainedSize(int socket, size_t size) {
  if (std::exchange(retained_size_, size) == size) return;
  SetSocketOption(socket, SOL_SOCKET, SO_RCVLOWAT, size + 1);  // The threshold of EPOLLIN.
}

}  // namespace snapshard
