#pragma once

#include <set>
#include <string>

#include "common/status.h"
#include "files/file_system.h"

namespace snapshard::cluster {

struct Certificate {
  std::string certificate_pem;
  std::string private_key_pem;
};

// Returns a self-signed P-256 server certificate for `hosts`, valid for ten years. A client
// verifies the server by using the certificate itself as its root.
Result<Certificate> GenerateCertificate(const std::string& common_name,
                                        const std::set<std::string>& hosts);

// Whether `path` is a readable PEM file whose first certificate is self-signed.
bool IsSelfSignedCertificate(const Path& path);

}  // namespace snapshard::cluster
