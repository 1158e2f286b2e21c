#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "crypto/file_cipher.h"

namespace snapshard::archive {

enum class WriteMode : uint8_t {
  kReplace,
  kCreate,  // Returns 42710 if the key exists. Of concurrent calls, at most one succeeds.
};

// Whether the same request may succeed later, as after throttling or a lost connection.
inline bool IsTransient(const Status& status) {
  return status.HasCode(sql_state::kConnectionFailure);
}

// Byte strings under keys whose components are separated by "/". Calls block, and are thread-safe.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Returns 58P01 only if the store is reachable and lacks `key`.
  virtual Result<std::string> Read(const std::string& key) = 0;
  // Atomic, and durable on success. A call that fails may have taken effect.
  virtual Status Write(const std::string& key, std::string_view bytes, WriteMode mode) = 0;
  // Returns the distinct components that follow `prefix` in a key, sorted. Requires: `prefix` is
  // empty or ends with "/".
  virtual Result<std::vector<std::string>> List(const std::string& prefix) = 0;
  // The same, but only the components above `name`.
  virtual Result<std::vector<std::string>> ListAfter(const std::string& prefix,
                                                     const std::string& name) {
    ASSIGN_OR_RETURN(std::vector<std::string> names, List(prefix));
    std::erase_if(names, [&](const std::string& listed_name) { return listed_name <= name; });
    return names;
  }
  // Succeeds if `key` does not exist.
  virtual Status Remove(const std::string& key) = 0;
  // In a store with versioning, frees what Remove() and Write() have replaced, for the keys that
  // start with `prefix` and, unless that is empty, precede `end_key`. Stops at the first refusal.
  virtual Status RemoveOldVersions(const std::string& /*prefix*/, const std::string& /*end_key*/) {
    return {};
  }

  // For a command, which belongs to no cluster: reading an object activates its cluster version.
  void EnableVersionActivation() { activates_versions_ = true; }
  bool ActivatesVersions() const { return activates_versions_; }
  // For object_codec.h. Requires: no other thread uses the store yet.
  void SetCipher(FileCipher cipher) { cipher_ = std::move(cipher); }
  const FileCipher& GetCipher() const { return cipher_; }

 private:
  FileCipher cipher_;
  bool activates_versions_ = false;
};

}  // namespace snapshard::archive
