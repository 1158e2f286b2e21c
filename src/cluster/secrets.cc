#include "cluster/secrets.h"

#include <absl/strings/escaping.h>
#include <sys/stat.h>

#include <set>

#include "cluster/certificate.h"
#include "cluster/files.h"
#include "crypto/crypto.h"

namespace snapshard::cluster {
namespace {

constexpr size_t kMinClusterKeySize = 32;

Status GenerateSecretFile(const Path& path, size_t entropy_size) {
  if (DoesFileExist(path)) return {};
  return ReplaceFile(path, absl::BytesToHexString(GenerateSecureBytes(entropy_size)) + "\n");
}

Result<std::string> ReadSecretFile(const Path& path, size_t min_size) {
  ASSIGN_OR_RETURN(std::string text, ReadFile(path));
  RETURN_IF_ERROR(CheckSecretFileMode(path));
  text.resize(std::min(text.size(), text.find_first_of("\r\n")));
  if (text.size() >= min_size) return text;
  return MakeError(sql_state::kConfigFileError,
                   "the first line of \"{}\" has {} characters; expected at least {}",
                   path.string(), text.size(), min_size);
}

}  // namespace

Status CheckSecretFileMode(const Path& path) {
  struct stat attributes = {};
  if (stat(path.c_str(), &attributes) == 0 && (attributes.st_mode & S_IRWXO) == 0) return {};
  return MakeError(sql_state::kConfigFileError,
                   "every user can access \"{}\": restrict it with chmod 600", path.string());
}

Status GenerateSecrets(const Config& config) {
  RETURN_IF_ERROR(GenerateSecretFile(config.ResolvePath(config.cluster_key_file), 32));
  RETURN_IF_ERROR(GenerateSecretFile(config.ResolvePath(config.password_file), 16));
  const Path certificate_file = config.ResolvePath(config.certificate_file);
  if (DoesFileExist(certificate_file)) return {};
  const Path key_file = config.ResolvePath(config.private_key_file);
  if (DoesFileExist(key_file)) {
    return MakeError(sql_state::kConfigFileError, R"(the key "{}" has no certificate "{}")",
                     key_file.string(), certificate_file.string());
  }
  std::set<std::string> hosts;
  for (const auto& [node_id, node] : config.nodes) hosts.insert(node.host);
  if (hosts.contains("127.0.0.1")) hosts.insert("localhost");
  ASSIGN_OR_RETURN(const Certificate certificate,
                   GenerateCertificate(fmt::format("snapshard-{:016x}", config.cluster_id), hosts));
  RETURN_IF_ERROR(ReplaceFile(key_file, certificate.private_key_pem));
  return ReplaceFile(certificate_file, certificate.certificate_pem);
}

Result<std::string> ReadClusterKey(const Config& config) {
  return ReadSecretFile(config.ResolvePath(config.cluster_key_file), kMinClusterKeySize);
}

Result<std::string> ReadPassword(const Config& config) {
  return ReadSecretFile(config.ResolvePath(config.password_file), 1);
}

}  // namespace snapshard::cluster
