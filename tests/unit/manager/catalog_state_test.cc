#include "manager/catalog_state.h"

#include <gtest/gtest.h>

#include "txn/catalog_limit.h"

namespace snapshard::manager {
namespace {

session_protocol::Commit MakeCommit(ObjectId id, std::vector<uint64_t> read_keys,
                                    std::vector<uint64_t> written_keys) {
  return {.base_version = 1,
          .used_table_ids = {id},
          .catalog_change = std::make_shared<CatalogChange>(
              CatalogChange{.definitions = {{id, "table"}},
                            .read_keys = std::move(read_keys),
                            .written_keys = std::move(written_keys)})};
}

TEST(CatalogStateTest, ValidatesAChangeByItsKeys) {
  const auto keyed = MakeCommit(1, {10}, {11});
  const auto without_keys = MakeCommit(2, {}, {});
  const struct {
    std::string_view name;
    session_protocol::Commit first, second;
    bool is_rejected;
  } kTestCases[] = {
      {"no written key is read", keyed, MakeCommit(2, {10}, {11}), false},
      {"a written key is read", keyed, MakeCommit(2, {11}, {12}), true},
      {"one object", keyed, keyed, true},
      {"keys, then none", keyed, without_keys, true},
      {"no keys, then keys", without_keys, keyed, true},
      {"too many keys", MakeCommit(2, {}, std::vector<uint64_t>(20'000, 12)), keyed, true},
  };
  for (const auto& test_case : kTestCases) {
    CatalogState state;
    ASSERT_FALSE(state.ApplyCommit(test_case.first, 2));
    // A later change with keys hides no earlier one.
    auto later = MakeCommit(3, {}, {13});
    later.base_version = 2;
    ASSERT_FALSE(state.ApplyCommit(later, 3));
    EXPECT_EQ(state.ApplyCommit(test_case.second, 4).has_value(), test_case.is_rejected)
        << test_case.name;
  }
}

TEST(CatalogStateTest, ConcurrentChangesDoNotExceedTheSizeLimitTogether) {
  const auto make_large_commit = [](ObjectId id) -> session_protocol::Commit {
    return {.base_version = 1,
            .catalog_change = std::make_shared<CatalogChange>(
                CatalogChange{.definitions = {{id, std::string(kMaxCatalogSize / 2 + 1, 'x')}},
                              .written_keys = {id}})};
  };
  CatalogState state;
  ASSERT_FALSE(state.ApplyCommit(make_large_commit(1), 2));
  EXPECT_TRUE(state.ApplyCommit(make_large_commit(2), 3));
  EXPECT_FALSE(state.ApplyCommit(MakeCommit(3, {}, {3}), 3));
}

}  // namespace
}  // namespace snapshard::manager
