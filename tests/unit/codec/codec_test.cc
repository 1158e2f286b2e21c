#include "common/codec.h"

#include <gtest/gtest.h>

#include <vector>

namespace snapshard {
namespace {

using namespace std::string_view_literals;

struct ItemVersion1 {
  uint64_t id = 0;
  SNAPSHARD_FIELDS(id)
};

struct ItemVersion2 : ItemVersion1 {
  int32_t limit = -1;
  SNAPSHARD_ADDED_FIELDS(limit)
};

struct ItemVersion3 : ItemVersion2 {
  std::string note = "default";
  SNAPSHARD_ADDED_FIELDS(limit, note)
};

// `first` starts at the same byte as the enclosing struct.
template <typename Item>
struct ListVersion1 {
  Item first;
  std::vector<Item> others;
  SNAPSHARD_FIELDS(first, others)
};

template <typename Item>
struct ListVersion2 : ListVersion1<Item> {
  uint32_t capacity = 7;
  SNAPSHARD_ADDED_FIELDS(capacity)
};

std::string FormatItem(const ItemVersion3& item) {
  return fmt::format("({} {} {})", item.id, item.limit, item.note);
}

std::string DecodeAsLatestVersion(std::string_view bytes) {
  const auto list = Decode<ListVersion2<ItemVersion3>>(bytes);
  if (!list.IsOk()) return "malformed";
  std::string text = FormatItem(list->first);
  for (const ItemVersion3& item : list->others) text += FormatItem(item);
  return fmt::format("{} {}", text, list->capacity);
}

TEST(CodecTest, EncodesAddedFieldsAfterAMarkerAndACount) {
  EXPECT_EQ(Encode(ItemVersion1{5}), "\x05"sv);
  EXPECT_EQ(Encode(ItemVersion2{{5}, 3}), "\x81\x00\x01\x05\x06"sv);
}

TEST(CodecTest, DecodesEveryCombinationOfOlderVersions) {
  const ItemVersion1 item1{1};
  const ItemVersion2 item2{item1, 2};
  const ItemVersion3 item3{item2, "x"};
  const struct {
    std::string bytes;
    std::string_view expected_text;
  } kTestCases[] = {
      {Encode(ListVersion1<ItemVersion1>{item1, {item1}}), "(1 -1 default)(1 -1 default) 7"},
      {Encode(ListVersion1<ItemVersion2>{item2, {item2}}), "(1 2 default)(1 2 default) 7"},
      {Encode(ListVersion2<ItemVersion1>{{item1, {item1}}, 9}), "(1 -1 default)(1 -1 default) 9"},
      {Encode(ListVersion2<ItemVersion2>{{item2, {item2}}, 9}), "(1 2 default)(1 2 default) 9"},
      {Encode(ListVersion2<ItemVersion3>{{item3, {item3}}, 9}), "(1 2 x)(1 2 x) 9"},
  };
  for (const auto& [bytes, expected_text] : kTestCases) {
    EXPECT_EQ(DecodeAsLatestVersion(bytes), expected_text);
    for (size_t size = 0; size < bytes.size(); ++size) {
      EXPECT_EQ(DecodeAsLatestVersion(bytes.substr(0, size)), "malformed") << expected_text;
    }
  }
}

struct SearchPath {
  std::vector<std::string> schemas = {"public"};
  SNAPSHARD_FIELDS(schemas)
};

TEST(CodecTest, ReplacesTheDefaultElementsOfAContainer) {
  for (const SearchPath& path : {SearchPath{{"ledger"}}, SearchPath{std::vector<std::string>()}})
    EXPECT_EQ(Decode<SearchPath>(Encode(path))->schemas, path.schemas);
}

TEST(CodecTest, NoVarintIsReadAsAMarker) {
  // The zero after the item is the second byte of a marker.
  for (uint64_t id = 0; id < 40'000; ++id) {
    const auto decoded =
        Decode<std::pair<ItemVersion2, int>>(Encode(std::pair(ItemVersion1{id}, 0)));
    ASSERT_TRUE(decoded.IsOk()) << id;
    ASSERT_EQ(decoded->first.id, id);
  }
}

TEST(CodecTest, RejectsFieldsOfALaterVersion) {
  // The bytes of the unknown field would also be a valid second element.
  using ItemAndText = std::pair<ItemVersion2, std::string>;
  EXPECT_FALSE(Decode<ItemAndText>(Encode(ItemVersion3{})).IsOk());
}

}  // namespace
}  // namespace snapshard
