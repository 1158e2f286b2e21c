#include "bench/dataset.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <array>
#include <charconv>
#include <cstdlib>
#include <iterator>

namespace snapshard::bench {

void Dataset::AppendKey(std::string& output, uint64_t account_number) const {
  if (key_type == KeyType::kBigint) return AppendDecimal(output, account_number);
  // The hash makes the key order random, and the account number makes the key unique.
  const uint64_t hash = HashInteger(account_number);
  if (key_type == KeyType::kUuid) {
    fmt::format_to(std::back_inserter(output), "{:08x}-{:04x}-4{:03x}-8{:03x}-{:012x}", hash >> 32,
                   hash >> 16 & 0xffff, hash >> 4 & 0xfff, hash & 0xf, account_number);
  } else {
    fmt::format_to(std::back_inserter(output), "wallet_{:08x}_{}", hash >> 32, account_number);
  }
}

void Dataset::AppendAmount(std::string& output, int64_t amount) const {
  if (amount_type == AmountType::kBigint) return AppendDecimal(output, amount);
  fmt::format_to(std::back_inserter(output), "{}{}.{:02}", amount < 0 ? "-" : "",
                 std::abs(amount) / 100, std::abs(amount) % 100);
}

std::optional<int64_t> Dataset::ParseAmount(std::string_view text) const {
  if (amount_type == AmountType::kBigint) return ParseInteger(text);
  if (text.size() < 4 || text[text.size() - 3] != '.') return std::nullopt;
  return ParseInteger(std::string(text).erase(text.size() - 3, 1));
}

std::vector<std::string> Dataset::GetSchemaStatements() const {
  constexpr std::array kKeyTypeNames = {"bigint", "uuid", "text"};
  const std::string_view key = kKeyTypeNames[static_cast<size_t>(key_type)];
  const std::string_view amount = amount_type == AmountType::kBigint ? "bigint" : "numeric(18, 2)";
  const auto create_entry_table = [&](std::string_view table, std::string_view id_column) {
    return fmt::format(
        "CREATE TABLE {0} (account_id {1}, {2} bigint, amount {3} NOT NULL, "
        "created_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (account_id, {2}))",
        table, key, id_column, amount);
  };
  return {"DROP TABLE IF EXISTS accounts, ledger_entries, holds",
          fmt::format("CREATE TABLE accounts (id {} PRIMARY KEY, "
                      "balance {} NOT NULL CHECK (balance >= 0), "
                      "region integer NOT NULL, status text NOT NULL)",
                      key, amount),
          create_entry_table("ledger_entries", "transfer_id"),
          create_entry_table("holds", "hold_id")};
}

std::optional<int64_t> ParseInteger(std::string_view text) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

void AppendDecimal(std::string& output, int64_t value) {
  const fmt::format_int text(value);
  output.append(text.data(), text.size());
}

uint64_t HashInteger(uint64_t value) { return XXH3_64bits(&value, sizeof(value)); }

}  // namespace snapshard::bench
