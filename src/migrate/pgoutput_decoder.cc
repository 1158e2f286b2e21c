#include "migrate/pgoutput_decoder.h"

#include <algorithm>

namespace snapshard::migrate {
namespace {

// Of the tuples, the keys and the hash tables.
constexpr size_t kBytesPerChange = 160;

Error MakeProtocolError(std::string_view problem) {
  return MakeError(sql_state::kProtocolViolation, "the source's stream has {}", problem);
}

Result<Tuple> ReadTuple(pgwire::MessageReader& reader, const Table& table) {
  Tuple tuple(reader.ReadInteger<uint16_t>());
  if (tuple.size() != table.columns.size())
    return MakeProtocolError(fmt::format("{} columns for table {}", tuple.size(), table.name));
  for (Field& field : tuple) {
    const char kind = reader.ReadInteger<char>();
    if (kind == 't') field.text = reader.ReadValue();
    field.is_unchanged = kind == 'u';
  }
  return tuple;
}

}  // namespace

PgoutputDecoder::PgoutputDecoder(const std::vector<Table>& tables,
                                 std::map<uint32_t, Lsn> copy_positions, Lsn start_position)
    : copy_positions_(std::move(copy_positions)), position_(start_position) {
  for (const Table& table : tables) tables_[table.id] = &table;
  std::erase_if(copy_positions_, [&](const auto& entry) { return entry.second <= position_; });
}

Status PgoutputDecoder::Decode(std::string message, ChangeBatch& batch) {
  if (message.starts_with('k')) {
    const auto sent_position =
        pgwire::MessageReader(std::string_view(message).substr(1)).ReadInteger<Lsn>();
    if (!commit_position_) position_ = std::max(position_, sent_position);
    return {};
  }
  batch.byte_count += message.size();
  pgwire::MessageReader reader(batch.messages.emplace_back(std::move(message)));
  reader.ReadBytes(25);  // The type 'w', two positions and a time.
  switch (const char type = reader.ReadInteger<char>()) {
    case 'B':
      // Transactions arrive in the order of their commit records.
      commit_position_ = reader.ReadInteger<Lsn>();
      position_ = std::max(position_, *commit_position_);
      break;
    case 'C':
      reader.ReadBytes(9);  // Flags, and the start of the commit record.
      position_ = std::max(position_, reader.ReadInteger<Lsn>());
      commit_position_.reset();
      batch.transaction_count += std::exchange(has_changes_, false) ? 1 : 0;
      break;
    case 'R':
      RETURN_IF_ERROR(DecodeRelation(reader));
      break;
    case 'I':
    case 'U':
    case 'D':
    case 'T':
      if (!commit_position_) return MakeProtocolError("a change outside a transaction");
      has_changes_ = true;
      RETURN_IF_ERROR(type == 'T' ? DecodeTruncation(reader, batch)
                                  : DecodeRow(type, reader, batch));
      break;
    case 'O':  // An origin.
    case 'Y':  // A type.
      break;
    default:
      return MakeProtocolError(fmt::format("a message of type {}", static_cast<int>(type)));
  }
  return reader.HasFailed() ? MakeProtocolError("a truncated message") : Status();
}

// The only published table that is not in `tables_` is the one that records DDL.
Result<const Table*> PgoutputDecoder::GetTable(uint32_t id) const {
  if (const auto entry = tables_.find(id); entry != tables_.end()) return entry->second;
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "the source's stream has the unknown table with OID {}", id);
}

bool PgoutputDecoder::IsInCopy(const Table& table) const {
  const auto entry = copy_positions_.find(table.id);
  return entry != copy_positions_.end() && *commit_position_ < entry->second;
}

Status PgoutputDecoder::DecodeRelation(pgwire::MessageReader& reader) {
  ASSIGN_OR_RETURN(const Table* table, GetTable(reader.ReadInteger<uint32_t>()));
  reader.ReadString();  // The schema.
  reader.ReadString();  // The name.
  reader.ReadBytes(1);  // The replica identity.
  bool is_equal = reader.ReadInteger<uint16_t>() == table->columns.size();
  for (const Column& column : table->columns) {
    reader.ReadBytes(1);  // Flags.
    is_equal &= reader.ReadString() == column.name;
    reader.ReadBytes(8);  // The type and its modifier.
  }
  if (is_equal) return {};
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "the columns of table {} have changed on the source", table->name);
}

Status PgoutputDecoder::DecodeRow(char type, pgwire::MessageReader& reader, ChangeBatch& batch) {
  ASSIGN_OR_RETURN(const Table* table, GetTable(reader.ReadInteger<uint32_t>()));
  if (IsInCopy(*table)) return {};
  Tuple old_row;
  Tuple new_row;
  char tuple_type = reader.ReadInteger<char>();
  if (type != 'I' && table->key_indexes.empty() && tuple_type != 'O')
    return MakeProtocolError(fmt::format("no old row for table {}", table->name));
  if (tuple_type != 'N') {
    ASSIGN_OR_RETURN(old_row, ReadTuple(reader, *table));
    if (type == 'U') tuple_type = reader.ReadInteger<char>();
  }
  if (tuple_type == 'N') {
    ASSIGN_OR_RETURN(new_row, ReadTuple(reader, *table));
  }
  if ((type == 'D' ? old_row : new_row).empty()) return MakeProtocolError("a change without a row");
  batch.byte_count += kBytesPerChange + 2 * table->columns.size() * sizeof(Field);
  TableChanges& changes = batch.GetChanges(*table);
  if (type == 'I') {
    changes.Insert(std::move(new_row));
  } else if (type == 'U') {
    changes.Update(old_row, std::move(new_row));
  } else {
    changes.Delete(old_row);
  }
  return {};
}

Status PgoutputDecoder::DecodeTruncation(pgwire::MessageReader& reader, ChangeBatch& batch) {
  const auto table_count = reader.ReadInteger<uint32_t>();
  reader.ReadBytes(1);  // CASCADE and RESTART IDENTITY.
  std::vector<const Table*> tables;
  for (uint32_t index = 0; index < table_count; ++index) {
    ASSIGN_OR_RETURN(const Table* table, GetTable(reader.ReadInteger<uint32_t>()));
    if (!IsInCopy(*table)) tables.push_back(table);
  }
  // TRUNCATE would cascade to a referencing table whose copy is later than this transaction.
  using enum TableChanges::Truncation;
  for (const Table* table : tables)
    batch.GetChanges(*table).Truncate(tables.size() == table_count ? kTruncate : kDeleteAll);
  return {};
}

}  // namespace snapshard::migrate
