#pragma once

#include <string>
#include <vector>

#include "cluster/config.h"
#include "crypto/file_cipher.h"

namespace snapshard::cluster {

// Generates the cluster key, the superuser's password, and a self-signed certificate for all hosts
// with its private key. It keeps any of them whose file exists.
Status GenerateSecrets(const Config& config);

// Each is the first line of its file. They refuse white space at its ends, and apply the check
// below.
Result<std::string> ReadClusterKey(const Config& config);
Result<std::string> ReadPassword(const Config& config);
Result<std::string> ReadArchiveCredentials(const Config& config);
// Each line of the file `name` is a key of 64 hexadecimal digits. An empty `name` gives no key.
Result<FileCipher> ReadFileCipher(const Config& config, const std::string& name);

// Returns the cluster key, followed by the one in the file with the suffix ".alternate", if any.
Result<std::vector<std::string>> ReadClusterKeys(const Config& config);
// Fails unless a node with `new_keys` and one with `old_keys` can connect to each other.
Status CheckKeyChange(const std::vector<std::string>& old_keys,
                      const std::vector<std::string>& new_keys);

// Fails unless only the file's owner can access it, and that is root, this user or the owner of the
// configuration. The group may read a file of root.
Status CheckSecretFileAccess(const Config& config, const Path& path);

}  // namespace snapshard::cluster
