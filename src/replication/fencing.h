#pragma once

#include <cstdint>

#include "replication/replicated_log.h"

namespace snapshard::replication {

// Makes `log` refuse each generation of the peer `member_index` below `generation`, as the first
// message of that peer's successor would, and calls `on_saved` once that is durable. Fails with
// 55000 instead if that peer is or may be one of only two voters.
Status FencePeer(ReplicatedLog& log, uint16_t member_index, uint32_t generation,
                 Function<void()> on_saved);

}  // namespace snapshard::replication
