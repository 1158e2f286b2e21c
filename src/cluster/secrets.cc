#include "cluster/secrets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "cluster/certificate.h"
#include "cluster/files.h"
#include "crypto/crypto.h"
#include "files/system_file_system.h"

namespace snapshard::cluster {
namespace {

constexpr size_t kMinClusterKeySize = 32;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

Status GenerateSecretFile(const Path& path, size_t entropy_size) {
  if (DoesFileExist(path)) return {};
  return ReplaceFile(path, absl::BytesToHexString(GenerateSecureBytes(entropy_size)) + "\n");
}

Status GenerateCertificateFiles(const Config& config, const Path& certificate_file,
                                const Path& key_file) {
  std::set<std::string> hosts;
  for (const auto& [node_id, node] : config.nodes) hosts.insert(node.host);
  if (hosts.contains("127.0.0.1")) hosts.insert("localhost");
  ASSIGN_OR_RETURN(const Certificate certificate,
                   GenerateCertificate(fmt::format("snapshard-{:016x}", config.cluster_id), hosts));
  RETURN_IF_ERROR(ReplaceFile(key_file, certificate.private_key_pem));
  return ReplaceFile(certificate_file, certificate.certificate_pem);
}

Result<std::string> ReadSecretFile(const Config& config, const std::string& name, size_t min_size) {
  const Path path = config.ResolvePath(name);
  ASSIGN_OR_RETURN(std::string text, ReadFile(path));
  RETURN_IF_ERROR(CheckSecretFileAccess(config, path));
  text.resize(std::min(text.size(), text.find_first_of("\r\n")));
  if (absl::StripAsciiWhitespace(text).size() != text.size() || text.starts_with(kByteOrderMark)) {
    return MakeError(sql_state::kConfigFileError,
                     "the first line of \"{}\" has a byte order mark, or starts or ends with white "
                     "space: remove that from every copy of the secret",
                     path.string());
  }
  if (text.size() >= min_size) return text;
  return MakeError(sql_state::kConfigFileError,
                   "the first line of \"{}\" has {} characters; expected at least {}",
                   path.string(), text.size(), min_size);
}

Result<struct stat> ReadAttributes(const Path& path) {
  struct stat attributes = {};
  if (stat(path.c_str(), &attributes) != 0) return MakeFileError("stat", path);
  return attributes;
}

}  // namespace

Status CheckSecretFileAccess(const Config& config, const Path& path) {
  ASSIGN_OR_RETURN(const auto attributes, ReadAttributes(path));
  const bool is_owned_by_root = attributes.st_uid == 0;
  if ((attributes.st_mode & (S_IRWXG | S_IRWXO) & ~(is_owned_by_root ? S_IRGRP : 0)) != 0) {
    return MakeError(sql_state::kConfigFileError,
                     "other users can access \"{}\": restrict it with chmod 600", path.string());
  }
  if (is_owned_by_root || attributes.st_uid == geteuid()) return {};
  // The owner of the configuration could name any other file.
  ASSIGN_OR_RETURN(const auto config_attributes, ReadAttributes(config.file));
  if (attributes.st_uid == config_attributes.st_uid) return {};
  return MakeError(sql_state::kConfigFileError,
                   "\"{}\" belongs to user {}; expected root, this user or the owner of {}",
                   path.string(), attributes.st_uid, config.file.filename().string());
}

Status GenerateSecrets(const Config& config) {
  RETURN_IF_ERROR(GenerateSecretFile(config.ResolvePath(config.cluster_key_file), 32));
  RETURN_IF_ERROR(GenerateSecretFile(config.ResolvePath(config.password_file), 16));
  const Path certificate_file = config.ResolvePath(config.certificate_file);
  const Path key_file = config.ResolvePath(config.private_key_file);
  if (DoesFileExist(key_file)) {
    if (DoesFileExist(certificate_file)) return {};
    return MakeError(sql_state::kConfigFileError, R"(the key "{}" has no certificate "{}")",
                     key_file.string(), certificate_file.string());
  }
  // The key gets its name last, so an interrupted call leaves none that looks like the operator's.
  const Path pending_key_file = key_file.string() + ".pending";
  if (!DoesFileExist(certificate_file))
    RETURN_IF_ERROR(GenerateCertificateFiles(config, certificate_file, pending_key_file));
  if (!DoesFileExist(pending_key_file)) return {};
  RETURN_IF_ERROR(GetSystemFileSystem().Rename(pending_key_file, key_file));
  return GetSystemFileSystem().SyncDirectory(key_file.parent_path());
}

Result<std::string> ReadClusterKey(const Config& config) {
  return ReadSecretFile(config, config.cluster_key_file, kMinClusterKeySize);
}

Result<std::vector<std::string>> ReadClusterKeys(const Config& config) {
  std::vector<std::string> keys;
  ASSIGN_OR_RETURN(keys.emplace_back(), ReadClusterKey(config));
  const std::string alternate_file = config.cluster_key_file + ".alternate";
  if (!DoesFileExist(config.ResolvePath(alternate_file))) return keys;
  ASSIGN_OR_RETURN(keys.emplace_back(), ReadSecretFile(config, alternate_file, kMinClusterKeySize));
  return keys;
}

Status CheckKeyChange(const std::vector<std::string>& old_keys,
                      const std::vector<std::string>& new_keys) {
  if (std::ranges::count(old_keys, new_keys.front()) > 0 &&
      std::ranges::count(new_keys, old_keys.front()) > 0)
    return {};
  return MakeError(sql_state::kConfigFileError,
                   "the cluster key has changed, but not by an exchange with an alternate key that "
                   "the node has loaded");
}

Result<std::string> ReadArchiveCredentials(const Config& config) {
  return ReadSecretFile(config, config.archive_credentials_file, 1);
}

Result<FileCipher> ReadFileCipher(const Config& config, const std::string& name) {
  if (name.empty()) return FileCipher();
  const Path path = config.ResolvePath(name);
  ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  RETURN_IF_ERROR(CheckSecretFileAccess(config, path));
  std::vector<std::string> keys = absl::StrSplit(text, absl::ByAnyChar("\r\n"), absl::SkipEmpty());
  const auto is_key = [](const std::string& line) {
    return line.size() == 2 * FileCipher::kKeySize &&
           std::ranges::all_of(line, absl::ascii_isxdigit);
  };
  if (keys.empty() || !std::ranges::all_of(keys, is_key)) {
    return MakeError(sql_state::kConfigFileError,
                     "each line of \"{}\" must be a key of 64 hexadecimal digits, as from `openssl "
                     "rand -hex 32`",
                     path.string());
  }
  for (std::string& key : keys) key = absl::HexStringToBytes(key);
  return FileCipher(std::move(keys));
}

Result<std::string> ReadPassword(const Config& config) {
  return ReadSecretFile(config, config.password_file, 1);
}

}  // namespace snapshard::cluster
