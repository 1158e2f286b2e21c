#pragma once

// The encryption of backups and archives; docs/formats.md describes the bytes.

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace snapshard {

// AES-256-GCM, with a key of its own for each file. Thread-safe.
class FileCipher {
 public:
  static constexpr size_t kKeySize = 32;
  static constexpr size_t kMaxPlaintextSize = size_t{3} << 29;

  // Does not encrypt, and refuses encrypted files.
  FileCipher() = default;
  // Encrypts with the first key, and decrypts with any. Requires: each has kKeySize bytes.
  explicit FileCipher(std::vector<std::string> keys) : keys_(std::move(keys)) {}

  bool HasKey() const { return !keys_.empty(); }

  // Only the same `name` decrypts the result. Requires: `plaintext` is within kMaxPlaintextSize.
  std::string Encrypt(std::string_view name, std::string plaintext) const;
  // Fails with F0000 if the file needs another key. With a key, it fails with XX001 unless the file
  // is authentic. The messages have `name`.
  Result<std::string> Decrypt(std::string_view name, std::string bytes) const;

 private:
  std::vector<std::string> keys_;
};

}  // namespace snapshard
