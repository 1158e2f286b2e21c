#pragma once

// The files of a backup directory; docs/formats.md describes them.

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "crypto/file_cipher.h"
#include "files/file_system.h"

namespace snapshard::backup {

// Version 2 adds the values of generated columns. A backup without any has version 1.
inline constexpr int kBackupFormatVersion = 2;

// Whole rows of one table in COPY's text format, which a restore loads in one transaction.
struct Chunk {
  std::string file_name;
  std::string copy_target;  // The table and its columns.
  uint64_t row_count = 0;
};

struct Manifest {
  int format_version = 1;
  bool has_legacy_nullif = true;  // A server of data format 1 or 2 printed its views.
  std::string snapshot;           // As pg_current_snapshot() shows it.
  std::string start_time;
  // Random, or empty without encryption. Each chunk authenticates it, so no other backup's fits.
  std::string encryption_id;
  std::vector<std::string> statements_before_data;
  std::vector<Chunk> chunks;
  std::vector<std::string> statements_after_data;
};

// As cluster::ReadFileCipher(), for a path from the command line.
Result<FileCipher> ReadKeyFile(const std::string& name);

// Thread-safe.
class ArchiveWriter {
 public:
  ArchiveWriter(Path directory, FileCipher cipher);

  // Refuses a directory that is not empty, and otherwise makes it so for any other backup.
  Status CreateDirectory() const;
  Status WriteChunk(Chunk chunk, std::string_view rows);
  // Adds the written chunks to `manifest`. The backup is complete and durable on return.
  Status Finish(Manifest manifest);

 private:
  Status WriteFile(const std::string& name, std::string plaintext);

  Path directory_;
  FileCipher cipher_;
  std::string encryption_id_;
  std::mutex mutex_;                              // Guards the members below.
  std::map<std::string, std::string> checksums_;  // By file name.
  std::vector<Chunk> chunks_;
};

// Thread-safe. Every read verifies the file's checksum.
class ArchiveReader {
 public:
  static Result<ArchiveReader> Open(const Path& directory, const std::string& key_file);

  const Manifest& GetManifest() const { return manifest_; }
  Result<std::string> ReadChunk(const Chunk& chunk) const;

 private:
  Result<std::string> ReadFile(const std::string& name) const;

  Path directory_;
  FileCipher cipher_;
  std::map<std::string, std::string> checksums_;
  Manifest manifest_;
};

}  // namespace snapshard::backup
