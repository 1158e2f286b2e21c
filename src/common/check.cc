#include "common/check.h"

#include <cstdlib>

#include "common/logging.h"

namespace snapshard {

void Panic(std::string_view message, std::source_location location) {
  LogError("{}:{}: {}", location.file_name(), location.line(), message);
  std::abort();
}

}  // namespace snapshard
