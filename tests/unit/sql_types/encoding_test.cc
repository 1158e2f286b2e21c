#include <gtest/gtest.h>

#include <random>

#include "sql/types/key_encoding.h"
#include "sql/types/numeric.h"
#include "sql/types/row_encoding.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

Value Parse(Type type, std::string_view text) { return *ParseText(type, text, {}); }

std::string GetKey(const Value& value, SortOrder order = {}) {
  std::string key;
  AppendKey(value, order, key);
  return key;
}

std::string ToHex(std::string_view bytes) {
  std::string text;
  AppendHex(bytes, text);
  return text;
}

int GetSign(int order) { return (order > 0) - (order < 0); }

// Checks both operands in every sort order. `expected` is their ascending order.
void ExpectOrder(Type type, const Value& left, const Value& right, int expected) {
  SCOPED_TRACE(FormatValue(type, left) + " and " + FormatValue(type, right));
  EXPECT_EQ(GetSign(CompareValues(left, right)), expected);
  EXPECT_EQ(HashValue(left) == HashValue(right), expected == 0);
  for (const SortOrder order :
       {SortOrder{false, false}, {false, true}, {true, false}, {true, true}}) {
    const std::string left_key = GetKey(left, order);
    const std::string right_key = GetKey(right, order);
    EXPECT_EQ(GetSign(left_key.compare(right_key)), GetSign(CompareValues(left, right, order)));
    EXPECT_EQ(left_key.starts_with(right_key), expected == 0);
    EXPECT_NE(left_key[0], kKeyUpperBound);
  }
  if (AreEqualValuesIdentical(type)) EXPECT_EQ(left == right, expected == 0);
}

TEST(EncodingTest, KeysAndHashesAgreeWithComparison) {
  // Each list is ascending, and each inner list holds equal values.
  const struct {
    Type type;
    std::vector<std::vector<std::string_view>> texts;
  } kTestCases[] = {
      {kBool, {{"f"}, {"t"}}},
      {kInt8,
       {{"-9223372036854775808"},
        {"-257"},
        {"-256"},
        {"-2"},
        {"-1"},
        {"0"},
        {"1"},
        {"255"},
        {"256"},
        {"9223372036854775807"}}},
      {kFloat8,
       {{"-inf"}, {"-1.5"}, {"-1e-320"}, {"0", "-0"}, {"1"}, {"1e300"}, {"inf"}, {"nan", "-nan"}}},
      {kNumeric,
       {{"-inf"},
        {"-1e40"},
        {"-10"},
        {"-1.01"},
        {"-1", "-1.00"},
        {"0", "0.000"},
        {"0.09"},
        {"1.5", "1.50", "1.5000000000000000000000000000000000000000"},
        {"100"},
        {"100.01"},
        {"1e19", "10000000000000000000.0"},
        {"inf"},
        {"nan"}}},
      {kBytea, {{""}, {"\\x00"}, {"\\x0000"}, {"\\x0001"}, {"\\x01"}, {"\\x02"}, {"\\xff"}}},
      {kBpchar, {{"", " "}, {"a", "a  "}, {"a b"}, {"ż"}}},
      {kInterval,
       {{"-2000000000 mons"},
        {"-1 us"},
        {"0"},
        {"1 mon", "30 days", "720 hours"},
        {"2000000000 mons"}}},
      {kJsonb,
       {{"[]"},
        {"null"},
        {"\"a\""},
        {"1", "1.0"},
        {"false"},
        {"[9]"},
        {"[1, 2]"},
        {"{}"},
        {R"({"a": 1, "b": 2})", R"({"b": 2, "a": 1.0})"}}},
      {Type::ArrayOf(kNumeric),
       {{"{}"}, {"[0:0]={1}"}, {"{1}", "{1.0}"}, {"{1,2}"}, {"{1,NULL}"}, {"{NULL}"}}},
  };
  for (const auto& [type, texts] : kTestCases) {
    std::vector<std::pair<int, Value>> ranked_values = {{texts.size(), Value()}};
    for (int rank = 0; rank < std::ssize(texts); ++rank) {
      for (const std::string_view text : texts[rank])
        ranked_values.emplace_back(rank, Parse(type, text));
    }
    for (const auto& [left_rank, left] : ranked_values) {
      for (const auto& [right_rank, right] : ranked_values) {
        ExpectOrder(type, left, right, GetSign(left_rank - right_rank));
      }
    }
  }
}

TEST(EncodingTest, RandomNumericKeysAgreeWithSubtraction) {
  std::mt19937_64 random(1);
  const auto generate_number = [&] {
    std::string digits(1 + random() % 45, '0');
    for (char& digit : digits) digit = "0019"[random() % 4];
    return *Numeric::FromDigits(random() % 2 == 0, digits, static_cast<int>(random() % 50) - 5);
  };
  for (int index = 0; index < 5000; ++index) {
    const Numeric left = generate_number();
    const Numeric right = generate_number();
    ExpectOrder(kNumeric, Value::FromNumeric(left), Value::FromNumeric(right),
                left.Subtract(right)->GetSign());
  }
}

TEST(EncodingTest, EqualValuesOfDifferentTypesShareTheirBucket) {
  const BucketId bucket = GetBucket(Parse(kInt2, "-300"));
  for (const TypeId type : {kInt8, kNumeric, kFloat4, kFloat8}) {
    EXPECT_EQ(GetBucket(Parse(type, "-300")), bucket);
  }
  EXPECT_EQ(GetBucket(Parse(kNumeric, "-300.00")), bucket);
  EXPECT_EQ(GetBucket(Parse(kBpchar, "a  ")), GetBucket(Parse(kVarchar, "a")));
}

// Existing data directories depend on these bytes.
TEST(EncodingTest, StoredFormatsAreStable) {
  const struct {
    Type type;
    std::string_view text, row, key;
    BucketId bucket;
  } kTestCases[] = {
      {kInt8, "300", "03d804", "32012c", 3226},
      {kNumeric, "-1.50", "0502ab02", "51cefeefff", 2984},
      {kFloat8, "1.5", "04000000000000f83f", "40bff8000000000000", 1112},
      {kText, "ab", "07026162", "60616200", 860},
      {kInterval, "1 mon 2 days", "0a020400", "703000000283baec0000", 2944},
      {kJsonb, "[true]", "090a05010000000100000004", "8105310104", 1942},
      {Type::ArrayOf(kInt4), "{1}", "0b02010302", "903101003101", 453},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.text);
    const Value value = Parse(test_case.type, test_case.text);
    EXPECT_EQ(ToHex(Encode(value)), test_case.row);
    EXPECT_EQ(ToHex(GetKey(value)), test_case.key);
    EXPECT_EQ(GetBucket(value), test_case.bucket);
  }
}

// The padding decides whether a whole word follows the start of each integer.
TEST(EncodingTest, RowDecoderReadsAndSkipsIntegersOfEveryLength) {
  const StoredColumn columns[] = {{1}, {2}};
  for (int bit = 0; bit < 64; ++bit) {
    const uint64_t power = uint64_t{1} << bit;
    for (const uint64_t bits : {power, power - 1, -power, ~power, 0x5a3c'96e1'0f78'2d4bU >> bit}) {
      for (size_t padding_size = 0; padding_size < 8; ++padding_size) {
        const Value integer = Value::FromInteger(static_cast<int64_t>(bits));
        const Value padding = Value::FromString(std::string(padding_size, '\xff'));
        std::string bytes;
        AppendRow(Row{integer, integer, padding}, bytes);
        Row output(std::size(columns));
        ASSERT_TRUE(RowDecoder(columns).Decode(bytes, output).IsOk());
        ASSERT_EQ(output, (Row{integer, padding})) << bits << " " << padding_size;
      }
    }
  }
}

TEST(EncodingTest, RowDecoderSkipsRepeatsAndSuppliesColumns) {
  const Row row = {Parse(kNumeric, "1.5"),
                   Value(),
                   Parse(Type::ArrayOf(kText), "{a}"),
                   Parse(kText, std::string(100, 'x')),
                   Parse(kFloat8, "2"),
                   Parse(kInt4, "7")};
  std::string bytes;
  AppendRow(row, bytes);
  const Value added = Value::FromInteger(42);
  const StoredColumn columns[] = {{5}, {7, added}, {3}, {1, added}, {3}, {6}};
  Row output(std::size(columns));
  ASSERT_TRUE(RowDecoder(columns).Decode(bytes, output).IsOk());
  EXPECT_EQ(output, (Row{row[5], added, row[3], Value(), row[3], Value()}));
  EXPECT_TRUE(
      RowDecoder(columns).Decode(bytes.substr(0, 50), output).HasCode(sql_state::kDataCorrupted));
}

TEST(EncodingTest, MalformedJsonbIsRefused) {
  const Value document = Parse(kJsonb, R"({"a": [1.5, null, {}], "b": [true]})");
  const auto decode_jsonb = [](std::string_view json_bytes) {
    std::string bytes;
    Row row = {Value::FromString(json_bytes, ValueKind::kJsonb)};
    AppendRow(row, bytes);
    std::string_view input = bytes;
    return ReadRow(input, row);
  };
  std::string bytes(document.AsString());
  EXPECT_TRUE(decode_jsonb(bytes).IsOk());
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_TRUE(decode_jsonb(bytes.substr(0, size)).HasCode(sql_state::kDataCorrupted)) << size;
  bytes[bytes.find("1.5")] = 'x';
  EXPECT_TRUE(decode_jsonb(bytes).HasCode(sql_state::kDataCorrupted));
}

}  // namespace
}  // namespace snapshard::sql
