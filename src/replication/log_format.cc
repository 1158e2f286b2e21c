#include "replication/log_format.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstring>
#include <tuple>

#include "common/codec.h"
#include "common/logging.h"
#include "files/whole_file.h"

namespace snapshard::replication {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kHeaderSalt = 0x4452'4853'5041'4e53;  // "SNAPSHRD"
constexpr std::string_view kStateFileName = "state";
constexpr std::string_view kEndFileName = "end";
constexpr std::string_view kSummaryFileName = "summary";
constexpr size_t kEndSlotSize = 4096;
constexpr size_t kMaxSearchPassCount = 256;
constexpr uint64_t kBlockSize = 4096;
constexpr std::string_view kSegmentSuffix = ".segment";
constexpr std::string_view kTemporarySegmentName = "segment.new";

// Precedes every header and every frame.
struct [[gnu::packed]] RecordPrefix {
  uint64_t salt;
  uint64_t checksum;
  uint32_t body_size;
};

struct FileHeader {
  uint32_t format_version = 0;
  uint64_t cluster_id = 0;
  NodeId node_id;
  std::string_view body;

  SNAPSHARD_FIELDS(format_version, cluster_id, node_id, body)
};

std::optional<std::string_view> GetRecordBody(std::string_view bytes, uint64_t salt) {
  RecordPrefix prefix{};
  if (bytes.size() < sizeof(prefix)) return std::nullopt;
  std::memcpy(&prefix, bytes.data(), sizeof(prefix));
  bytes.remove_prefix(sizeof(prefix));
  if (prefix.salt != salt || prefix.body_size > bytes.size()) return std::nullopt;
  bytes = bytes.substr(0, prefix.body_size);
  if (ComputeChecksum(bytes, salt) != prefix.checksum) return std::nullopt;
  return bytes;
}

Status WriteZeros(File& file, uint64_t size) {
  static const std::string kZeros(size_t{64} << 10, '\0');
  for (uint64_t offset = 0; offset < size; offset += kZeros.size()) {
    RETURN_IF_ERROR(file.Write(offset, std::string_view(kZeros).substr(0, size - offset)));
  }
  return {};
}

}  // namespace

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::string EncodeFrame(uint64_t frame_number, const LogWrite& write) {
  std::string frame;
  frame.reserve(sizeof(RecordPrefix) + sizeof(LogWrite) + GetTotalSize(write.entries));
  frame.resize(sizeof(RecordPrefix));
  Encoder(frame).Write(std::tie(frame_number, write));
  return frame;
}

void SealFrame(std::string& frame, uint64_t salt) {
  const std::string_view body = std::string_view(frame).substr(sizeof(RecordPrefix));
  const RecordPrefix prefix{salt, ComputeChecksum(body, salt), static_cast<uint32_t>(body.size())};
  std::memcpy(frame.data(), &prefix, sizeof(prefix));
}

std::optional<Frame> DecodeFrame(std::string_view bytes, uint64_t salt) {
  const std::optional<std::string_view> body = GetRecordBody(bytes, salt);
  if (!body) return std::nullopt;
  auto fields = Decode<std::pair<uint64_t, LogWrite>>(*body);
  if (!fields.IsOk()) return std::nullopt;
  return Frame{fields->first, std::move(fields->second), sizeof(RecordPrefix) + body->size()};
}

std::optional<uint64_t> FindFrameSalt(std::string_view bytes) {
  uint64_t salt = 0;
  if (bytes.size() >= sizeof(salt)) std::memcpy(&salt, bytes.data(), sizeof(salt));
  return DecodeFrame(bytes, salt) ? std::optional(salt) : std::nullopt;
}

std::optional<uint64_t> SearchFrameSalt(std::string_view bytes, uint64_t min_frame_number) {
  std::optional<uint64_t> result;
  // Periodic payloads resemble adjacent frames at many offsets.
  size_t checksum_budget = kMaxSearchPassCount * bytes.size();
  while (bytes.size() >= sizeof(RecordPrefix)) {
    RecordPrefix prefix{};
    std::memcpy(&prefix, bytes.data(), sizeof(prefix));
    const uint64_t salt = prefix.salt;
    const size_t size = sizeof(prefix) + prefix.body_size;
    const bool is_candidate =
        salt == result || (salt != prefix.checksum && size < bytes.size() &&
                           bytes.substr(size).starts_with(bytes.substr(0, sizeof(salt))));
    if (is_candidate && salt != result) {
      if (size > checksum_budget) return std::nullopt;
      checksum_budget -= size;
    }
    const std::optional<Frame> frame = is_candidate ? DecodeFrame(bytes, salt) : std::nullopt;
    bytes.remove_prefix(frame ? size : 1);
    if (!frame || frame->number <= min_frame_number) continue;
    if (result && result != salt) return std::nullopt;
    result = salt;
  }
  return result;
}

size_t FindFrame(std::string_view bytes, size_t offset, uint64_t salt) {
  const auto marker = std::bit_cast<std::array<char, sizeof(salt)>>(salt);
  return bytes.find(std::string_view(marker.data(), marker.size()), offset);
}

LogDirectory::LogDirectory(const NodeEnvironment& environment, FileSystem& file_system)
    : file_system_(file_system),
      path_(environment.data_directory / "log"),
      cluster_id_(environment.cluster_id),
      node_id_(environment.node_id) {}

Status LogDirectory::Create() const {
  RETURN_IF_ERROR(file_system_.CreateDirectories(path_));
  // A process that was killed can have left a rename that is visible but not durable.
  RETURN_IF_ERROR(file_system_.SyncDirectory(path_));
  return file_system_.SyncDirectory(path_.parent_path());
}

Result<DurableState> LogDirectory::ReadState() const {
  const Path path = path_ / kStateFileName;
  ASSIGN_OR_RETURN(const std::string contents, ReadWholeFile(file_system_, path));
  ASSIGN_OR_RETURN(const std::string_view body, DecodeHeader(path, contents));
  return Decode<DurableState>(body);
}

Status LogDirectory::WriteState(const DurableState& state) const {
  return ReplaceFile(file_system_, path_ / kStateFileName, EncodeHeader(Encode(state)));
}

Result<LogEnd> LogDirectory::ReadEnd() const {
  const Path path = path_ / kEndFileName;
  ASSIGN_OR_RETURN(const std::string contents, ReadWholeFile(file_system_, path));
  const auto decode_slot = [&](size_t offset) -> Result<LogEnd> {
    ASSIGN_OR_RETURN(const std::string_view body,
                     DecodeHeader(path, std::string_view(contents).substr(offset)));
    return Decode<LogEnd>(body);
  };
  Result<LogEnd> first = decode_slot(0);
  if (contents.size() <= kEndSlotSize) return first;
  Result<LogEnd> second = decode_slot(kEndSlotSize);
  if (first.IsOk() && second.IsOk())
    return std::ranges::max(*first, *second, {}, &LogEnd::frame_number);
  ASSIGN_OR_RETURN(LogEnd end, first.IsOk() ? first : second);
  // A torn write of the other slot has followed the flush of the next frame.
  ++end.frame_number;
  return end;
}

Result<std::unique_ptr<File>> LogDirectory::ReplaceEndFile(const LogEnd& end) const {
  std::string slot = EncodeHeader(Encode(end));
  slot.resize(kEndSlotSize);
  RETURN_IF_ERROR(ReplaceFile(file_system_, path_ / kEndFileName, slot + slot));
  return file_system_.OpenFile(path_ / kEndFileName, OpenMode::kExisting);
}

Status LogDirectory::WriteEnd(File& end_file, const LogEnd& end) const {
  RETURN_IF_ERROR(end_file.Write(end.frame_number % 2 * kEndSlotSize, EncodeHeader(Encode(end))));
  return end_file.Sync();
}

Result<std::vector<SegmentSummary>> LogDirectory::ReadSummaries() const {
  const Path path = path_ / kSummaryFileName;
  ASSIGN_OR_RETURN(const std::string contents, ReadWholeFile(file_system_, path));
  ASSIGN_OR_RETURN(const std::string_view body, DecodeHeader(path, contents));
  return Decode<std::vector<SegmentSummary>>(body);
}

Status LogDirectory::WriteSummaries(const std::vector<SegmentSummary>& summaries) const {
  return ReplaceFile(file_system_, path_ / kSummaryFileName, EncodeHeader(Encode(summaries)));
}

Status LogDirectory::RemoveSummaries() const { return RemoveFile(path_ / kSummaryFileName); }

Result<std::vector<uint64_t>> LogDirectory::ListSegments() const {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_.ListDirectory(path_));
  std::vector<uint64_t> numbers;
  for (const std::string& name : names) {
    uint64_t number = 0;
    if (name.ends_with(kSegmentSuffix) &&
        std::from_chars(name.data(), name.data() + name.size(), number).ec == std::errc()) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

Result<std::unique_ptr<File>> LogDirectory::OpenSegment(uint64_t number) const {
  return file_system_.OpenFile(GetSegmentPath(number), OpenMode::kExisting);
}

Result<SegmentBytes> LogDirectory::ReadSegment(uint64_t number, uint64_t offset,
                                               uint64_t size) const {
  ASSIGN_OR_RETURN(const auto file, OpenSegment(number));
  ASSIGN_OR_RETURN(const uint64_t file_size, file->GetSize());
  size = std::min(size, file_size - std::min(offset, file_size));
  if (Result<std::string> bytes = file->Read(offset, size); bytes.IsOk())
    return SegmentBytes{*std::move(bytes)};
  SegmentBytes result;
  for (const uint64_t end_offset = offset + size; offset < end_offset;) {
    const size_t block_size = std::min(kBlockSize - offset % kBlockSize, end_offset - offset);
    const Result<std::string> block = file->Read(offset, block_size);
    const size_t block_end = result.bytes.size() + block_size;
    if (block.IsOk()) {
      result.bytes += *block;
    } else {
      if (result.unreadable_end == 0) LogWarning("{}", block.GetStatus().GetError().message);
      result.unreadable_end = block_end;
    }
    result.bytes.resize(block_end);
    offset += block_size;
  }
  return result;
}

Result<Segment> LogDirectory::DecodeSegmentHeader(uint64_t number,
                                                  std::string_view contents) const {
  ASSIGN_OR_RETURN(const std::string_view body, DecodeHeader(GetSegmentPath(number), contents));
  ASSIGN_OR_RETURN(const uint64_t salt, Decode<uint64_t>(body));
  return Segment{number, salt, contents.size()};
}

Result<std::unique_ptr<File>> LogDirectory::CreateSegment(
    const Segment& segment, std::optional<uint64_t> recycled_number) const {
  const Path temporary_path = path_ / kTemporarySegmentName;
  if (recycled_number) {
    RETURN_IF_ERROR(file_system_.Rename(GetSegmentPath(*recycled_number), temporary_path));
    RETURN_IF_ERROR(file_system_.SyncDirectory(path_));
  }
  const OpenMode mode = recycled_number ? OpenMode::kExisting : OpenMode::kCreate;
  ASSIGN_OR_RETURN(auto file, file_system_.OpenFile(temporary_path, mode));
  if (!recycled_number) RETURN_IF_ERROR(WriteZeros(*file, segment.file_size));
  RETURN_IF_ERROR(WriteSegmentHeader(*file, segment));
  RETURN_IF_ERROR(PublishSegment(segment.number));
  return file;
}

Status LogDirectory::StageSegment(const Segment& segment, std::string_view frames) const {
  const Path path = path_ / kTemporarySegmentName;
  ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path, OpenMode::kCreate));
  Status status = file->Write(kSegmentHeaderSize, frames);
  if (status.IsOk()) status = WriteSegmentHeader(*file, segment);
  if (!status.IsOk()) RETURN_IF_ERROR(file_system_.Remove(path));
  return status;
}

Status LogDirectory::WriteSegmentHeader(File& file, const Segment& segment) const {
  const std::string header = EncodeHeader(Encode(segment.salt));
  CHECK_LE(header.size(), kSegmentHeaderSize);
  RETURN_IF_ERROR(file.Write(0, header));
  return file.Sync();
}

Status LogDirectory::PublishSegment(uint64_t number) const {
  RETURN_IF_ERROR(file_system_.Rename(path_ / kTemporarySegmentName, GetSegmentPath(number)));
  return file_system_.SyncDirectory(path_);
}

Status LogDirectory::RemoveFile(const Path& path) const {
  RETURN_IF_ERROR(file_system_.Remove(path));
  return file_system_.SyncDirectory(path.parent_path());
}

Path LogDirectory::GetSegmentPath(uint64_t number) const {
  return path_ / fmt::format("{:012}{}", number, kSegmentSuffix);
}

std::string LogDirectory::EncodeHeader(std::string_view body) const {
  std::string header(sizeof(RecordPrefix), '\0');
  Encoder(header).Write(FileHeader{kFormatVersion, cluster_id_, node_id_, body});
  SealFrame(header, kHeaderSalt);
  return header;
}

Result<std::string_view> LogDirectory::DecodeHeader(const Path& path,
                                                    std::string_view contents) const {
  const std::optional<std::string_view> record = GetRecordBody(contents, kHeaderSalt);
  if (!record) {
    return MakeError(sql_state::kDataCorrupted, "the header of {} has an invalid checksum",
                     path.string());
  }
  if (const auto version = Decoder(*record).Read<uint32_t>(); version != kFormatVersion) {
    return MakeError(sql_state::kConfigFileError, "{} has format version {}, expected {}",
                     path.string(), version, kFormatVersion);
  }
  ASSIGN_OR_RETURN(const FileHeader header, Decode<FileHeader>(*record));
  if (header.cluster_id != cluster_id_ || header.node_id != node_id_) {
    return MakeError(sql_state::kConfigFileError,
                     "{} belongs to node {} of cluster {:x}, expected node {} of cluster {:x}",
                     path.string(), header.node_id.GetName(), header.cluster_id, node_id_.GetName(),
                     cluster_id_);
  }
  return header.body;
}

}  // namespace snapshard::replication
