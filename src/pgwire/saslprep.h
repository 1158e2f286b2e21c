#pragma once

#include <string>
#include <string_view>

namespace snapshard::pgwire {

// Applies SASLprep (RFC 4013) as libpq does: the checks precede the normalization, and a password
// that fails them or is not UTF-8 is returned unchanged. So is one of more than 64 KiB.
std::string NormalizePassword(std::string_view password);

}  // namespace snapshard::pgwire
