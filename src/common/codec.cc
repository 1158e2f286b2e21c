#include "common/codec.h"

namespace snapshard {

void Encoder::RequireVersion(ClusterVersion version) {
  if (required_version_ != nullptr) {
    *required_version_ = std::max(*required_version_, version);
  } else if (version > GetActiveClusterVersion()) {
    // Omitting the value could change a result, and logging it would stop every older member.
    Panic(fmt::format("an encoded value needs the inactive cluster version {}", version));
  }
}

}  // namespace snapshard
