#include "common/persistent_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace snapshard {
namespace {

TEST(PersistentMapTest, EveryVersionMatchesAModel) {
  constexpr int kKeyCount = 200;
  struct Version {
    PersistentMap<int, int> map;
    std::map<int, int> model;
  };
  std::mt19937 random(1);
  std::vector<Version> versions(1);
  for (int step = 0; step < 3000; ++step) {
    Version version = versions.back();
    const int key = random() % kKeyCount;
    if (random() % 3 == 0) {
      version.map.Erase(key);
      version.model.erase(key);
    } else {
      version.map.Set(key, version.model[key] = 1 + random() % 2);
    }

    using Entries = std::vector<std::pair<int, int>>;
    Entries entries;
    version.map.VisitRange(key, key + 50,
                           [&](int id, int value) { entries.emplace_back(id, value); });
    ASSERT_EQ(entries,
              Entries(version.model.lower_bound(key), version.model.upper_bound(key + 50)));

    Version older = versions[random() % versions.size()];
    std::vector<int> expected_keys;
    for (int id = 0; id < kKeyCount; ++id) {
      ASSERT_EQ(older.map.FindOrDefault(id), older.model[id]);
      if (older.model[id] != version.map.FindOrDefault(id)) expected_keys.push_back(id);
    }
    ASSERT_EQ(version.map.ListDifferences(older.map), expected_keys);
    ASSERT_EQ(older.map.ListDifferences(version.map), expected_keys);
    versions.push_back(std::move(version));
  }
}

struct CountingKey {
  static inline int comparison_count = 0;
  int value = 0;

  auto operator<=>(const CountingKey& other) const {
    ++comparison_count;
    return value <=> other.value;
  }
};

TEST(PersistentMapTest, AChangeAndItsDifferenceTakeLogarithmicTime) {
  PersistentSet<CountingKey> set;
  for (int key = 0; key < 20'000; ++key) {
    const PersistentSet<CountingKey> previous = set;
    CountingKey::comparison_count = 0;
    set.Set({key});
    ASSERT_EQ(set.ListDifferences(previous).size(), 1U);
    ASSERT_LT(CountingKey::comparison_count, 100) << key;
  }
}

}  // namespace
}  // namespace snapshard
