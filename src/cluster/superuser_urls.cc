#include "cluster/superuser_urls.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "cluster/certificate.h"
#include "cluster/files.h"
#include "cluster/secrets.h"

namespace snapshard::cluster {
namespace {

constexpr std::string_view kPathPunctuation = "/.-_";

std::string AddPercentEscapes(std::string_view text, std::string_view kept_punctuation = "") {
  std::string encoded;
  for (const char character : text) {
    const bool is_kept = absl::ascii_isalnum(character) ||
                         kept_punctuation.find(character) != std::string_view::npos;
    encoded += is_kept ? std::string(1, character)
                       : fmt::format("%{:02X}", static_cast<uint8_t>(character));
  }
  return encoded;
}

// A self-signed certificate is its own root, so it identifies the cluster under any host name. The
// root of any other is unknown. Channel binding then proves that its holder knows the password.
std::string FormatVerificationParameters(const Config& config) {
  const Path path = config.ResolvePath(config.certificate_file);
  if (!IsSelfSignedCertificate(path)) return "sslmode=require&channel_binding=require";
  return "sslmode=verify-ca&sslrootcert=" + AddPercentEscapes(path.native(), kPathPunctuation);
}

std::string FormatLocation(const Config& config, NodeId coordinator) {
  return config.nodes.at(coordinator).GetSqlAddress().ToString() + "/" + config.database_name;
}

Status UpdatePasswordFile(const Config& config, const Path& path) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, AcquireDirectoryLock(path.parent_path()));
  ASSIGN_OR_RETURN(const std::string password, ReadPassword(config));
  const std::string line =
      fmt::format("*:*:*:{}:{}\n", kSuperuserName,
                  absl::StrReplaceAll(password, {{"\\", "\\\\"}, {":", "\\:"}}));
  const Result<std::string> contents = ReadFile(path);
  return contents.IsOk() && *contents == line ? Status() : ReplaceFile(path, line);
}

}  // namespace

Result<std::vector<std::string>> BuildUrlsWithPassword(const Config& config) {
  ASSIGN_OR_RETURN(const std::string password, ReadPassword(config));
  const std::string query = "?" + FormatVerificationParameters(config);
  std::vector<std::string> urls;
  for (const NodeId node_id : config.GetNodes(NodeRole::kCoordinator)) {
    urls.push_back(fmt::format("postgresql://{}:{}@{}{}", kSuperuserName,
                               AddPercentEscapes(password), FormatLocation(config, node_id),
                               IsLoopbackHost(config.nodes.at(node_id).host) ? "" : query));
  }
  return urls;
}

Result<std::vector<std::string>> BuildUrlsWithPasswordFile(const Config& config) {
  const Path path = config.ResolvePath("pgpass");
  RETURN_IF_ERROR(UpdatePasswordFile(config, path));
  const std::string query = fmt::format("{}&passfile={}", FormatVerificationParameters(config),
                                        AddPercentEscapes(path.native(), kPathPunctuation));
  std::vector<std::string> urls;
  for (const NodeId node_id : config.GetNodes(NodeRole::kCoordinator)) {
    urls.push_back(fmt::format("postgresql://{}@{}?{}", kSuperuserName,
                               FormatLocation(config, node_id), query));
  }
  return urls;
}

}  // namespace snapshard::cluster
