// The decoders of node messages, log records, expressions, rows and keys. None may crash, and the
// encoding of an accepted input is a fixed point.

#include "common/cluster_version.h"
#include "datanode/log_record.h"
#include "fuzz/sample_values.h"
#include "manager/command.h"
#include "replication/log_format.h"
#include "replication/messages.h"
#include "sql/expression/expression.h"
#include "sql/types/row_encoding.h"
#include "txn/data_protocol.h"
#include "txn/delta.h"
#include "txn/session_protocol.h"

namespace snapshard {
namespace {

template <typename T>
void CheckCodec(std::string_view bytes) {
  Decoder decoder(bytes);
  const T value = decoder.Read<T>();
  if (decoder.HasFailed()) return;
  const std::string encoded = Encode(value);
  CHECK(Encode(*Decode<T>(encoded)) == encoded);
}

void CheckDelta(std::string_view bytes) {
  constexpr TransactionId kXmax = 1000;
  Delta delta;
  if (!DecodeDelta(bytes, kXmax, delta)) return;
  Delta copy;
  CHECK(DecodeDelta(EncodeDelta(delta, kXmax), kXmax, copy) &&
        copy.finished_ids == delta.finished_ids);
}

// Seals the frame, so that the input gets past the checksum.
void CheckFrame(std::string_view bytes) {
  constexpr uint64_t kSalt = 7;
  std::string frame = replication::EncodeFrame(1, {});
  frame.replace(frame.size() - std::min(frame.size(), bytes.size()), bytes.size(), bytes);
  replication::SealFrame(frame, kSalt);
  if (const auto decoded = replication::DecodeFrame(frame, kSalt))
    CHECK_LE(decoded->size, frame.size());
}

// Skipping columns must agree with decoding them.
void CheckRow(std::string_view bytes) {
  sql::Row row(3);
  sql::Row last_column(1);
  const sql::StoredColumn columns[] = {{.position = 2}};
  const Status status = sql::RowDecoder(columns).Decode(bytes, last_column);
  if (sql::ReadRow(bytes, row).IsOk()) CHECK(status.IsOk() && last_column[0] == row[2]);
}

}  // namespace
}  // namespace snapshard

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace snapshard;
  // A node has activated the version of each message that it decodes.
  CHECK_OK(ActivateClusterVersion(kMaxClusterVersion));
  for (const auto check :
       {CheckCodec<data_protocol::Request>, CheckCodec<data_protocol::Reply>,
        CheckCodec<session_protocol::Request>, CheckCodec<session_protocol::Reply>,
        CheckCodec<replication::Message>, CheckCodec<datanode::LogRecord>,
        CheckCodec<manager::Command>, CheckCodec<Snapshot>, CheckCodec<sql::Value>,
        CheckCodec<sql::Expression>, CheckCodec<sql::SessionSettings>, CheckDelta, CheckFrame,
        CheckRow}) {
    check({reinterpret_cast<const char*>(data), size});
  }
  return 0;
}
