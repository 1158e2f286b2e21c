#pragma once

namespace snapshard::sql {

// Registers format_type, pg_get_*, the visibility, comment and privilege functions, and the casts
// to regproc. Those that read the catalog need a SystemCatalogHost.
void RegisterDescriptionFunctions();

}  // namespace snapshard::sql
