#include "unit/datanode/script_fragment.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <vector>

#include "storage/key_range.h"

namespace snapshard::datanode {
namespace {

using Words = std::vector<std::string>;

std::vector<Words> ParseScript(std::string_view script) {
  std::vector<Words> operations;
  for (const absl::string_view operation : absl::StrSplit(std::string(script), ';')) {
    operations.push_back(absl::StrSplit(operation, ' ', absl::SkipEmpty()));
  }
  return operations;
}

std::string FormatValue(std::optional<std::string_view> value) {
  return std::string(value.value_or("none"));
}

class ScriptExecution final : public FragmentExecution {
 public:
  ScriptExecution(std::string_view script, ShardAccess& access)
      : operations_(ParseScript(script)), access_(access) {}

  Task<Result<ResultChunk>> ProduceChunk() override {
    CO_ASSIGN_OR_RETURN(std::string bytes, co_await RunOperation(operations_[next_index_++]));
    co_return ResultChunk{.bytes = std::move(bytes), .is_last = next_index_ == operations_.size()};
  }

 private:
  Task<Result<std::string>> RunOperation(const Words& words) {
    const std::string& name = words[0];
    if (name == "fail") co_return MakeError(sql_state::kDivisionByZero, "division by zero");
    if (name == "load") co_return co_await LoadRows(words);
    if (name == "scan" || name == "rscan" || name == "count") co_return co_await ScanRows(words);
    const std::string key = EncodeScriptKey(words[1]);
    if (name == "read") {
      CO_ASSIGN_OR_RETURN(const auto value, co_await access_.Read(key));
      co_return FormatValue(value);
    }
    if (name == "insert") {
      CO_ASSIGN_OR_RETURN(const bool is_inserted,
                          co_await access_.Insert(key, words[2], /*bucket=*/0, {}));
      co_return is_inserted ? "ok" : "exists";
    }
    if (name == "erase") {
      CO_RETURN_IF_ERROR(access_.Write(key, std::nullopt, /*bucket=*/0, {}));
      co_return "ok";
    }
    co_return co_await LockRow(key, words);
  }

  Task<Result<std::string>> LockRow(const std::string& key, const Words& words) {
    const std::string& name = words[0];
    const LockMode mode = name == "lock"     ? ParseLockMode(words[2])
                          : name == "update" ? LockMode::kNoKeyUpdate
                                             : LockMode::kUpdate;
    const LockWaitPolicy policy = words.back() == "nowait" ? LockWaitPolicy::kFail
                                  : words.back() == "skip" ? LockWaitPolicy::kSkip
                                                           : LockWaitPolicy::kWait;
    CO_ASSIGN_OR_RETURN(const LockedRow row, co_await access_.Lock(key, mode, policy));
    if (row.is_skipped) co_return "skipped";
    if (row.value && name == "update")
      CO_RETURN_IF_ERROR(access_.Write(key, words[2], /*bucket=*/0, {}));
    if (row.value && name == "delete")
      CO_RETURN_IF_ERROR(access_.Write(key, std::nullopt, /*bucket=*/0, {}));
    co_return FormatValue(row.value);
  }

  Task<Result<std::string>> LoadRows(const Words& words) {
    int inserted_count = 0;
    for (int index = 0, count = std::stoi(words[2]); index < count; ++index) {
      const std::string key = EncodeScriptKey(fmt::format("{}{:05}", words[1], index));
      CO_ASSIGN_OR_RETURN(const bool is_inserted,
                          co_await access_.Insert(key, words[3], /*bucket=*/0, {}));
      inserted_count += is_inserted ? 1 : 0;
    }
    co_return std::to_string(inserted_count);
  }

  Task<Result<std::string>> ScanRows(const Words& words) {
    constexpr size_t kBatchRowCount = 3;
    const std::unique_ptr<RowCursor> cursor = access_.OpenCursor(
        {EncodeScriptKey(words[1]), EncodeScriptKey(words[2]), words[0] == "rscan"});
    std::string text;
    size_t row_count = 0;
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto rows, co_await cursor->ReadRows(kBatchRowCount));
      if (rows.empty()) co_return words[0] == "count" ? std::to_string(row_count) : text;
      for (const auto& [key, value] : rows) {
        if (row_count++ > 0) text += ',';
        text.append(key.substr(sizeof(StorageId))).append("=").append(value);
      }
    }
  }

  std::vector<Words> operations_;
  size_t next_index_ = 0;
  ShardAccess& access_;
};

class ScriptFragment final : public Fragment {
 public:
  explicit ScriptFragment(bool is_large_scan) : is_large_scan_(is_large_scan) {}

  bool IsLargeScan() const override { return is_large_scan_; }
  Result<std::unique_ptr<FragmentExecution>> Start(std::string_view arguments, uint64_t,
                                                   ShardAccess& access) const override {
    return std::make_unique<ScriptExecution>(arguments, access);
  }

 private:
  bool is_large_scan_;
};

}  // namespace

std::string EncodeScriptKey(std::string_view name) {
  return GetStorageRange(kScriptStorageId).begin.append(name);
}

LockMode ParseLockMode(std::string_view name) {
  constexpr std::array<std::string_view, 4> kNames = {"keyshare", "share", "nokey", "update"};
  const auto* position = std::ranges::find(kNames, name);
  CHECK(position != kNames.end());
  return static_cast<LockMode>(position - kNames.begin());
}

bool AcquiresLocks(std::string_view script) {
  return std::ranges::any_of(ParseScript(script), [](const Words& words) {
    return words[0] != "read" && words[0] != "scan" && words[0] != "rscan" && words[0] != "count";
  });
}

Result<std::shared_ptr<const Fragment>> DecodeScriptFragment(std::string_view bytes) {
  if (bytes != "point" && bytes != "large") {
    return MakeError(sql_state::kDataCorrupted, "unknown fragment \"{}\"", bytes);
  }
  return std::make_shared<ScriptFragment>(bytes == "large");
}

}  // namespace snapshard::datanode
