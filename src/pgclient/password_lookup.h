#pragma once

#include <istream>
#include <string>

#include "pgclient/connection_url.h"

namespace snapshard::pgclient {

// Returns the password of the first line of a libpq password file that matches `url`, or an empty
// string. A line is host:port:database:user:password. "*" matches anything, and a backslash escapes
// the next character.
std::string FindPasswordInFile(std::istream& file, const ConnectionUrl& url);

// Returns the password of `url`, or else that in its password file. Fails if there is none, or if
// other users have access to that file.
Result<std::string> LookUpPassword(const ConnectionUrl& url);

}  // namespace snapshard::pgclient
