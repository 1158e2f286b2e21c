#include "bench/server_list.h"

#include <algorithm>

#include "bench/coroutines.h"
#include "pgclient/cluster_identity.h"

namespace snapshard::bench {

Duration GetScanTimeout(const Options& options) {
  return ConvertSeconds(std::max(options.response_timeout_s, options.transaction_timeout_s));
}

ServerList::ServerList(SystemEventLoop& loop, std::span<const pgclient::ConnectionUrl> urls)
    : loop_(loop), chooser_(urls.size()) {
  for (const auto& url : urls) connectors_.emplace_back(loop, url);
}

size_t ServerList::ChooseOtherServer(size_t index) {
  return chooser_.ChooseOtherServer(Clock::now(), index, loop_.GenerateRandom());
}

Task<> ServerList::BackOff(uint32_t failure_count) {
  const uint64_t max_delay_ms = 20 * std::min<uint32_t>(failure_count, 10);
  return Sleep(loop_, std::chrono::milliseconds(loop_.GenerateRandom() % (max_delay_ms + 1)));
}

Status CheckClusterIdentity(const Options& options) {
  if (options.urls.size() == 1) return {};
  const auto loop = SystemEventLoop::Create();
  ServerList servers(*loop, options.urls);
  pgclient::ClusterIdentity identity;
  for (size_t index = 0; index < options.urls.size(); ++index) {
    const auto connection =
        RunUntilDone(*loop, servers.Connect(index, ConvertSeconds(options.response_timeout_s)));
    const Status status = connection.IsOk()
                              ? RunUntilDone(*loop, identity.CheckConnection(
                                                        **connection, options.urls[index].address))
                              : connection.GetStatus();
    if (!IsUnavailable(status)) RETURN_IF_ERROR(status);
  }
  return {};
}

bool IsConflict(const Status& status) {
  return status.HasCode(sql_state::kSerializationFailure) ||
         status.HasCode(sql_state::kDeadlockDetected);
}

bool IsUnavailable(const Status& status) {
  if (status.IsOk() || status.HasCode(sql_state::kProtocolViolation)) return false;
  // Connection exception, insufficient resources, operator intervention, and snapshot too old.
  const std::string_view error_class = status.GetError().code.GetText().substr(0, 2);
  return error_class == "08" || error_class == "53" || error_class == "57" || error_class == "72";
}

}  // namespace snapshard::bench
