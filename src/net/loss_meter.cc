#include "net/loss_meter.h"

#include <linux/tcp.h>  // The tcp_info of <netinet/tcp.h> lacks the segment counts.
#include <netinet/in.h>
#include <sys/socket.h>

#include <utility>

namespace snapshard {

uint32_t LossMeter::MeasureLossPpm(int socket) {
  tcp_info info = {};
  socklen_t size = sizeof(info);
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return 0;
  const uint32_t sent_count =
      info.tcpi_data_segs_out - std::exchange(sent_count_, info.tcpi_data_segs_out);
  // Jitter and delayed acknowledgements make a quiet connection retransmit 2% of its segments
  // spuriously. The peer reports those as duplicates, possibly only after this call.
  const auto lost_count =
      static_cast<int32_t>(info.tcpi_total_retrans - info.tcpi_dsack_dups - total_lost_count_);
  if (sent_count == 0 || lost_count <= 0) return 0;
  total_lost_count_ += lost_count;
  return uint64_t{1'000'000} * lost_count / sent_count;
}

}  // namespace snapshard
