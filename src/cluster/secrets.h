#pragma once

#include <string>

#include "cluster/config.h"

namespace snapshard::cluster {

// Generates the cluster key, the superuser's password, and a self-signed certificate for all hosts
// with its private key. It keeps any of them whose file exists.
Status GenerateSecrets(const Config& config);

// Each is the first line of its file. They refuse a file that every user can read.
Result<std::string> ReadClusterKey(const Config& config);
Result<std::string> ReadPassword(const Config& config);

// Fails if every user can access the file.
Status CheckSecretFileMode(const Path& path);

}  // namespace snapshard::cluster
