#include "simulation/sql/simulated_stream.h"

#include <utility>

namespace snapshard::simulation {

SimulatedStream::SimulatedStream(Simulation& simulation, EventLoop& loop, SimulatedStream* peer)
    : simulation_(simulation),
      peer_(peer),
      delivery_timer_(loop.CreateTimer([this] { DeliverInput(); })) {
  if (peer_ != nullptr) peer_->peer_ = this;
}

SimulatedStream::~SimulatedStream() {
  ShutDownOutput();
  if (peer_ != nullptr) peer_->peer_ = nullptr;
}

void SimulatedStream::ShutDownOutput() {
  if (peer_ == nullptr) return;
  peer_->has_input_ended_ = true;
  peer_->ScheduleDelivery();
}

void SimulatedStream::SetHandler(ByteStreamHandler& handler) {
  handler_ = &handler;
  ScheduleDelivery();
}

void SimulatedStream::Write(std::string_view bytes) {
  if (peer_ == nullptr || peer_->has_input_ended_) return;
  peer_->input_.append(bytes);
  peer_->ScheduleDelivery();
}

void SimulatedStream::SetInputPaused(bool is_paused) {
  is_input_paused_ = is_paused;
  ScheduleDelivery();
}

void SimulatedStream::ScheduleDelivery() {
  if ((input_.empty() && !has_input_ended_) || std::exchange(is_delivery_scheduled_, true)) return;
  delivery_timer_->Start(simulation_.GetOptions().packet_delay.Generate(simulation_.GetRandom()));
}

// The handler's callback is last, because it may destroy the stream.
void SimulatedStream::DeliverInput() {
  is_delivery_scheduled_ = false;
  if (handler_ == nullptr || is_input_paused_) return;
  if (input_.empty()) {
    return std::exchange(handler_, nullptr)
        ->HandleClose(MakeError(sql_state::kConnectionFailure, "closed by the peer"));
  }
  Random& random = simulation_.GetRandom();
  const std::string bytes = input_.substr(
      0, random.IsOneIn(10) ? random.GenerateBetween(1, input_.size()) : input_.size());
  input_.erase(0, bytes.size());
  ScheduleDelivery();
  handler_->HandleInput(bytes);
}

}  // namespace snapshard::simulation
