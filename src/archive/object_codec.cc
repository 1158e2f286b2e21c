#include "archive/object_codec.h"

#include <zstd.h>

#include <memory>

#include "common/metrics.h"

namespace snapshard::archive {
namespace {

// Bounds the allocation for a frame whose header is damaged.
constexpr size_t kMaxContentSize = size_t{1} << 30;

Counter written_bytes_counter("archive_written_bytes_total",
                              "Compressed bytes that this member has written to the archive.");

using Content = std::tuple<ClusterVersion, std::string_view, std::string_view>;

// It is part of the format, because the cipher authenticates it.
std::string DescribeObject(const std::string& key) { return "archive object " + key; }

std::string Compress(std::string_view content) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(content.size()), '\0');
  const size_t size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), content.data(), content.size());
  CHECK(ZSTD_isError(size) == 0);
  frame.resize(size);
  return frame;
}

// Returns an empty string for a damaged frame.
std::string Decompress(std::string_view frame) {
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxContentSize) return {};
  std::string content(size, '\0');
  if (ZSTD_decompress(content.data(), size, frame.data(), frame.size()) != size) return {};
  return content;
}

}  // namespace

Status WriteObjectBody(ObjectStore& store, const std::string& key, std::string_view body,
                       WriteMode mode, ClusterVersion version) {
  const std::string content = Encode(Content(version, key, body));
  if (content.size() > kMaxContentSize) {
    return MakeError(sql_state::kProgramLimitExceeded, "archive object {} exceeds {} bytes", key,
                     kMaxContentSize);
  }
  const std::string frame = store.GetCipher().Encrypt(DescribeObject(key), Compress(content));
  RETURN_IF_ERROR(store.Write(key, frame, mode));
  written_bytes_counter.Increment(frame.size());
  return {};
}

Result<std::string> ReadObjectBody(ObjectStore& store, const std::string& key) {
  ASSIGN_OR_RETURN(std::string stored_bytes, store.Read(key));
  // A damaged object could be replaced or skipped, and an intact one must not be.
  if (store.GetCipher().HasKey() && !Decompress(stored_bytes).empty()) {
    return MakeError(
        sql_state::kConfigFileError,
        "archive object {} is not encrypted: an encrypted archive needs a location of its own",
        key);
  }
  ASSIGN_OR_RETURN(const std::string frame,
                   store.GetCipher().Decrypt(DescribeObject(key), std::move(stored_bytes)));
  const std::string bytes = Decompress(frame);
  const Result<Content> content = Decode<Content>(bytes);
  if (!content.IsOk() || std::get<1>(*content) != key) {
    return MakeError(sql_state::kDataCorrupted, "archive object {} is damaged", key);
  }
  const ClusterVersion version = std::get<0>(*content);
  if (store.ActivatesVersions()) RETURN_IF_ERROR(ActivateClusterVersion(version));
  if (version > GetActiveClusterVersion()) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "archive object {} has cluster version {}, but version {} is active; upgrade "
                     "this cluster, and run `snapshard cluster raise-version`",
                     key, version, GetActiveClusterVersion());
  }
  return std::string(std::get<2>(*content));
}

}  // namespace snapshard::archive
