#include "archive/s3/s3_store.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <boost/property_tree/xml_parser.hpp>
#include <openssl/evp.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <sstream>
#include <thread>

#include "archive/s3/curl_library.h"
#include "crypto/crypto.h"

namespace snapshard::archive {
namespace {

using boost::property_tree::ptree;

// A request fails after this long without a connection, or below kMinBytesPerSecond.
constexpr long kTimeoutSeconds = 10;
constexpr long kMinBytesPerSecond = 1024;
// A request that meets transient errors is sent at least this often, and for at least this long.
constexpr int kMinAttemptCount = 3;
constexpr std::chrono::seconds kRetryDuration{5};
// It doubles with each attempt. A random part of up to the same length is added.
constexpr std::chrono::milliseconds kFirstRetryDelay{25};

struct Request {
  const char* method = "GET";
  std::string target;  // What follows the bucket in the URL.
  std::string_view body;
  bool is_exclusive = false;
};

// A handle keeps its connection between requests.
CURL* GetThreadHandle() {
  const auto clean_up = [](CURL* handle) { SNAPSHARD_CALL_CURL(curl_easy_cleanup, handle); };
  thread_local const std::unique_ptr<CURL, decltype(clean_up)> handle(
      SNAPSHARD_CALL_CURL(curl_easy_init));
  CHECK(handle != nullptr);
  return handle.get();
}

std::string EscapeParameter(const std::string& text) {
  char* const escaped = SNAPSHARD_CALL_CURL(curl_easy_escape, nullptr, text.c_str(), 0);
  const absl::Cleanup free_text = [&] { SNAPSHARD_CALL_CURL(curl_free, escaped); };
  return escaped;
}

size_t AppendResponse(const char* bytes, size_t /*unit_size*/, size_t size, void* response) {
  static_cast<std::string*>(response)->append(bytes, size);
  return size;
}

size_t DetectVersioning(const char* bytes, size_t /*unit_size*/, size_t size, void* has_versions) {
  if (absl::StartsWithIgnoreCase({bytes, size}, "x-amz-version-id:"))
    *static_cast<std::atomic<bool>*>(has_versions) = true;
  return size;
}

// Returns "NAME=VALUE&", or nothing for an empty value. libcurl 7.88 signs the parameters as given,
// so they must be sorted and escaped.
std::string FormatParameter(std::string_view name, const std::string& value) {
  return value.empty() ? "" : fmt::format("{}={}&", name, EscapeParameter(value));
}

// Returns an empty tree for malformed text.
ptree ParseXml(const std::string& text) {
  std::istringstream stream(text);
  ptree tree;
  try {
    read_xml(stream, tree);
  } catch (const boost::property_tree::xml_parser_error&) {
    return {};
  }
  return tree;
}

SqlState ClassifyError(long status_code, std::string_view error_code) {
  if (error_code == "NoSuchKey") return sql_state::kUndefinedFile;
  if (status_code == 412) return sql_state::kDuplicateObject;
  if (status_code == 507) return sql_state::kDiskFull;
  const bool is_transient = status_code >= 500 || status_code == 408 || status_code == 429 ||
                            error_code == "RequestTimeout" || error_code == "OperationAborted" ||
                            error_code == "ConditionalRequestConflict";
  return is_transient ? sql_state::kConnectionFailure : sql_state::kIoError;
}

// A bucket with a default Object Lock retention refuses a PUT without it.
std::string BuildMd5Header(std::string_view body) {
  std::string digest(16, '\0');
  CHECK_EQ(EVP_Digest(body.data(), body.size(), reinterpret_cast<unsigned char*>(digest.data()),
                      nullptr, EVP_md5(), nullptr),
           1);
  return "Content-MD5: " + absl::Base64Escape(digest);
}

class S3Store final : public ObjectStore {
 public:
  explicit S3Store(S3Options options) : options_(std::move(options)) {}

  Result<std::string> Read(const std::string& key) override {
    return SendWithRetries({.target = GetTarget(key)});
  }

  Status Write(const std::string& key, std::string_view bytes, WriteMode mode) override {
    return SendWithRetries({"PUT", GetTarget(key), bytes, mode == WriteMode::kCreate}).GetStatus();
  }

  Result<std::vector<std::string>> List(const std::string& prefix) override {
    return ListAfter(prefix, "");
  }

  Result<std::vector<std::string>> ListAfter(const std::string& prefix,
                                             const std::string& name) override {
    const std::string full_prefix = options_.prefix + prefix;
    std::vector<std::string> names;
    std::string token;
    std::string start_key = name.empty() ? "" : full_prefix + name;
    while (true) {
      const std::string target =
          fmt::format("?{}delimiter=%2F&list-type=2&prefix={}{}",
                      FormatParameter("continuation-token", token), EscapeParameter(full_prefix),
                      start_key.empty() ? "" : "&start-after=" + EscapeParameter(start_key));
      ASSIGN_OR_RETURN(const ptree page, ReadXml({.target = target}, "ListBucketResult"));
      std::string last_key;
      for (const auto& [tag, element] : page) {
        std::string key = element.get(tag == "Contents" ? "Key" : "Prefix", "");
        if (key.size() <= full_prefix.size()) continue;
        names.push_back(
            key.substr(0, key.find('/', full_prefix.size())).substr(full_prefix.size()));
        // "~" follows every key of the archive that has this common prefix.
        if (key.ends_with('/')) key += '~';
        last_key = std::max(last_key, key);
      }
      token = page.get("NextContinuationToken", "");
      if (!token.empty()) continue;
      if (!page.get("IsTruncated", false)) break;
      if (last_key <= start_key) return MakeListError("a truncated list that cannot be continued");
      start_key = last_key;
    }
    std::ranges::sort(names);
    return names;
  }

  Status Remove(const std::string& key) override {
    return SendWithRetries({"DELETE", GetTarget(key)}).GetStatus();
  }

  Status RemoveOldVersions(const std::string& prefix, const std::string& end_key) override {
    if (!has_versions_) return {};
    std::string end_name = end_key.empty() ? "" : options_.prefix + end_key;
    std::string refused_name;
    // The removal of a delete marker would expose a remaining version, so the markers come last.
    Status status = RemoveVersions(prefix, end_name, /*removes_markers=*/false, refused_name);
    if (!status.IsOk() && refused_name.empty()) return status;
    if (!status.IsOk()) end_name = refused_name;
    RETURN_IF_ERROR(RemoveVersions(prefix, end_name, /*removes_markers=*/true, refused_name));
    return status;
  }

 private:
  Error MakeListError(std::string_view problem) const {
    return MakeError(sql_state::kIoError, "{} has sent {}", options_.endpoint, problem);
  }

  Result<ptree> ReadXml(const Request& request, const char* root_tag) const {
    ASSIGN_OR_RETURN(const std::string response, SendWithRetries(request));
    const ptree tree = ParseXml(response);
    if (const auto page = tree.get_child_optional(root_tag)) return *page;
    return MakeListError("a malformed list of objects");
  }

  Result<ptree> ListVersions(const std::string& prefix, const ptree& previous_page) const {
    return ReadXml(
        {.target = fmt::format(
             "?{}prefix={}&{}versions=",
             FormatParameter("key-marker", previous_page.get("NextKeyMarker", "")),
             EscapeParameter(options_.prefix + prefix),
             FormatParameter("version-id-marker", previous_page.get("NextVersionIdMarker", "")))},
        "ListVersionsResult");
  }

  // Removes the current delete markers, or else all noncurrent versions. Sets `refused_name` to the
  // name of a failed removal: all lower names have been processed.
  Status RemoveVersions(const std::string& prefix, const std::string& end_name,
                        bool removes_markers, std::string& refused_name) const {
    ASSIGN_OR_RETURN(ptree page, ListVersions(prefix, {}));
    while (!page.empty()) {
      // The next page starts at a version of this one, which must still exist.
      ptree next_page;
      const std::string last_name = page.get("NextKeyMarker", "");
      if (page.get("IsTruncated", false) && (end_name.empty() || last_name < end_name)) {
        if (last_name.empty()) return MakeListError("a truncated list that cannot be continued");
        ASSIGN_OR_RETURN(next_page, ListVersions(prefix, page));
      }
      ptree versions;
      for (const auto& [tag, element] : page) {
        const bool is_current = element.get("IsLatest", true);
        const std::string name = element.get("Key", "");
        if ((removes_markers ? tag != "DeleteMarker" || !is_current : is_current) ||
            (!end_name.empty() && name >= end_name))
          continue;
        const std::string version_id = element.get("VersionId", "");
        if (version_id.empty()) return MakeListError("a version without an ID");
        ptree& version = versions.add("Delete.Object", "");
        version.put("Key", name);
        version.put("VersionId", version_id);
      }
      if (!versions.empty()) RETURN_IF_ERROR(DeleteObjects(versions, refused_name));
      page.swap(next_page);
    }
    return {};
  }

  // Sets `refused_name` to the lowest name that the store has not deleted.
  Status DeleteObjects(const ptree& request, std::string& refused_name) const {
    std::ostringstream body;
    write_xml(body, request);
    const std::string text = body.str();
    ASSIGN_OR_RETURN(const ptree result, ReadXml({"POST", "?delete=", text}, "DeleteResult"));
    std::map<std::string, std::string> error_codes;  // By name.
    for (const auto& [tag, element] : result) {
      if (tag == "Error") error_codes[element.get("Key", "")] = element.get("Code", "");
    }
    if (error_codes.empty()) return {};
    refused_name = error_codes.begin()->first;
    return MakeError(sql_state::kIoError, "{} has refused to delete a version of {}: {}",
                     options_.endpoint, refused_name, error_codes.begin()->second);
  }

  std::string GetTarget(const std::string& key) const { return "/" + options_.prefix + key; }

  Result<std::string> SendWithRetries(const Request& request) const {
    const auto deadline = std::chrono::steady_clock::now() + kRetryDuration;
    std::chrono::milliseconds delay = kFirstRetryDelay;
    for (int attempt_count = 1;; ++attempt_count, delay *= 2) {
      Result<std::string> response = SendRequest(request);
      if (!IsTransient(response.GetStatus()) ||
          (attempt_count >= kMinAttemptCount && std::chrono::steady_clock::now() >= deadline))
        return response;
      std::this_thread::sleep_for(
          delay + std::chrono::milliseconds(GenerateSecureInteger() % delay.count()));
    }
  }

  Result<std::string> SendRequest(const Request& request) const {
    const Result<std::string> credentials = options_.read_credentials();
    // 58P01 would stand for a missing object.
    if (!credentials.IsOk())
      return MakeError(sql_state::kConfigFileError, "{}",
                       credentials.GetStatus().GetError().message);
    const std::string url =
        fmt::format("{}/{}{}", options_.endpoint, options_.bucket, request.target);
    const std::string hash_header =
        "x-amz-content-sha256: " + absl::BytesToHexString(ComputeSha256(request.body));
    curl_slist* headers = nullptr;
    const absl::Cleanup free_headers = [&] { SNAPSHARD_CALL_CURL(curl_slist_free_all, headers); };
    const auto add_header = [&](const char* line) {
      headers = SNAPSHARD_CALL_CURL(curl_slist_append, headers, line);
    };
    add_header(hash_header.c_str());
    if (request.is_exclusive) add_header("If-None-Match: *");
    std::string response;
    CURL* const handle = GetThreadHandle();
    SNAPSHARD_CALL_CURL(curl_easy_reset, handle);
    const auto set_option = [&](CURLoption option, auto value) {
      CHECK(SNAPSHARD_CALL_CURL(curl_easy_setopt, handle, option, value) == CURLE_OK);
    };
    if (!request.body.empty()) {
      add_header("Content-Type: application/octet-stream");
      add_header(BuildMd5Header(request.body).c_str());
      set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
      set_option(CURLOPT_POSTFIELDS, static_cast<const void*>(request.body.data()));
    }
    set_option(CURLOPT_URL, url.c_str());
    set_option(CURLOPT_CUSTOMREQUEST, request.method);
    set_option(CURLOPT_HTTPHEADER, headers);
    set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", options_.region).c_str());
    set_option(CURLOPT_USERPWD, credentials->c_str());
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_CONNECTTIMEOUT, kTimeoutSeconds);
    set_option(CURLOPT_LOW_SPEED_TIME, kTimeoutSeconds);
    set_option(CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
    set_option(CURLOPT_HEADERFUNCTION, DetectVersioning);
    set_option(CURLOPT_HEADERDATA, &has_versions_);
    set_option(CURLOPT_WRITEFUNCTION, AppendResponse);
    set_option(CURLOPT_WRITEDATA, &response);
    if (const CURLcode code = SNAPSHARD_CALL_CURL(curl_easy_perform, handle); code != CURLE_OK) {
      return MakeError(sql_state::kConnectionFailure, "{} {} has failed: {}", request.method, url,
                       SNAPSHARD_CALL_CURL(curl_easy_strerror, code));
    }
    long status_code = 0;
    SNAPSHARD_CALL_CURL(curl_easy_getinfo, handle, CURLINFO_RESPONSE_CODE, &status_code);
    if (status_code / 100 == 2) return response;
    const std::string error_code = ParseXml(response).get("Error.Code", "no error code");
    return MakeError(ClassifyError(status_code, error_code), "{} {} has returned status {}: {}",
                     request.method, url, status_code, error_code);
  }

  const S3Options options_;
  mutable std::atomic<bool> has_versions_ = false;  // A response has had a version ID.
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> CreateS3Store(S3Options options) {
  RETURN_IF_ERROR(LoadCurlLibrary());
  return std::make_unique<S3Store>(std::move(options));
}

}  // namespace snapshard::archive
