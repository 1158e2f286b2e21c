#include "bench/channel.h"

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <system_error>

#include "pgwire/message_reader.h"
#include "pgwire/message_writer.h"

namespace snapshard::bench {

Result<std::pair<Channel, Channel>> Channel::CreatePair() {
  std::array<int, 2> descriptors{};
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()) != 0) {
    return MakeError(sql_state::kSystemError, "cannot create a socket pair: {}",
                     std::system_category().message(errno));
  }
  return std::pair(Channel(descriptors[0]), Channel(descriptors[1]));
}

void Channel::SendBytes(std::string_view bytes) {
  std::string frame;
  pgwire::AppendValue(frame, bytes);
  for (std::string_view unsent = frame; !unsent.empty();) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(send(descriptor_.Get(), unsent.data(), unsent.size(), MSG_NOSIGNAL));
    if (size < 0) return;
    unsent.remove_prefix(size);
  }
}

Result<std::string> Channel::ReceiveBytes() {
  ASSIGN_OR_RETURN(const std::string header, ReceiveExactly(sizeof(uint32_t)));
  return ReceiveExactly(pgwire::MessageReader(header).ReadInteger<uint32_t>());
}

Result<std::string> Channel::ReceiveExactly(size_t size) {
  std::string bytes(size, '\0');
  for (size_t offset = 0; offset < size;) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(read(descriptor_.Get(), &bytes[offset], size - offset));
    if (count <= 0) return MakeError(sql_state::kSystemError, "a load process ended unexpectedly");
    offset += count;
  }
  return bytes;
}

}  // namespace snapshard::bench
