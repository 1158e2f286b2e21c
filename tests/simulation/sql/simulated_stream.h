#pragma once

#include <memory>
#include <string>

#include "net/byte_stream.h"
#include "simulation/environment/simulation.h"

namespace snapshard::simulation {

// One end of a client's TCP connection. Bytes arrive in order after a packet delay, split at random
// offsets, and not while the receiving process is paused.
class SimulatedStream final : public ByteStream {
 public:
  // `peer` is the other end, if that has been created already.
  SimulatedStream(Simulation& simulation, EventLoop& loop, SimulatedStream* peer = nullptr);
  ~SimulatedStream() override;

  // The peer sees a closed connection, while this end can still read.
  void ShutDownOutput();

  void SetHandler(ByteStreamHandler& handler) override;
  void Write(std::string_view bytes) override;
  size_t GetQueuedSize() const override { return 0; }
  void SetInputPaused(bool is_paused) override;
  std::string GetPeerAddress() const override { return "127.0.0.1:1"; }
  bool IsPeerLoopback() const override { return true; }
  void StartTls(const TlsContext& /*context*/) override { Panic("TLS is not simulated"); }

 private:
  void ScheduleDelivery();
  void DeliverInput();

  Simulation& simulation_;
  SimulatedStream* peer_;
  ByteStreamHandler* handler_ = nullptr;  // Null again after HandleClose().
  std::string input_;
  bool has_input_ended_ = false;
  bool is_input_paused_ = false;
  bool is_delivery_scheduled_ = false;
  std::unique_ptr<Timer> delivery_timer_;
};

}  // namespace snapshard::simulation
