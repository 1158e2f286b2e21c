#include "backup/archive.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <boost/json.hpp>
#include <fcntl.h>
#include <unistd.h>
#include <zstd.h>

#include <algorithm>
#include <system_error>

#include "cluster/files.h"
#include "cluster/secrets.h"
#include "crypto/crypto.h"
#include "files/system_file_system.h"

namespace snapshard::backup {
namespace {

namespace json = boost::json;

constexpr const char* kChecksumFileName = "SHA256SUMS";
constexpr const char* kManifestFileName = "manifest.json";
constexpr int kCompressionLevel = 1;
// Well above a chunk that ends with the largest row.
constexpr size_t kMaxFileSize = size_t{1} << 30;

std::string ComputeChecksum(std::string_view bytes) {
  return absl::BytesToHexString(ComputeSha256(bytes));
}

Error MakeDamageError(const Path& path, std::string_view problem) {
  return MakeError(sql_state::kDataCorrupted, "the backup is damaged: \"{}\" {}", path.string(),
                   problem);
}

// It is part of the format, because the cipher authenticates it.
std::string DescribeFile(const std::string& name, const std::string& encryption_id) {
  return name == kManifestFileName ? name : fmt::format("{} of backup {}", name, encryption_id);
}

std::string FormatManifest(const Manifest& manifest) {
  json::array chunks;
  for (const Chunk& chunk : manifest.chunks) {
    chunks.push_back(json::object{
        {"file", chunk.file_name}, {"table", chunk.copy_target}, {"row_count", chunk.row_count}});
  }
  json::object document{
      {"format_version", manifest.format_version},
      {"legacy_nullif", manifest.has_legacy_nullif},
      {"snapshot", manifest.snapshot},
      {"start_time", manifest.start_time},
      {"statements_before_data", json::value_from(manifest.statements_before_data)},
      {"chunks", chunks},
      {"statements_after_data", json::value_from(manifest.statements_after_data)}};
  if (!manifest.encryption_id.empty()) document["encryption_id"] = manifest.encryption_id;
  return serialize(document);
}

Result<Manifest> ParseManifest(const Path& path, std::string_view text) try {
  using json::value_to;
  using Statements = std::vector<std::string>;
  const json::value document = json::parse(text);
  const int version = value_to<int>(document.at("format_version"));
  if (version < 1 || version > kBackupFormatVersion) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "\"{}\" has format_version {}; expected 1 to {}", path.string(), version,
                     kBackupFormatVersion);
  }
  Manifest manifest = {
      .format_version = version,
      .snapshot = value_to<std::string>(document.at("snapshot")),
      .start_time = value_to<std::string>(document.at("start_time")),
      .statements_before_data = value_to<Statements>(document.at("statements_before_data")),
      .statements_after_data = value_to<Statements>(document.at("statements_after_data"))};
  if (const json::value* flag = document.as_object().if_contains("legacy_nullif"))
    manifest.has_legacy_nullif = flag->as_bool();
  if (const json::value* id = document.as_object().if_contains("encryption_id"))
    manifest.encryption_id = value_to<std::string>(*id);
  for (const json::value& chunk : document.at("chunks").as_array()) {
    manifest.chunks.push_back({value_to<std::string>(chunk.at("file")),
                               value_to<std::string>(chunk.at("table")),
                               value_to<uint64_t>(chunk.at("row_count"))});
  }
  return manifest;
} catch (const std::exception& error) {
  return MakeDamageError(path, fmt::format("is invalid: {}", error.what()));
}

}  // namespace

Result<FileCipher> ReadKeyFile(const std::string& name) {
  return ReadFileCipher(cluster::Config{.file = std::filesystem::current_path() / "."}, name);
}

ArchiveWriter::ArchiveWriter(Path directory, FileCipher cipher)
    : directory_(std::move(directory)),
      cipher_(std::move(cipher)),
      encryption_id_(cipher_.HasKey() ? absl::BytesToHexString(GenerateSecureBytes(16)) : "") {}

Status ArchiveWriter::CreateDirectory() const {
  RETURN_IF_ERROR(cluster::CreatePrivateDirectories(directory_));
  ASSIGN_OR_RETURN(const auto names, GetSystemFileSystem().ListDirectory(directory_));
  if (names.empty() || names == std::vector<std::string>{"lost+found"}) {
    // Only one of several concurrent backups creates this file. Finish() replaces it.
    const Path path = directory_ / kManifestFileName;
    if (const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600); file >= 0) {
      close(file);
      return {};
    }
    if (const int error_number = errno; error_number != EEXIST) {
      return MakeError(sql_state::kIoError, "could not create \"{}\": {}", path.string(),
                       std::generic_category().message(error_number));
    }
  }
  return MakeError(sql_state::kDuplicateObject, "directory \"{}\" is not empty",
                   directory_.string());
}

Status ArchiveWriter::WriteChunk(Chunk chunk, std::string_view rows) {
  std::string bytes(ZSTD_compressBound(rows.size()), '\0');
  const size_t size =
      ZSTD_compress(bytes.data(), bytes.size(), rows.data(), rows.size(), kCompressionLevel);
  CHECK(ZSTD_isError(size) == 0);
  bytes.resize(size);
  RETURN_IF_ERROR(WriteFile(chunk.file_name, std::move(bytes)));
  const std::lock_guard lock(mutex_);
  chunks_.push_back(std::move(chunk));
  return {};
}

Status ArchiveWriter::Finish(Manifest manifest) {
  manifest.chunks = std::move(chunks_);
  manifest.encryption_id = encryption_id_;
  std::ranges::sort(manifest.chunks, {}, &Chunk::file_name);
  RETURN_IF_ERROR(WriteFile(kManifestFileName, FormatManifest(manifest)));
  std::string lines;
  for (const auto& [name, checksum] : checksums_) lines += fmt::format("{}  {}\n", checksum, name);
  return cluster::ReplaceFile(directory_ / kChecksumFileName, lines);
}

Status ArchiveWriter::WriteFile(const std::string& name, std::string plaintext) {
  const std::string contents =
      cipher_.Encrypt(DescribeFile(name, encryption_id_), std::move(plaintext));
  RETURN_IF_ERROR(cluster::ReplaceFile(directory_ / name, contents));
  std::string checksum = ComputeChecksum(contents);
  const std::lock_guard lock(mutex_);
  checksums_[name] = std::move(checksum);
  return {};
}

Result<ArchiveReader> ArchiveReader::Open(const Path& directory, const std::string& key_file) {
  const Result<std::string> lines = cluster::ReadFile(directory / kChecksumFileName, kMaxFileSize);
  if (!lines.IsOk()) {
    return MakeError(sql_state::kDataCorrupted, "the backup is missing or incomplete: {}",
                     lines.GetStatus().GetError().message);
  }
  ArchiveReader reader;
  reader.directory_ = directory;
  ASSIGN_OR_RETURN(reader.cipher_, ReadKeyFile(key_file));
  for (const absl::string_view line : absl::StrSplit(*lines, '\n', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(line, "  ");
    reader.checksums_[fields.second] = fields.first;
  }
  ASSIGN_OR_RETURN(const std::string text, reader.ReadFile(kManifestFileName));
  ASSIGN_OR_RETURN(reader.manifest_, ParseManifest(directory / kManifestFileName, text));
  return reader;
}

Result<std::string> ArchiveReader::ReadChunk(const Chunk& chunk) const {
  ASSIGN_OR_RETURN(const std::string bytes, ReadFile(chunk.file_name));
  const uint64_t size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  std::string rows(size <= kMaxFileSize ? size : 0, '\0');
  if (ZSTD_decompress(rows.data(), rows.size(), bytes.data(), bytes.size()) != size ||
      std::cmp_not_equal(std::ranges::count(rows, '\n'), chunk.row_count) || size > kMaxFileSize) {
    return MakeDamageError(directory_ / chunk.file_name,
                           fmt::format("does not hold {} rows", chunk.row_count));
  }
  return rows;
}

Result<std::string> ArchiveReader::ReadFile(const std::string& name) const {
  const Path path = directory_ / name;
  const auto checksum = checksums_.find(name);
  if (checksum == checksums_.end()) return MakeDamageError(path, "has no checksum");
  ASSIGN_OR_RETURN(std::string contents, cluster::ReadFile(path, kMaxFileSize));
  if (ComputeChecksum(contents) != checksum->second)
    return MakeDamageError(path, "does not match its checksum");
  return cipher_.Decrypt(DescribeFile(name, manifest_.encryption_id), std::move(contents));
}

}  // namespace snapshard::backup
