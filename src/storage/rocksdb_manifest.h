#pragma once

// RocksDB cannot distinguish a torn append to its MANIFEST from damage to a synced record. Each
// MANIFEST therefore has a size file, which records how many of its bytes are synced.

#include <cstdint>
#include <string_view>

#include "files/file_system.h"

namespace snapshard {

bool IsManifestPath(const Path& path);
Path GetSizeFilePath(const Path& manifest_path);

// Durably records that the first `synced_size` bytes of the MANIFEST are durable.
Status WriteSizeFile(FileSystem& file_system, const Path& manifest_path, uint64_t synced_size);

// Truncates the MANIFEST of the closed database in `directory` to its synced size. Returns XX001
// and changes nothing if a synced record is invalid, or if there are table files but no MANIFEST.
// A MANIFEST without a valid size file is left to RocksDB's own checks.
Status RecoverManifest(FileSystem& file_system, const Path& directory);

// Returns XX001 if RecoverManifest() would, and 58P01 if the MANIFEST is missing. The database may
// be open.
Status VerifyManifest(FileSystem& file_system, const Path& directory);

// Whether `contents` consists of whole and valid records, as the MANIFEST of a checkpoint does.
bool IsCompleteManifest(std::string_view contents);

// Both return false if `directory` does not exist.
Result<bool> HasManifestWithoutSizeFile(FileSystem& file_system, const Path& directory);
Result<bool> HasTableFiles(FileSystem& file_system, const Path& directory);

}  // namespace snapshard
