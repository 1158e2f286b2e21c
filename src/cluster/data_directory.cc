#include "cluster/data_directory.h"

#include <boost/json.hpp>
#include <fcntl.h>

#include "cluster/files.h"
#include "files/system_file_system.h"

namespace snapshard::cluster {
namespace {

constexpr std::string_view kLockFileName = "node.lock";
constexpr std::string_view kIdentityFileName = "node.json";
constexpr std::string_view kStopErrorFileName = "stop-error";
constexpr std::string_view kUploadPendingFileName = "upload-pending";

// Unlike a file that holds a process ID, a POSIX lock names its holder and cannot be stale.
std::optional<pid_t> FindLockHolder(const FileDescriptor& file) {
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(file.Get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK || lock.l_pid <= 0) {
    return std::nullopt;
  }
  return lock.l_pid;
}

Result<FileDescriptor> LockDirectory(const Path& path) {
  ASSIGN_OR_RETURN(FileDescriptor file, OpenDescriptor(path / kLockFileName, O_RDWR | O_CREAT));
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(file.Get(), F_SETLK, &lock) == 0) return file;
  if (errno != EAGAIN && errno != EACCES) return MakeFileError("lock", path);
  return MakeError(sql_state::kObjectInUse, "data directory \"{}\" is in use by process {}",
                   path.string(), FindLockHolder(file).value_or(0));
}

boost::json::object MakeIdentity(const Config& config, NodeId node_id) {
  // A coordinator stores nothing, so it can use the directory of a removed one.
  const bool is_member = node_id.role != NodeRole::kCoordinator;
  return {{"format_version", kMinClusterVersion},
          {"cluster_id", fmt::format("{:016x}", config.cluster_id)},
          {"node", node_id.GetName()},
          {"generation", is_member ? config.nodes.at(node_id).generation : 0},
          {"group_count", config.GetInitialGroupCount()}};
}

Status WriteIdentity(const Path& path, const boost::json::object& identity) {
  return ReplaceFile(path / kIdentityFileName, serialize(identity) + "\n");
}

Result<boost::json::object> ReadIdentity(const Path& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadFile(path / kIdentityFileName));
  boost::json::error_code error;
  boost::json::value identity = boost::json::parse(text, error);
  if (!identity.is_object()) {
    return MakeError(sql_state::kDataCorrupted, "\"{}\" is not a JSON object",
                     (path / kIdentityFileName).string());
  }
  return identity.get_object();
}

std::optional<uint32_t> FindIdentityField(const Config& config, NodeId node_id,
                                          std::string_view key) {
  Result<boost::json::object> identity = ReadIdentity(config.GetDataDirectory(node_id));
  if (!identity.IsOk() || (*identity)["cluster_id"] != MakeIdentity(config, node_id)["cluster_id"])
    return std::nullopt;
  boost::json::error_code error;
  const auto value = (*identity)[key].to_number<uint32_t>(error);
  return error ? std::nullopt : std::optional(value);
}

// Returns the directory's format version, which need not be the expected one.
Result<ClusterVersion> CheckIdentity(const Path& path, boost::json::object expected_identity) {
  ASSIGN_OR_RETURN(boost::json::object identity, ReadIdentity(path));
  const boost::json::value version = identity["format_version"];
  if (!version.is_int64() || version.get_int64() < kMinDataFormatVersion ||
      version.get_int64() > kMaxClusterVersion) {
    return MakeError(sql_state::kConfigFileError,
                     "data directory \"{}\" has format_version {}; expected {} to {}",
                     path.string(), serialize(version), kMinDataFormatVersion, kMaxClusterVersion);
  }
  expected_identity["format_version"] = version;
  for (const auto& [key, expected_value] : expected_identity) {
    const boost::json::value& value = identity[key];
    if (value == expected_value) continue;
    return MakeError(sql_state::kConfigFileError, "data directory \"{}\" has {} {}; expected {}",
                     path.string(), std::string_view(key), serialize(value),
                     serialize(expected_value));
  }
  return static_cast<ClusterVersion>(version.get_int64());
}

Status InitializeDirectory(const Path& path, const boost::json::object& identity) {
  ASSIGN_OR_RETURN(const auto names, GetSystemFileSystem().ListDirectory(path));
  for (const std::string& name : names) {
    if (name == kLockFileName || name.starts_with(kIdentityFileName) || name == "lost+found")
      continue;
    return MakeError(sql_state::kDataCorrupted,
                     "data directory \"{}\" holds \"{}\" but no {}; empty it to copy the node's "
                     "state from its peers",
                     path.string(), name, kIdentityFileName);
  }
  return WriteIdentity(path, identity);
}

}  // namespace

Result<DataDirectory> DataDirectory::Open(const Config& config, NodeId node_id) {
  const Path path = config.GetDataDirectory(node_id);
  RETURN_IF_ERROR(CreatePrivateDirectories(path));
  ASSIGN_OR_RETURN(FileDescriptor lock, LockDirectory(path));
  DataDirectory directory(path, std::move(lock));
  std::ignore = TakeStopError(config, node_id);  // It belongs to an earlier process.
  directory.is_new_ = !DoesFileExist(path / kIdentityFileName);
  directory.is_founding_member_ = DoesFileExist(path / kFoundingMemberFileName);
  const boost::json::object identity = MakeIdentity(config, node_id);
  if (directory.is_new_) RETURN_IF_ERROR(InitializeDirectory(path, identity));
  ASSIGN_OR_RETURN(directory.format_version_, CheckIdentity(path, identity));
  RETURN_IF_ERROR(directory.RaiseFormatVersion(kMinClusterVersion));
  return directory;
}

Status DataDirectory::RaiseFormatVersion(ClusterVersion version) {
  if (version <= format_version_) return {};
  ASSIGN_OR_RETURN(boost::json::object identity, ReadIdentity(path_));
  identity["format_version"] = version;
  RETURN_IF_ERROR(WriteIdentity(path_, identity));
  format_version_ = version;
  return {};
}

Status DataDirectory::MarkAsFoundingMember() {
  is_founding_member_ = true;
  return ReplaceFile(path_ / kFoundingMemberFileName, "");
}

Status RecordStopError(const Config& config, NodeId node_id, const Error& error) {
  return ReplaceFile(config.GetDataDirectory(node_id) / kStopErrorFileName, error.message);
}

Status TakeStopError(const Config& config, NodeId node_id) {
  const Path path = config.GetDataDirectory(node_id) / kStopErrorFileName;
  if (!DoesFileExist(path)) return {};
  ASSIGN_OR_RETURN(const std::string message, ReadFile(path));
  RETURN_IF_ERROR(GetSystemFileSystem().Remove(path));
  return MakeError(sql_state::kIoError, "{} has stopped, but {}", node_id.GetName(), message);
}

bool IsUploadPending(const Config& config, NodeId node_id) {
  return DoesFileExist(config.GetDataDirectory(node_id) / kUploadPendingFileName);
}

Status SetUploadPending(const Config& config, NodeId node_id, bool is_pending) {
  if (is_pending == IsUploadPending(config, node_id)) return {};
  const Path path = config.GetDataDirectory(node_id) / kUploadPendingFileName;
  return is_pending ? ReplaceFile(path, "") : GetSystemFileSystem().Remove(path);
}

std::optional<uint32_t> FindDirectoryGeneration(const Config& config, NodeId member) {
  return FindIdentityField(config, member, "generation");
}

std::optional<ClusterVersion> FindDirectoryVersion(const Config& config, NodeId node_id) {
  return FindIdentityField(config, node_id, "format_version");
}

Status RemoveDataDirectory(const Config& config, NodeId node_id) {
  FileSystem& file_system = GetSystemFileSystem();
  const Path path = config.GetDataDirectory(node_id);
  const Path removed_path = path.parent_path() / "removed";
  if (DoesFileExist(removed_path)) RETURN_IF_ERROR(file_system.Remove(removed_path));
  RETURN_IF_ERROR(file_system.Rename(path, removed_path));
  return file_system.Remove(removed_path);
}

std::optional<pid_t> FindNodeProcess(const Config& config, NodeId node_id) {
  const auto file = OpenDescriptor(config.GetDataDirectory(node_id) / kLockFileName, O_RDONLY);
  return file.IsOk() ? FindLockHolder(*file) : std::nullopt;
}

}  // namespace snapshard::cluster
