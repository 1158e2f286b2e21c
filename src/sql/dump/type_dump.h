#pragma once

#include <string>

#include "sql/catalog/catalog.h"

namespace snapshard::sql {

// Returns CREATE TYPE or CREATE DOMAIN.
std::string FormatTypeCreation(const Catalog& catalog, const UserTypeDefinition& type);

}  // namespace snapshard::sql
