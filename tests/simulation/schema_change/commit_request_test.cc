#include "coordinator/transaction/commit_request.h"

#include <gtest/gtest.h>

#include "manager/catalog_state.h"

namespace snapshard::coordinator {
namespace {

// Table 1 is redefined at version 20, after the catalog of version 10 and before the snapshot.
TEST(CommitRequestTest, APlanIsValidatedByItsOwnCatalogVersion) {
  using enum TableAccess::Kind;
  const struct {
    std::string_view name;
    std::vector<TableAccess> accesses;
    std::optional<CatalogChange> change;
    bool is_rejected;
  } kTestCases[] = {
      {"outdated write", {{1, kWrite, 10}}, {}, true},
      {"outdated lock, then a current write", {{1, kLock, 10}, {1, kWrite, 20}}, {}, true},
      {"outdated read, then a current write", {{1, kRead, 10}, {1, kWrite, 20}}, {}, false},
      {"old plan of an unchanged table", {{2, kWrite, 10}, {1, kWrite, 20}}, {}, false},
      {"outdated DDL", {}, CatalogChange{.definitions = {{3, ""}}, .base_version = 10}, true},
      {"current DDL", {}, CatalogChange{.definitions = {{3, ""}}, .base_version = 20}, false},
  };
  for (const auto& test_case : kTestCases) {
    manager::CatalogState state;
    const auto commit_change = [&](CatalogChange change, SnapshotVersion version) {
      CHECK(
          !state.ApplyCommit({.base_version = version - 1,
                              .catalog_change = std::make_shared<CatalogChange>(std::move(change))},
                             version));
    };
    commit_change({.definitions = {{1, ""}, {2, ""}}}, 10);
    commit_change({.definitions = {{1, ""}}}, 20);
    auto catalog = std::make_shared<CatalogImage>();
    catalog->ApplyDelta(*state.BuildDelta(0));
    SharedSnapshot snapshot;
    snapshot.snapshot = Snapshot(30, kFirstTransactionId, {});
    snapshot.catalog = catalog;

    TableAccessSet accesses;
    for (const TableAccess& access : test_case.accesses) accesses.Add(access);
    const auto commit =
        BuildCommitRequest(1, snapshot, accesses, test_case.change ? &*test_case.change : nullptr);
    EXPECT_EQ(state.ApplyCommit(commit, 31).has_value(), test_case.is_rejected) << test_case.name;
  }
}

}  // namespace
}  // namespace snapshard::coordinator
