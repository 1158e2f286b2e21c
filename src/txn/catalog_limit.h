#pragma once

#include <cstddef>

namespace snapshard {

// The manager sends the whole catalog to a new coordinator in one message, of at most 256 MiB. DDL
// checks this limit in its own catalog, so two changes conflict if they can exceed it together.
inline constexpr size_t kMaxCatalogSize = size_t{128} << 20;

}  // namespace snapshard
