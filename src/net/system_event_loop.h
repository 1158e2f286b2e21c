#pragma once

#include <memory>

#include "common/functional.h"
#include "common/status.h"
#include "files/file_descriptor.h"
#include "net/address.h"
#include "net/byte_stream.h"
#include "runtime/event_loop.h"

namespace snapshard {

class PacingPolicy;

// An accepted connection that no loop owns yet, so it can move to another thread.
using AcceptedSocket = FileDescriptor;

// A listening socket. Destroying it closes it, which its own callback must not do.
class Listener {
 public:
  virtual ~Listener() = default;
  virtual uint16_t GetPort() const = 0;
};

struct EventLoopOptions {
  // Nodes defer acknowledgements (see SocketReader). Clients do not, so that they behave like
  // libpq.
  bool defers_acknowledgements = false;
  // The cores that the process may use. With 0, the loop never busy-polls for a peer.
  size_t polling_core_count = 0;
};

// The CPU time of the calling thread, less the time for which its loop has busy-polled for peers.
Duration GetThreadWorkTime();

// The EventLoop of the operating system's clock, threads and sockets. Everything that it creates
// must be destroyed before it, on its thread or while it is not running.
class SystemEventLoop : public EventLoop {
 public:
  static std::unique_ptr<SystemEventLoop> Create(const EventLoopOptions& options = {});

  virtual PacingPolicy& GetPacingPolicy() = 0;
  // Runs turns on the calling thread until Stop(). May be called again afterwards.
  virtual void Run() = 0;
  // Makes the current or the next Run() return at the end of a turn. Thread-safe.
  virtual void Stop() = 0;

  // Returns at once; writes are queued until the connection is established. A failure to resolve
  // or to connect is reported to HandleClose(). There is no timeout.
  virtual std::unique_ptr<ByteStream> Connect(const Address& address) = 0;
  // Port 0 selects a free port. The error names the address, and says so if the port is in use.
  virtual Result<std::unique_ptr<Listener>> Listen(const Address& address,
                                                   Function<void(AcceptedSocket)> accept) = 0;
  // Listens on a Unix-domain socket that is named after `address`. GetPort() is not valid for it.
  virtual Result<std::unique_ptr<Listener>> ListenLocally(
      const Address& address, Function<void(AcceptedSocket)> accept) = 0;
  // Connects to ListenLocally(address) through shared memory, or like Connect() if this network
  // namespace has no such listener: containers can share a host's address without sharing its
  // Unix-domain sockets.
  virtual std::unique_ptr<PausableStream> ConnectLocally(const Address& address) = 0;
  // Returns a listener's callback that waits for each socket's first byte, and passes both to
  // `accept` without consuming it. It closes a socket that stays silent.
  virtual Function<void(AcceptedSocket)> PeekFirstByte(
      Function<void(AcceptedSocket, uint8_t)> accept) = 0;
  // For a client, whose requests the PacingPolicy observes. `socket` may come from the listener of
  // any loop.
  virtual std::unique_ptr<ByteStream> Adopt(AcceptedSocket socket) = 0;
  // For a node. Also takes a socket of ListenLocally().
  virtual std::unique_ptr<PausableStream> AdoptLink(AcceptedSocket socket) = 0;
};

// Runs `loop` until `task` has finished, and returns its result.
template <typename T>
T RunUntilDone(SystemEventLoop& loop, Task<T> task) {
  Task<T> root = [](SystemEventLoop& loop, Task<T> task) -> Task<T> {
    T result = co_await task;
    loop.Stop();
    co_return result;
  }(loop, std::move(task));
  loop.Post([&] { root.Start(); });
  loop.Run();
  return root.TakeResult();
}

}  // namespace snapshard
