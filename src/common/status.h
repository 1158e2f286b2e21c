#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "common/check.h"
#include "common/fields.h"
#include "common/sql_state.h"

namespace snapshard {

// The fields of a PostgreSQL ErrorResponse. Empty fields are not sent.
struct Error {
  SqlState code;
  std::string message;
  std::string detail;
  std::string hint;
  std::string context;
  std::string table_name;
  std::string column_name;
  std::string constraint_name;
  uint32_t position = 0;  // 1-based byte offset in the statement text; 0 if there is none.
  // A detail that has stored values of the table `row_table_id`. It replaces `detail` for a role
  // that may select from that table, and is otherwise neither sent nor logged.
  std::string row_detail;
  uint32_t row_table_id = 0;

  SNAPSHARD_FIELDS(code.characters, message, detail, hint, context, table_name, column_name,
                   constraint_name, position, row_detail, row_table_id)
};

// Success, or an Error. Success does not allocate.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Error error);  // Implicit, so that a function can return an Error.

  bool IsOk() const { return error_ == nullptr; }
  bool HasCode(SqlState code) const { return error_ != nullptr && error_->code == code; }

  // Requires: !IsOk().
  const Error& GetError() const {
    CHECK(error_ != nullptr);
    return *error_;
  }

  // Returns "OK" or "<SQLSTATE>: <message>".
  std::string ToString() const;

  SNAPSHARD_FIELDS(error_)

 private:
  std::shared_ptr<const Error> error_;
};

template <typename... Arguments>
Error MakeError(SqlState code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {.code = code, .message = fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Returns the error of `status` with `context` as its outermost context line.
inline Error AddErrorContext(const Status& status, std::string_view context) {
  Error error = status.GetError();
  error.context.append(error.context.empty() ? "" : "\n").append(context);
  error.position = 0;
  return error;
}

// A value, or the Status that explains its absence.
template <typename T>
class [[nodiscard]] Result {
 public:
  template <typename U = T>
    requires(std::is_convertible_v<U, T> && !std::is_same_v<std::remove_cvref_t<U>, Result>)
  Result(U&& value) : value_(std::in_place, std::forward<U>(value)) {}
  Result(Status status) : status_(std::move(status)) { CHECK(!status_.IsOk()); }
  Result(Error error) : status_(std::move(error)) {}

  bool IsOk() const { return value_.has_value(); }
  const Status& GetStatus() const { return status_; }

  // These require IsOk().
  T& operator*() & { return CheckValue(), *value_; }
  const T& operator*() const& { return CheckValue(), *value_; }
  T&& operator*() && { return CheckValue(), *std::move(value_); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }

 private:
  void CheckValue() const {
    if (!value_.has_value()) [[unlikely]]
      Panic(status_.ToString());
  }

  Status status_;
  std::optional<T> value_;
};

}  // namespace snapshard

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define SNAPSHARD_CONCATENATE_TOKENS(left, right) left##right
#define SNAPSHARD_CONCATENATE(left, right) SNAPSHARD_CONCATENATE_TOKENS(left, right)

#define SNAPSHARD_PROPAGATE(keyword, ...)                                                \
  do {                                                                                   \
    if (::snapshard::Status propagated = (__VA_ARGS__); !propagated.IsOk()) [[unlikely]] \
      keyword propagated;                                                                \
  } while (false)

#define SNAPSHARD_ASSIGN(keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                         \
  if (!result.IsOk()) [[unlikely]]                     \
    keyword result.GetStatus();                        \
  target = *std::move(result)

// Return the error of a Status or Result expression. The CO_ forms are for coroutines.
#define RETURN_IF_ERROR(...) SNAPSHARD_PROPAGATE(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) SNAPSHARD_PROPAGATE(co_return, __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  SNAPSHARD_ASSIGN(return, SNAPSHARD_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  SNAPSHARD_ASSIGN(co_return, SNAPSHARD_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
// NOLINTEND(bugprone-macro-parentheses)

#define CHECK_OK(...)                                                       \
  do {                                                                      \
    if (const ::snapshard::Status checked = (__VA_ARGS__); !checked.IsOk()) \
      ::snapshard::Panic(checked.ToString());                               \
  } while (false)
