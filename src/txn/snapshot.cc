#include "txn/snapshot.h"

#include <boost/endian/conversion.hpp>

#include "common/check.h"

namespace snapshard {

Snapshot::Snapshot(SnapshotVersion version, TransactionId xmax,
                   std::vector<TransactionId> in_flight_ids)
    : version_(version),
      xmin_(in_flight_ids.empty() ? xmax : in_flight_ids.front()),
      xmax_(xmax),
      table_(std::make_shared<InFlightTable>(version, xmax, std::move(in_flight_ids),
                                             /*new_id_capacity=*/0)) {}

std::vector<TransactionId> Snapshot::ListInFlightIds() const {
  if (xmin_ == xmax_) return {};
  return table_->ListInFlight(xmin_, xmax_, version_);
}

void EncodeWholeList(SnapshotVersion version, TransactionId xmax,
                     std::span<const TransactionId> ids, Encoder& encoder) {
  CHECK(ids.empty() || xmax - ids.front() <= UINT32_MAX);
  std::string bytes(ids.size() * sizeof(uint32_t), '\0');
  auto* const output = reinterpret_cast<unsigned char*>(bytes.data());
  for (size_t index = 0; index < ids.size(); ++index) {
    boost::endian::store_little_u32(output + index * sizeof(uint32_t), xmax - ids[index]);
  }
  encoder.Write(std::tie(version, xmax, bytes));
}

void Snapshot::EncodeTo(Encoder& encoder) const {
  EncodeWholeList(version_, xmax_, ListInFlightIds(), encoder);
}

void Snapshot::DecodeFrom(Decoder& decoder) {
  const auto [version, xmax, bytes] =
      decoder.Read<std::tuple<SnapshotVersion, TransactionId, std::string_view>>();
  const auto* const input = reinterpret_cast<const unsigned char*>(bytes.data());
  std::vector<TransactionId> ids(bytes.size() / sizeof(uint32_t));
  for (size_t index = 0; index < ids.size(); ++index) {
    ids[index] = xmax - boost::endian::load_little_u32(input + index * sizeof(uint32_t));
  }
  *this = Snapshot(version, xmax, std::move(ids));
}

}  // namespace snapshard
