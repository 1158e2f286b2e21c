#include "coordinator/session/variables/variables.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/limited_computation.h"
#include "common/query_memory.h"
#include "sql/functions/missing_names.h"
#include "sql/types/value_io.h"

namespace snapshard {
namespace {

constexpr size_t kMaxVariableCount = 1000;
constexpr size_t kMaxVariableSize = size_t{64} << 10;
constexpr size_t kMaxRetainedNameSize = 256;  // Bounds `custom_names_`, which has no memory charge.
constexpr std::array<std::string_view, 4> kIsolationLevelNames = {
    "read uncommitted", "read committed", "repeatable read", "serializable"};

bool IsCustomName(std::string_view name) { return name.find('.') != std::string_view::npos; }

Error MakeUnknownVariableError(std::string_view name) {
  if (sql::IsMissingVariable(ToLowerCase(name))) {
    return MakeError(sql_state::kFeatureNotSupported,
                     R"(configuration parameter "{}" is not supported)", name);
  }
  return MakeError(sql_state::kUndefinedObject, R"(unrecognized configuration parameter "{}")",
                   name);
}

int64_t GetMemorySize(const VariableValues& values) {
  constexpr int64_t kEntrySize = 96;
  int64_t size = 0;
  for (const auto& [name, text] : values.texts)
    size += kEntrySize + std::ssize(name) + std::ssize(text);
  return size;
}

// Follows a change of `changed`. The texts keep the values that were requested.
void ApplyRoleLimits(const VariableDefinition& changed, VariableValues& values) {
  if (sql::IsRoleLimit(changed.name)) {
    for (const std::string_view name : {"statement_timeout", "work_mem"}) {
      const VariableDefinition& definition = *FindVariableDefinition(name);
      CHECK_OK(definition.parse(definition, *values.GetText(name), values).GetStatus());
    }
  }
  const auto apply_limit = []<typename Quantity>(Quantity& value, Quantity limit) {
    if (limit != Quantity() && (value == Quantity() || value > limit)) value = limit;
  };
  apply_limit(values.statement_timeout, values.max_statement_time);
  apply_limit(values.work_memory_bytes, static_cast<size_t>(values.max_query_memory_bytes /
                                                            LimitedComputation::kSpillDivisor));
}

bool IsSuperuser(const VariableValues& values) { return *values.GetText("is_superuser") == "on"; }

Result<std::shared_ptr<const VariableValues>> CopyWithText(const VariableValues& values,
                                                           std::string_view name,
                                                           std::string_view text,
                                                           bool is_superuser) {
  struct ChargedValues : VariableValues {
    MemoryCharge memory_charge;
  };
  auto copy = std::make_shared<ChargedValues>(ChargedValues{values});
  copy->memory_charge.SetSize(GetMemorySize(values));
  RETURN_IF_ERROR(copy->SetText(name, text));
  if (ToLowerCase(name) == "role") copy->texts["is_superuser"] = is_superuser ? "on" : "off";
  return std::shared_ptr<const VariableValues>(std::move(copy));
}

}  // namespace

std::string ToLowerCase(std::string_view text) {
  return absl::AsciiStrToLower({text.data(), text.size()});
}

Result<IsolationLevel> ParseIsolationLevel(std::string_view text) {
  const auto* name = std::ranges::find(kIsolationLevelNames, text);
  if (name != kIsolationLevelNames.end()) {
    return static_cast<IsolationLevel>(name - kIsolationLevelNames.begin());
  }
  return MakeError(sql_state::kInvalidParameterValue, R"(invalid isolation level "{}")", text);
}

std::string_view GetIsolationLevelName(IsolationLevel level) {
  return kIsolationLevelNames[static_cast<size_t>(level)];
}

Result<bool> ParseBooleanOption(std::string_view name, std::string_view text) {
  const Result<sql::Value> value = sql::ParseText(sql::TypeId::kBool, text, {});
  if (value.IsOk()) return value->AsBool();
  return MakeError(sql_state::kInvalidParameterValue, R"(parameter "{}" requires a Boolean value)",
                   name);
}

const std::shared_ptr<const VariableValues>& VariableValues::GetDefaults() {
  static const std::shared_ptr<const VariableValues> kDefaults = [] {
    auto values = std::make_shared<VariableValues>();
    for (const VariableDefinition& definition : GetVariableDefinitions()) {
      if (definition.parse == nullptr) continue;
      CHECK_OK(definition.parse(definition, definition.default_text, *values).GetStatus());
    }
    return values;
  }();
  return kDefaults;
}

Result<std::string_view> VariableValues::GetText(std::string_view name) const {
  if (const auto entry = texts.find(ToLowerCase(name)); entry != texts.end()) return entry->second;
  const VariableDefinition* definition = FindVariableDefinition(name);
  if (definition == nullptr) return MakeUnknownVariableError(name);
  return definition->default_text;
}

Status VariableValues::SetText(std::string_view name, std::string_view text) {
  if (name.size() + text.size() > kMaxVariableSize || texts.size() > kMaxVariableCount) {
    return MakeError(sql_state::kProgramLimitExceeded,
                     "a session can have at most {} parameters of at most {} bytes each",
                     kMaxVariableCount, kMaxVariableSize);
  }
  std::string canonical_text(text);
  const VariableDefinition* definition = FindVariableDefinition(name);
  if (definition != nullptr || !IsCustomName(name)) {
    if (definition == nullptr) return MakeUnknownVariableError(name);
    if (definition->parse == nullptr) {
      return MakeError(sql_state::kCantChangeRuntimeParameter,
                       R"(parameter "{}" cannot be changed)", definition->name);
    }
    ASSIGN_OR_RETURN(canonical_text, definition->parse(*definition, text, *this));
  }
  texts[ToLowerCase(name)] = std::move(canonical_text);
  if (definition != nullptr) ApplyRoleLimits(*definition, *this);
  return {};
}

Result<std::string_view> SessionVariables::GetText(std::string_view name) const {
  Result<std::string_view> text = state_.current->GetText(name);
  if (!text.IsOk() && custom_names_.contains(ToLowerCase(name))) return std::string_view();
  return text;
}

Status SessionVariables::Set(std::string_view name, std::optional<std::string_view> text,
                             bool is_local, std::optional<bool> is_superuser) {
  if (!is_superuser) is_superuser = IsSuperuser(*initial_);
  const int64_t memory_size = GetMemorySize(*state_.current);
  AddWork(memory_size);  // All variables are copied.
  if (!text) {
    const Result<std::string_view> initial_text = initial_->GetText(name);
    text = initial_text.IsOk() ? *initial_text : "";
  }
  // Each savepoint can keep a copy, so the session is taken to hold several.
  constexpr int64_t kAssumedCopyCount = 16;
  if (ExceedsQueryMemoryShare(kAssumedCopyCount * memory_size)) {
    return MakeQueryMemoryError();
  }
  const bool has_local_changes = state_.current != state_.after_commit;
  ASSIGN_OR_RETURN(state_.current, CopyWithText(*state_.current, name, *text, *is_superuser));
  if (IsCustomName(name) && name.size() <= kMaxRetainedNameSize &&
      custom_names_.size() < kMaxVariableCount)
    custom_names_.insert(ToLowerCase(name));
  if (is_local) return {};
  if (has_local_changes) {
    ASSIGN_OR_RETURN(state_.after_commit,
                     CopyWithText(*state_.after_commit, name, *text, *is_superuser));
  } else {
    state_.after_commit = state_.current;
  }
  return {};
}

void SessionVariables::ResetAll() {
  const auto reset = [&](std::shared_ptr<const VariableValues>& values) {
    const std::string_view role = *values->GetText("role");
    values = role == *initial_->GetText("role")
                 ? initial_
                 : *CopyWithText(*initial_, "role", role, IsSuperuser(*values));
  };
  reset(state_.current);
  reset(state_.after_commit);
}

void SessionVariables::EndTransaction(bool is_committed) {
  if (state_.current == committed_ && state_.after_commit == committed_) [[likely]]
    return;
  if (is_committed) committed_ = state_.after_commit;
  state_ = {committed_, committed_};
}

void SessionVariables::ReportChanges(std::string& output, bool is_standby) {
  if (std::exchange(reported_is_standby_, is_standby) != is_standby)
    pgwire::WriteParameterStatus(output, kStandbyVariableName, is_standby ? "on" : "off");
  if (reported_ == state_.current) [[likely]]
    return;
  for (const VariableDefinition& definition : GetVariableDefinitions()) {
    if (!definition.is_reported) continue;
    const std::string_view text = *state_.current->GetText(definition.name);
    if (reported_ == nullptr || text != *reported_->GetText(definition.name)) {
      pgwire::WriteParameterStatus(output, definition.name, text);
    }
  }
  reported_ = state_.current;
}

}  // namespace snapshard
