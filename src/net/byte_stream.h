#pragma once

#include <chrono>
#include <cstddef>
#include <string>
#include <string_view>

#include "common/status.h"

namespace snapshard {

class TlsContext;

// Callbacks run on the loop's thread, never inside a call to the stream. They may destroy it.
class ByteStreamHandler {
 public:
  // `bytes` is valid only during the call: all streams of a loop share one read buffer.
  virtual void HandleInput(std::string_view bytes) = 0;
  // The output queue is empty again after the socket had refused output, or after GetQueuedSize()
  // had reached ByteStream::kDrainThreshold.
  virtual void HandleDrain() = 0;
  // The peer has stopped sending while input is paused. Its remaining input can still be read.
  virtual void HandlePeerShutdown() {}
  // The last callback.
  virtual void HandleClose(const Status& reason) = 0;

 protected:
  ~ByteStreamHandler() = default;
};

// Reliable, ordered bytes in both directions.
class LinkStream {
 public:
  virtual ~LinkStream() = default;

  // Starts reading.
  virtual void SetHandler(ByteStreamHandler& handler) = 0;
  // Appends `bytes` to the output queue, which is written in TurnPhase::kOutput.
  virtual void Write(std::string_view bytes) = 0;
  // The number of written bytes that the stream still holds.
  virtual size_t GetQueuedSize() const = 0;
  // Whether the peer's host has yet to acknowledge written bytes. If the stream is closed
  // meanwhile, further input causes a reset, which discards them.
  virtual bool HasUndeliveredOutput() const { return GetQueuedSize() > 0; }
  virtual std::string GetPeerAddress() const = 0;
};

// A direct connection to another process. Destroying it writes what it can without blocking, then
// closes it.
class PausableStream : public LinkStream {
 public:
  // While input is paused, HandleInput() is not called, and the peer's output queues up.
  virtual void SetInputPaused(bool is_paused) = 0;
};

// A TCP connection.
class ByteStream : public PausableStream {
 public:
  static constexpr size_t kDrainThreshold = size_t{16} << 10;

  struct OutputProgress {
    size_t unacknowledged_size = 0;  // Includes GetQueuedSize().
    // A retransmission also counts as a send.
    std::chrono::milliseconds time_since_send = std::chrono::milliseconds::max();
  };

  virtual bool IsPeerLoopback() const = 0;
  // Shows a slow reader's progress, which HandleDrain() reports only after megabytes.
  virtual OutputProgress GetOutputProgress() const { return {GetQueuedSize()}; }
  // The payload of a full-sized packet of an established TCP connection, and otherwise 0.
  virtual size_t GetMaxSegmentSize() const { return 0; }
  // The next reply ends a transaction of the client. Only the loop's pacing depends on it.
  virtual void RecordTransactionEnd() {}
  // Encrypts all later output and decrypts all later input; earlier output is sent as it is. Writes
  // are queued until the handshake ends, and its failure is reported to HandleClose(). A caller
  // must refuse input that it has received but not consumed, since that was not encrypted.
  virtual void StartTls(const TlsContext& context) = 0;
  // For a client after the TLS handshake: the server's tls-server-end-point data, or nothing.
  virtual std::string GetPeerChannelBinding() const { return {}; }
  // For a server after the TLS handshake: as TlsSession::GetPeerCommonName().
  virtual std::string GetPeerCommonName() const { return {}; }
};

}  // namespace snapshard
