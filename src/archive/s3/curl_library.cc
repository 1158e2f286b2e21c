#include "archive/s3/curl_library.h"

#include <dlfcn.h>

namespace snapshard::archive {
namespace {

void* GetLibrary() {
  static void* const library = dlopen("libcurl.so.4", RTLD_NOW);
  return library;
}

}  // namespace

Status LoadCurlLibrary() {
  if (GetLibrary() != nullptr &&
      SNAPSHARD_CALL_CURL(curl_global_init, CURL_GLOBAL_DEFAULT) == CURLE_OK)
    return {};
  return MakeError(sql_state::kConfigFileError, "an archive at a URL needs the package libcurl4");
}

void* FindCurlSymbol(const char* name) {
  void* const symbol = dlsym(GetLibrary(), name);
  CHECK(symbol != nullptr);
  return symbol;
}

}  // namespace snapshard::archive
