#include "cli/archive_settings.h"

#include <re2/re2.h>

#include "archive/directory_store.h"
#include "archive/s3/s3_store.h"
#include "cluster/config_file.h"
#include "cluster/secrets.h"
#include "common/logging.h"

namespace snapshard::cli {
namespace {

Result<std::unique_ptr<archive::ObjectStore>> CreatePlainStore(const cluster::Config& config) {
  const std::string& location = config.archive_location;
  if (location.find("://") == std::string::npos)
    return archive::CreateDirectoryStore(config.ResolvePath(location));
  archive::S3Options options{
      .region = config.archive_region.empty() ? "us-east-1" : config.archive_region,
      .read_credentials = [config] { return ReadArchiveCredentials(config); }};
  if (!RE2::FullMatch(location.ends_with('/') ? location : location + "/",
                      R"((https?://[\w.:\[\]-]+)/([\w.-]+)/((?:\w[\w.-]*/)*))", &options.endpoint,
                      &options.bucket, &options.prefix)) {
    // The location is not printed, because it may contain a secret.
    return MakeError(
        sql_state::kConfigFileError,
        "the archive's location must be a directory, or https://HOST[:PORT]/BUCKET[/PREFIX] with "
        "only letters, digits, \".\", \"_\" and \"-\" in its names");
  }
  if (config.archive_credentials_file.empty()) {
    return MakeError(
        sql_state::kConfigFileError,
        "an archive at a URL needs archive_credentials_file, or --credentials-file in a command");
  }
  if (location.starts_with("http://")) {
    LogWarning("the archive at {} uses http://, so the network can {}: use https://",
               options.endpoint,
               config.archive_key_file.empty() ? "read and change all rows and password verifiers"
                                               : "withhold or replay its objects");
  }
  return CreateS3Store(std::move(options));
}

}  // namespace

Result<std::unique_ptr<archive::ObjectStore>> CreateObjectStore(const cluster::Config& config) {
  ASSIGN_OR_RETURN(auto store, CreatePlainStore(config));
  ASSIGN_OR_RETURN(FileCipher cipher, ReadFileCipher(config, config.archive_key_file));
  store->SetCipher(std::move(cipher));
  return store;
}

archive::ArchiveOptions BuildArchiveOptions(const cluster::Config& config) {
  // A rename restarts only the coordinators. An unreadable file leaves the name as it was.
  auto read_database_name = [file = config.file, name = config.database_name]() mutable {
    if (const auto current = cluster::LoadConfig(file); current.IsOk())
      name = current->database_name;
    return name;
  };
  auto read_group_count = [file = config.file]() -> GroupId {
    const auto current = cluster::LoadConfig(file);
    return current.IsOk() ? current->GetGroupCount() : cluster::kMaxGroupCount;
  };
  return {.upload_interval = std::chrono::milliseconds(config.archive_interval_ms),
          .backup_interval = std::chrono::seconds(config.archive_backup_interval_s),
          .retention = std::chrono::seconds(config.archive_retention_s),
          .max_backlog_size = uint64_t{config.archive_backlog_mb} << 20,
          .read_database_name = std::move(read_database_name),
          .read_group_count = std::move(read_group_count)};
}

}  // namespace snapshard::cli
