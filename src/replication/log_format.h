#pragma once

// The files of a member's log directory. README.md shows the layouts.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "files/file_system.h"
#include "replication/raft.h"

namespace snapshard::replication {

inline constexpr uint64_t kSegmentHeaderSize = 128;

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed = 0);

struct Segment {
  uint64_t number = 0;
  // Starts each frame and seeds its checksum, so that the frames of a recycled file are invalid.
  uint64_t salt = 0;
  uint64_t file_size = 0;
};

// What a start would learn from the frames of a closed segment. Its entries are committed, and have
// the term and the voters of `previous`.
struct SegmentSummary {
  uint64_t number = 0;
  uint64_t salt = 0;
  uint64_t first_frame_number = 0;
  uint64_t last_frame_number = 0;
  LogPosition previous;
  // The size in bytes and the last index of each extent, from the header on. It is not empty.
  std::vector<std::pair<uint64_t, LogIndex>> extents;

  LogIndex GetLastIndex() const { return extents.back().second; }
  SNAPSHARD_FIELDS(number, salt, first_frame_number, last_frame_number, previous, extents)
};

// The unit of one flush.
struct Frame {
  uint64_t number = 0;  // Consecutive across segments.
  LogWrite write;
  size_t size = 0;  // Of the encoding.
};

// The last durable frame of a log.
struct LogEnd {
  LogPosition position;
  uint64_t frame_number = 0;

  SNAPSHARD_FIELDS(position)
  SNAPSHARD_ADDED_FIELDS(frame_number)
};

// Bytes of a segment, in which each unreadable block is replaced by zeros.
struct SegmentBytes {
  std::string bytes;
  size_t unreadable_end = 0;  // The end of the last unreadable block in `bytes`, or 0.
};

// Returns the encoding without its salt and checksum, which SealFrame() fills in.
std::string EncodeFrame(uint64_t frame_number, const LogWrite& write);
void SealFrame(std::string& frame, uint64_t salt);
// Decodes the frame at the start of `bytes`, into which its entries then point.
std::optional<Frame> DecodeFrame(std::string_view bytes, uint64_t salt);
// Returns the salt of the frame at the start of `bytes`, if that frame is valid.
std::optional<uint64_t> FindFrameSalt(std::string_view bytes);
// Returns the salt of the frames anywhere in `bytes` whose numbers exceed `min_frame_number`, if
// two of them are adjacent. Returns nothing if there are several, because a payload can imitate
// frames.
std::optional<uint64_t> SearchFrameSalt(std::string_view bytes, uint64_t min_frame_number);
// Returns the offset, at least `offset`, at which a frame may start, or npos.
size_t FindFrame(std::string_view bytes, size_t offset, uint64_t salt);

// Blocking access to the files. Thread-safe. Each change is atomic and durable on return.
class LogDirectory {
 public:
  explicit LogDirectory(const NodeEnvironment& environment)
      : LogDirectory(environment, environment.file_system) {}
  LogDirectory(const NodeEnvironment& environment, FileSystem& file_system);

  Status Create() const;
  const Path& GetPath() const { return path_; }

  // Returns 58P01 if the file is missing, XX001 if it is damaged, and F0000 if it belongs to
  // another cluster, node or format version.
  Result<DurableState> ReadState() const;
  Status WriteState(const DurableState& state) const;

  // The end file holds a LogEnd, which distinguishes damage to the last frame from a torn write. A
  // data group needs none: the manager records its committed writes.
  bool NeedsEndFile() const { return node_id_.role == NodeRole::kManager; }
  // Returns what an undamaged log reaches. Has the errors of ReadState().
  Result<LogEnd> ReadEnd() const;
  Result<std::unique_ptr<File>> ReplaceEndFile(const LogEnd& end) const;
  // Overwrites the older of the two slots of `end_file`, which is not atomic.
  Status WriteEnd(File& end_file, const LogEnd& end) const;

  // The summaries only shorten a start. ReadSummaries() has the errors of ReadState().
  Result<std::vector<SegmentSummary>> ReadSummaries() const;
  Status WriteSummaries(const std::vector<SegmentSummary>& summaries) const;
  Status RemoveSummaries() const;

  Result<std::vector<uint64_t>> ListSegments() const;
  Result<std::unique_ptr<File>> OpenSegment(uint64_t number) const;
  // Returns at most `size` bytes. A block counts as unreadable if its read fails repeatedly.
  Result<SegmentBytes> ReadSegment(uint64_t number, uint64_t offset = 0,
                                   uint64_t size = UINT64_MAX) const;
  // Has the errors of ReadState().
  Result<Segment> DecodeSegmentHeader(uint64_t number, std::string_view contents) const;
  // Writes every block of the file, so that later flushes need not update file system metadata.
  // The file of `recycled_number`, which must be large enough, is reused instead if there is one.
  Result<std::unique_ptr<File>> CreateSegment(const Segment& segment,
                                              std::optional<uint64_t> recycled_number) const;
  // Writes a temporary file with the header of `segment` and the sealed `frames`. A failure leaves
  // no file. PublishSegment() must be the next change.
  Status StageSegment(const Segment& segment, std::string_view frames) const;
  // Makes the temporary file that of segment `number`, which it replaces.
  Status PublishSegment(uint64_t number) const;
  Status RemoveSegment(uint64_t number) const { return RemoveFile(GetSegmentPath(number)); }
  Status RemoveFile(const Path& path) const;

 private:
  Path GetSegmentPath(uint64_t number) const;
  Status WriteSegmentHeader(File& file, const Segment& segment) const;
  std::string EncodeHeader(std::string_view body) const;
  Result<std::string_view> DecodeHeader(const Path& path, std::string_view contents) const;

  FileSystem& file_system_;
  Path path_;
  uint64_t cluster_id_;
  NodeId node_id_;
};

}  // namespace snapshard::replication
