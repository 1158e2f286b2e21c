#include "migrate/change_batch.h"

#include <boost/endian/conversion.hpp>
#include <gtest/gtest.h>

#include <array>
#include <random>
#include <set>

#include "migrate/pgoutput_decoder.h"

namespace snapshard::migrate {
namespace {

using Row = std::array<std::optional<std::string_view>, 2>;
using RowSet = std::multiset<Row>;

constexpr std::string_view kTexts[] = {"", "a", "b", "c", "d"};

Table MakeTable(uint32_t id, bool has_key) {
  Table table{.id = id, .name = "t", .columns = {{"id", "text"}, {"body", "text"}}};
  if (has_key) table.key_indexes = {0};
  return table;
}

RowSet::iterator FindRow(RowSet& rows, const Table& table, const Tuple& tuple) {
  return std::ranges::find_if(rows, [&](const Row& row) {
    return row[0] == tuple[0].text && (!table.key_indexes.empty() || row[1] == tuple[1].text);
  });
}

// As the statements do it: every old row is looked up before any new one is stored.
void ApplyChanges(const TableChanges& changes, RowSet& rows) {
  if (changes.GetTruncation() != TableChanges::Truncation::kNone) rows.clear();
  RowSet new_rows;
  for (const RowChange& change : changes.GetRows()) {
    Row old_row;
    if (!change.old_row.empty()) {
      const auto match = FindRow(rows, changes.GetTable(), change.old_row);
      ASSERT_NE(match, rows.end());
      old_row = rows.extract(match).value();
    }
    if (change.new_row.empty()) continue;
    const Field& body = change.new_row[1];
    ASSERT_FALSE(body.is_unchanged && change.old_row.empty());
    new_rows.insert({change.new_row[0].text, body.is_unchanged ? old_row[1] : body.text});
  }
  rows.merge(new_rows);
}

// Changes `rows`, and reports that to `changes` as pgoutput would.
void MakeRandomChange(std::mt19937& generator, RowSet& rows, TableChanges& changes) {
  const bool has_key = !changes.GetTable().key_indexes.empty();
  Row new_row{kTexts[generator() % 5], kTexts[generator() % 5]};
  if (generator() % 4 == 0) new_row[1].reset();
  const auto is_key_free = [&] {
    return !has_key || FindRow(rows, changes.GetTable(), {{new_row[0]}, {}}) == rows.end();
  };
  if (generator() % 50 == 0) {
    rows.clear();
    return changes.Truncate(TableChanges::Truncation::kTruncate);
  }
  if (rows.empty() || generator() % 3 == 0) {
    if (!is_key_free()) return;
    rows.insert(new_row);
    return changes.Insert({{new_row[0]}, {new_row[1]}});
  }
  const Row old_row = rows.extract(std::next(rows.begin(), generator() % rows.size())).value();
  Tuple old_tuple{{old_row[0]}, {has_key ? std::nullopt : old_row[1]}};
  if (generator() % 3 == 0) return changes.Delete(old_tuple);
  if (!is_key_free() || generator() % 2 == 0) new_row[0] = old_row[0];
  const bool keeps_body = old_row[1] && generator() % 2 == 0;
  if (keeps_body) new_row[1] = old_row[1];
  if (has_key && new_row[0] == old_row[0]) old_tuple.clear();
  rows.insert(new_row);
  changes.Update(old_tuple,
                 {{new_row[0]}, keeps_body ? Field{.is_unchanged = true} : Field{new_row[1]}});
}

TEST(ChangeBatchTest, NetChangesEqualTheSequenceOfChanges) {
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 generator(seed);
    const Table table = MakeTable(1, /*has_key=*/seed % 2 == 0);
    RowSet source_rows;
    RowSet target_rows;
    for (int batch_index = 0; batch_index < 10; ++batch_index) {
      TableChanges changes(table);
      for (auto count = generator() % 20; count > 0; --count)
        MakeRandomChange(generator, source_rows, changes);
      ApplyChanges(changes, target_rows);
      ASSERT_EQ(target_rows, source_rows) << "seed " << seed;
      for (const RowChange& row : changes.GetRows()) {
        for (const Tuple* tuple : {&row.old_row, &row.new_row})
          ASSERT_TRUE(tuple->empty() ||
                      changes.MayHaveKey(StringHash()(changes.EncodeKey(*tuple))));
      }
    }
  }
}

template <typename Integer>
std::string EncodeInteger(Integer value) {
  boost::endian::native_to_big_inplace(value);
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

std::string MakeMessage(char type, const std::string& body) {
  return "w" + std::string(24, '\0') + type + body;
}

std::string MakeInsertion(uint32_t table_id) {
  return MakeMessage('I', EncodeInteger(table_id) + "N" + EncodeInteger<uint16_t>(2) + "t" +
                              EncodeInteger<uint32_t>(1) + "an");
}

class PgoutputDecoderTest : public testing::Test {
 protected:
  void Decode(const std::string& message) { CHECK_OK(decoder_.Decode(message, batch_)); }
  void DecodeTransaction(Lsn position, const std::string& change) {
    Decode(MakeMessage('B', EncodeInteger(position)));
    Decode(change);
    Decode(MakeMessage('C', '\0' + EncodeInteger(position) + EncodeInteger(position + 10)));
  }

  const std::vector<Table> tables_ = {MakeTable(1, true), MakeTable(2, true)};
  PgoutputDecoder decoder_{tables_, {{1, 100}, {2, 200}}, 50};
  ChangeBatch batch_;
};

TEST_F(PgoutputDecoderTest, SkipsTheTransactionsThatACopyIncludes) {
  DecodeTransaction(99, MakeInsertion(1));
  DecodeTransaction(190, MakeInsertion(2));
  EXPECT_TRUE(batch_.tables.empty());
  DecodeTransaction(200, MakeInsertion(2));
  EXPECT_EQ(batch_.tables.at(2).GetRows().size(), 1);
  EXPECT_EQ(decoder_.GetPosition(), 210);
}

TEST_F(PgoutputDecoderTest, DoesNotCascadeToALaterCopy) {
  const std::string truncation =
      MakeMessage('T', EncodeInteger<uint32_t>(2) + '\0' + EncodeInteger<uint32_t>(1) +
                           EncodeInteger<uint32_t>(2));
  DecodeTransaction(150, truncation);
  EXPECT_EQ(batch_.tables.at(1).GetTruncation(), TableChanges::Truncation::kDeleteAll);
  EXPECT_FALSE(batch_.tables.contains(2));
  DecodeTransaction(250, truncation);
  EXPECT_EQ(batch_.tables.at(1).GetTruncation(), TableChanges::Truncation::kTruncate);
}

TEST_F(PgoutputDecoderTest, IgnoresAKeepaliveWithinATransaction) {
  Decode("k" + EncodeInteger<Lsn>(60));
  EXPECT_EQ(decoder_.GetPosition(), 60);
  Decode(MakeMessage('B', EncodeInteger<Lsn>(70)));
  Decode("k" + EncodeInteger<Lsn>(80));
  EXPECT_EQ(decoder_.GetPosition(), 70);
}

TEST_F(PgoutputDecoderTest, RefusesEachPrefixOfAChange) {
  Decode(MakeMessage('B', EncodeInteger<Lsn>(300)));
  const std::string message = MakeInsertion(1);
  for (size_t size = 1; size < message.size(); ++size)
    EXPECT_FALSE(decoder_.Decode(message.substr(0, size), batch_).IsOk()) << size;
}

}  // namespace
}  // namespace snapshard::migrate
