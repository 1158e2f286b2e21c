#pragma once

// The stream from the target back to the source: a subscription of PostgreSQL to the change feed.
// Each function requires the ownership, and can be repeated. Without the plan's reverse_connection,
// nothing is created.

#include <chrono>

#include "migrate/migration.h"

namespace snapshard::migrate {

Result<bool> HasSubscription(Migration& migration);

// Creates a role, the publication and a disabled subscription, which shows that the source's server
// reaches the target. Replaces those of an earlier call.
Status PrepareReverseStream(Migration& migration);
// Requires: the forward stream has committed its last change, so that none is sent back.
Status CreateReverseSlot(Migration& migration);
// Removes the forward stream, and then enables the subscription.
Status StartReverseStream(Migration& migration);
// Fails if the subscription lacks one of the tables, which DDL on both sides has created.
Status CheckTablesArePublished(Migration& migration);
// Waits until the source has every transaction that the target has acknowledged. Fails after
// `timeout`.
Status DrainReverseStream(Migration& migration, std::chrono::duration<double> timeout);
Status RemoveReverseStream(Migration& migration);

}  // namespace snapshard::migrate
