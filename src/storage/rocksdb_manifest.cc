#include "storage/rocksdb_manifest.h"

#include <boost/crc.hpp>

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>

#include "files/whole_file.h"

namespace snapshard {
namespace {

constexpr std::string_view kManifestPrefix = "MANIFEST-";
constexpr std::string_view kSizeFilePrefix = "SYNCED_SIZE-";
// No record crosses a multiple of this offset. Padding fills a rest that is shorter than a header.
constexpr size_t kManifestBlockSize = 32768;

struct [[gnu::packed]] RecordHeader {
  uint32_t checksum;  // Of `type` and the payload.
  uint16_t payload_size;
  uint8_t type;
};

// It lies within one sector, so an overwrite is atomic.
struct SizeFileContents {
  uint64_t synced_size;
  uint64_t complement;
};

// RocksDB stores a CRC-32C after a rotation and an addition.
uint32_t ComputeRecordChecksum(std::string_view bytes) {
  boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true> crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return std::rotr(static_cast<uint32_t>(crc.checksum()), 15) + 0xa282ead8;
}

// Returns the offset at which the last of the leading valid records ends.
size_t FindValidSize(std::string_view manifest) {
  for (size_t valid_size = 0;;) {
    const size_t block_rest = kManifestBlockSize - valid_size % kManifestBlockSize;
    const size_t offset = valid_size + (block_rest < sizeof(RecordHeader) ? block_rest : 0);
    RecordHeader header{};
    if (offset + sizeof(header) > manifest.size()) return valid_size;
    std::memcpy(&header, &manifest[offset], sizeof(header));
    const size_t end_offset = offset + sizeof(header) + header.payload_size;
    const std::string_view checked_bytes =
        manifest.substr(0, end_offset).substr(offset + offsetof(RecordHeader, type));
    if (end_offset > manifest.size() || ComputeRecordChecksum(checked_bytes) != header.checksum) {
      return valid_size;
    }
    valid_size = end_offset;
  }
}

Result<std::string> ReadFileOrEmpty(FileSystem& file_system, const Path& path) {
  Result<std::string> contents = ReadWholeFile(file_system, path);
  if (contents.GetStatus().HasCode(sql_state::kUndefinedFile)) return std::string();
  return contents;
}

Result<std::optional<uint64_t>> ReadSizeFile(FileSystem& file_system, const Path& manifest_path) {
  ASSIGN_OR_RETURN(const std::string bytes,
                   ReadFileOrEmpty(file_system, GetSizeFilePath(manifest_path)));
  SizeFileContents contents{};
  if (bytes.size() == sizeof(contents)) std::memcpy(&contents, bytes.data(), sizeof(contents));
  if (contents.complement != ~contents.synced_size) return std::nullopt;
  return contents.synced_size;
}

// Returns the path that CURRENT names, which is no MANIFEST's if that file is missing or damaged.
Result<Path> ReadManifestPath(FileSystem& file_system, const Path& directory) {
  ASSIGN_OR_RETURN(const std::string line, ReadFileOrEmpty(file_system, directory / "CURRENT"));
  return directory / line.substr(0, line.find('\n'));
}

// Verifies the synced records, and returns their size if other bytes follow them.
Result<std::optional<uint64_t>> FindUnsyncedOffset(FileSystem& file_system, const Path& directory,
                                                   const Path& path) {
  if (!IsManifestPath(path)) {
    ASSIGN_OR_RETURN(const bool has_table_files, HasTableFiles(file_system, directory));
    if (!has_table_files) return std::nullopt;
    return MakeError(sql_state::kDataCorrupted, "{}/CURRENT is missing or names no MANIFEST",
                     directory.string());
  }
  ASSIGN_OR_RETURN(const std::optional<uint64_t> synced_size, ReadSizeFile(file_system, path));
  if (!synced_size) return std::nullopt;
  ASSIGN_OR_RETURN(const std::string manifest, ReadFileOrEmpty(file_system, path));
  const size_t valid_size = FindValidSize(std::string_view(manifest).substr(0, *synced_size));
  if (valid_size < *synced_size) {
    return MakeError(sql_state::kDataCorrupted, "{} is damaged at offset {} of {} synced bytes",
                     path.string(), valid_size, *synced_size);
  }
  if (manifest.size() == valid_size) return std::nullopt;
  return valid_size;
}

}  // namespace

bool IsManifestPath(const Path& path) {
  return path.filename().native().starts_with(kManifestPrefix);
}

Path GetSizeFilePath(const Path& manifest_path) {
  return manifest_path.parent_path() /
         manifest_path.filename().string().replace(0, kManifestPrefix.size(), kSizeFilePrefix);
}

Status WriteSizeFile(FileSystem& file_system, const Path& manifest_path, uint64_t synced_size) {
  const SizeFileContents contents{synced_size, ~synced_size};
  const Path path = GetSizeFilePath(manifest_path);
  auto file = file_system.OpenFile(path, OpenMode::kExisting);
  // RocksDB syncs the directory before it relies on a new MANIFEST.
  if (file.GetStatus().HasCode(sql_state::kUndefinedFile)) {
    file = file_system.OpenFile(path, OpenMode::kCreate);
  }
  RETURN_IF_ERROR(file.GetStatus());
  RETURN_IF_ERROR((*file)->Write(0, {reinterpret_cast<const char*>(&contents), sizeof(contents)}));
  return (*file)->Sync();
}

Status RecoverManifest(FileSystem& file_system, const Path& directory) {
  ASSIGN_OR_RETURN(const Path path, ReadManifestPath(file_system, directory));
  ASSIGN_OR_RETURN(const auto offset, FindUnsyncedOffset(file_system, directory, path));
  if (!offset) return {};
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kExisting));
  return file->Truncate(*offset);
}

Status VerifyManifest(FileSystem& file_system, const Path& directory) {
  ASSIGN_OR_RETURN(const Path path, ReadManifestPath(file_system, directory));
  Status status = FindUnsyncedOffset(file_system, directory, path).GetStatus();
  if (status.IsOk()) status = file_system.OpenFile(path, OpenMode::kExisting).GetStatus();
  if (status.IsOk()) return {};
  ASSIGN_OR_RETURN(const Path current_path, ReadManifestPath(file_system, directory));
  return current_path == path ? status : VerifyManifest(file_system, directory);
}

bool IsCompleteManifest(std::string_view contents) {
  return !contents.empty() && FindValidSize(contents) == contents.size();
}

Result<bool> HasManifestWithoutSizeFile(FileSystem& file_system, const Path& directory) {
  ASSIGN_OR_RETURN(const Path path, ReadManifestPath(file_system, directory));
  if (!IsManifestPath(path)) return false;
  ASSIGN_OR_RETURN(const std::optional<uint64_t> synced_size, ReadSizeFile(file_system, path));
  return !synced_size.has_value();
}

Result<bool> HasTableFiles(FileSystem& file_system, const Path& directory) {
  const auto names = file_system.ListDirectory(directory);
  if (names.GetStatus().HasCode(sql_state::kUndefinedFile)) return false;
  RETURN_IF_ERROR(names.GetStatus());
  return std::ranges::any_of(*names, [](const auto& name) { return name.ends_with(".sst"); });
}

}  // namespace snapshard
