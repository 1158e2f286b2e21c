#pragma once

#include <functional>
#include <memory>
#include <string>

#include "archive/object_store.h"

namespace snapshard::archive {

struct S3Options {
  std::string endpoint;  // "https://HOST" or "http://HOST", with an optional port.
  std::string bucket;
  std::string prefix;  // Empty, or ends with "/". It needs no escapes in a URL.
  std::string region;
  // Returns "ACCESS_KEY:SECRET_KEY". It is called for each request, so the keys can change.
  std::function<Result<std::string>()> read_credentials;
};

// It connects only to options.endpoint: it uses no proxy, and follows no redirect.
Result<std::unique_ptr<ObjectStore>> CreateS3Store(S3Options options);

}  // namespace snapshard::archive
