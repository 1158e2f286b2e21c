#pragma once

// libcurl is loaded on first use. Debian cannot link it statically, and the binary must start on a
// minimal system.

#include <curl/curl.h>

#include "common/status.h"

namespace snapshard::archive {

Status LoadCurlLibrary();

// Requires: LoadCurlLibrary() has succeeded.
void* FindCurlSymbol(const char* name);

// Calls a function of libcurl.
#define SNAPSHARD_CALL_CURL(function, ...)                                                  \
  reinterpret_cast<decltype(&(function))>(::snapshard::archive::FindCurlSymbol(#function))( \
      __VA_ARGS__)

}  // namespace snapshard::archive
