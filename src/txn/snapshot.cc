#include "txn/snapshot.h"

#include <algorithm>

#include "common/check.h"
#include "txn/delta.h"

namespace snapshard {

Snapshot::Snapshot(SnapshotVersion version, TransactionId xmax,
                   const std::vector<TransactionId>& in_flight_ids)
    : version_(version), xmin_(in_flight_ids.empty() ? xmax : in_flight_ids.front()), xmax_(xmax) {
  if (in_flight_ids.empty()) return;
  table_ = std::make_shared<InFlightTable>(version, xmax, in_flight_ids, /*new_id_capacity=*/0);
}

std::vector<TransactionId> Snapshot::ListInFlightIds() const {
  CHECK(external_list_ == nullptr);
  if (xmin_ == xmax_) return {};
  return table_->ListInFlight(xmin_, xmax_, version_);
}

void Snapshot::EncodeTo(Encoder& encoder) const {
  std::vector<TransactionId> ids = ListInFlightIds();
  std::ranges::reverse(ids);
  std::string encoded_ids;
  EncodeDecreasingIds(ids, xmax_, encoded_ids);
  encoder.Write(std::tie(version_, xmax_, encoded_ids));
}

void Snapshot::DecodeFrom(Decoder& decoder) {
  const auto [version, xmax, encoded_ids] =
      decoder.Read<std::tuple<SnapshotVersion, TransactionId, std::string_view>>();
  std::vector<TransactionId> ids;
  if (!DecodeDecreasingIds(encoded_ids, xmax, ids)) return decoder.Fail();
  std::ranges::reverse(ids);
  *this = Snapshot(version, xmax, ids);
}

}  // namespace snapshard
