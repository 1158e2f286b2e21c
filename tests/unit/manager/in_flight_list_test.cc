#include "manager/in_flight_list.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace snapshard::manager {
namespace {

using Model = std::map<TransactionId, InFlightList::SessionId>;

constexpr InFlightList::SessionId kSessionCount = 3;

void ExpectEqual(const InFlightList& list, const Model& model) {
  std::vector<TransactionId> ids;
  std::map<InFlightList::SessionId, std::vector<TransactionId>> owned_ids;
  for (const auto& [id, owner] : model) {
    ids.push_back(id);
    owned_ids[owner].push_back(id);
  }
  EXPECT_EQ(list.GetSize(), model.size());
  EXPECT_EQ(list.ListIds(), ids);
  for (InFlightList::SessionId owner = 0; owner < kSessionCount; ++owner) {
    EXPECT_EQ(list.ListOwnedIds(owner), owned_ids[owner]);
  }
}

TEST(InFlightListTest, MatchesAMapFromIdToOwnerAndItsEncoding) {
  std::mt19937_64 generator(testing::UnitTest::GetInstance()->random_seed());
  InFlightList list;
  Model model;
  TransactionId xmax = kFirstTransactionId;
  for (const uint64_t count : {0, 1, 62, 64, 1, 63, 65, 200, 128, 3}) {
    const InFlightList::SessionId owner = generator() % kSessionCount;
    list.Add(xmax, count, owner);
    for (uint64_t index = 0; index < count; ++index) model[xmax++] = owner;

    for (int attempt = 0; attempt < 400; ++attempt) {
      const TransactionId id = generator() % (xmax + 2);
      const InFlightList::SessionId remover = generator() % kSessionCount;
      ASSERT_EQ(list.Contains(id), model.contains(id));
      const bool is_owned = model.contains(id) && model.at(id) == remover;
      ASSERT_EQ(list.Remove(id, remover), is_owned);
      if (is_owned) model.erase(id);
    }
    ExpectEqual(list, model);
    ExpectEqual(*Decode<InFlightList>(Encode(model)), model);
    EXPECT_EQ(*Decode<Model>(Encode(list)), model);
  }
}

}  // namespace
}  // namespace snapshard::manager
