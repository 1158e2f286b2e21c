#pragma once

#include <sys/types.h>

#include <optional>

#include "cluster/config.h"
#include "common/cluster_version.h"
#include "files/file_descriptor.h"

namespace snapshard::cluster {

// The format version of a directory is the cluster version that was last active in it. Directories
// from this version on are readable without conversion.
inline constexpr int kMinDataFormatVersion = 1;

inline constexpr std::string_view kFoundingMemberFileName = "founding-member";

// A node's data directory, locked until this object or its process ends.
class DataDirectory {
 public:
  // Checks that the directory belongs to this cluster, node, member generation and format. A
  // missing or empty one is initialized, as that of a member which must copy its peers' state.
  // A format version below kMinClusterVersion is raised to it, so that older binaries refuse it.
  static Result<DataDirectory> Open(const Config& config, NodeId node_id);

  ClusterVersion GetFormatVersion() const { return format_version_; }
  // Records `version` durably, unless the directory has it or a later one.
  Status RaiseFormatVersion(ClusterVersion version);

  // The explicit step that creates a cluster: lets this member form its group with no data.
  Status MarkAsFoundingMember();
  bool IsFoundingMember() const { return is_founding_member_; }
  // Whether Open() initialized the directory.
  bool IsNew() const { return is_new_; }

 private:
  DataDirectory(Path path, FileDescriptor lock) : path_(std::move(path)), lock_(std::move(lock)) {}

  Path path_;
  FileDescriptor lock_;
  ClusterVersion format_version_ = kMinClusterVersion;
  bool is_founding_member_ = false;
  bool is_new_ = false;
};

// A command cannot read the exit status of a node that it has not started, so a node whose stop
// fails leaves `error` in its directory.
Status RecordStopError(const Config& config, NodeId node_id, const Error& error);
// Removes that record, and returns its error, if any. Requires: the node is not running.
Status TakeStopError(const Config& config, NodeId node_id);

// Whether the member may have committed entries that only it can add to the archive. That holds
// from its start with an archive until a stop that completes its upload, and so also after a crash.
bool IsUploadPending(const Config& config, NodeId node_id);
Status SetUploadPending(const Config& config, NodeId node_id, bool is_pending);

// Returns the generation of the member's directory, unless this cluster has none on this machine.
std::optional<uint32_t> FindDirectoryGeneration(const Config& config, NodeId member);
// Returns its format version, under the same condition.
std::optional<ClusterVersion> FindDirectoryVersion(const Config& config, NodeId node_id);
// An interruption leaves either the whole directory, or files that the next call removes.
Status RemoveDataDirectory(const Config& config, NodeId node_id);

// Returns the process of this machine that has the node's directory open. The calling process must
// not be that one: closing any descriptor of a file releases its POSIX locks.
std::optional<pid_t> FindNodeProcess(const Config& config, NodeId node_id);

}  // namespace snapshard::cluster
