#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"

namespace snapshard::bench {

inline constexpr int64_t kInitialBalance = 1'000'000;

enum class KeyType : uint8_t { kBigint, kUuid, kText };
enum class AmountType : uint8_t { kBigint, kNumeric };

// The wallet's tables. Accounts are numbered from 1, and amounts are counted in cents, whatever
// the types of their columns. The defaults give examples/wallet/schema.sql.
struct Dataset {
  uint64_t account_count = 0;
  KeyType key_type = KeyType::kBigint;
  AmountType amount_type = AmountType::kBigint;

  // The Append methods produce the text that the server prints for the same value.
  void AppendKey(std::string& output, uint64_t account_number) const;
  void AppendAmount(std::string& output, int64_t amount) const;
  std::optional<int64_t> ParseAmount(std::string_view text) const;
  // Statements that drop the tables and create them empty.
  std::vector<std::string> GetSchemaStatements() const;

  bool operator==(const Dataset&) const = default;
  SNAPSHARD_FIELDS(account_count, key_type, amount_type)
};

// Returns nullopt unless all of `text` is a decimal integer.
std::optional<int64_t> ParseInteger(std::string_view text);
void AppendDecimal(std::string& output, int64_t value);
uint64_t HashInteger(uint64_t value);

}  // namespace snapshard::bench
