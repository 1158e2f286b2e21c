#include "coordinator/session/replication/replication_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include "sql/types/value_io.h"

namespace snapshard {
namespace {

constexpr size_t kMaxCommandSize = size_t{64} << 10;

// After a failure every read yields an empty text, so a caller checks once at the end.
class TokenReader {
 public:
  explicit TokenReader(std::string_view text) : input_(text) { ScanToken(); }

  // Whether the reads have consumed exactly the text.
  bool IsComplete() const { return !has_failed_ && token_.empty() && input_.empty(); }

  // `expected` is a keyword in lower case, or punctuation.
  bool ConsumeToken(std::string_view expected) {
    if (absl::AsciiStrToLower(token_) != expected) return false;
    ScanToken();
    return true;
  }
  void ExpectToken(std::string_view expected) { has_failed_ |= !ConsumeToken(expected); }
  bool HasValue() const { return token_.find_first_not_of("(),;") == 0; }

  // Reads a word in lower case, or a quoted identifier or string.
  std::string ReadValue() {
    has_failed_ |= !HasValue();
    if (has_failed_) return "";
    const std::string token = token_;
    ScanToken();
    const std::string quote = token.substr(0, 1);
    if (quote != "'" && quote != "\"") return absl::AsciiStrToLower(token);
    return absl::StrReplaceAll(token.substr(1, token.size() - 2), {{quote + quote, quote}});
  }

 private:
  void ScanToken() {
    static const LazyRE2 kPattern = {
        R"re(\s*("(?:[^"]|"")*"|'(?:[^']|'')*'|[(),;]|[^\s"'(),;]*))re"};
    RE2::Consume(&input_, *kPattern, &token_);
  }

  re2::StringPiece input_;
  std::string token_;
  bool has_failed_ = false;
};

Error MakePhysicalReplicationError() {
  return MakeError(sql_state::kFeatureNotSupported, "physical replication is not supported");
}

Status ReadOptions(TokenReader& reader, ReplicationCommand& command) {
  if (!reader.ConsumeToken("(")) return {};
  do {
    const std::string name = reader.ReadValue();
    if (!command.options.emplace(name, reader.HasValue() ? reader.ReadValue() : "true").second)
      return MakeError(sql_state::kSyntaxError, "conflicting or redundant options");
  } while (reader.ConsumeToken(","));
  reader.ExpectToken(")");
  return {};
}

Status ReadSlotDefinition(TokenReader& reader, ReplicationCommand& command) {
  command.slot_name = reader.ReadValue();
  command.is_temporary = reader.ConsumeToken("temporary");
  if (reader.ConsumeToken("physical")) return MakePhysicalReplicationError();
  reader.ExpectToken("logical");
  command.plugin = reader.ReadValue();
  RETURN_IF_ERROR(ReadOptions(reader, command));
  reader.ConsumeToken("two_phase");
  if (reader.ConsumeToken("export_snapshot")) command.options["snapshot"] = "export";
  if (reader.ConsumeToken("noexport_snapshot")) command.options["snapshot"] = "nothing";
  if (reader.ConsumeToken("use_snapshot")) command.options["snapshot"] = "use";
  reader.ConsumeToken("two_phase");
  return {};
}

Status ReadStreamDefinition(TokenReader& reader, ReplicationCommand& command) {
  if (reader.ConsumeToken("slot")) command.slot_name = reader.ReadValue();
  if (!reader.ConsumeToken("logical")) return MakePhysicalReplicationError();
  ASSIGN_OR_RETURN(command.start_lsn, ParseLsn(reader.ReadValue()));
  return ReadOptions(reader, command);
}

}  // namespace

bool IsReplicationCommand(std::string_view text) {
  static const LazyRE2 kPattern = {
      R"(^\s*(?:IDENTIFY_SYSTEM|(?:CREATE|DROP|READ)_REPLICATION_SLOT|START_REPLICATION|)"
      R"(BASE_BACKUP|TIMELINE_HISTORY)\b)"};
  return RE2::PartialMatch(text, *kPattern);
}

Result<ReplicationCommand> ParseReplicationCommand(std::string_view text) {
  using enum ReplicationCommand::Kind;
  if (text.size() > kMaxCommandSize) {
    return MakeError(sql_state::kProgramLimitExceeded,
                     "a replication command can have at most {} bytes", kMaxCommandSize);
  }
  RETURN_IF_ERROR(sql::ValidateUtf8(text));
  TokenReader reader(text);
  ReplicationCommand command{.tag = absl::AsciiStrToUpper(reader.ReadValue())};
  if (command.tag == "CREATE_REPLICATION_SLOT") {
    command.kind = kCreateSlot;
    RETURN_IF_ERROR(ReadSlotDefinition(reader, command));
  } else if (command.tag == "DROP_REPLICATION_SLOT") {
    command.kind = kDropSlot;
    command.slot_name = reader.ReadValue();
    command.waits = reader.ConsumeToken("wait");
  } else if (command.tag == "START_REPLICATION") {
    command.kind = kStartReplication;
    RETURN_IF_ERROR(ReadStreamDefinition(reader, command));
  } else if (command.tag != "IDENTIFY_SYSTEM") {
    return MakeError(sql_state::kFeatureNotSupported, "{} is not supported", command.tag);
  }
  reader.ConsumeToken(";");
  if (reader.IsComplete()) return command;
  return MakeError(sql_state::kSyntaxError, "syntax error in {}", command.tag);
}

Result<Lsn> ParseLsn(std::string_view text) {
  static const LazyRE2 kPattern = {"([[:xdigit:]]{1,8})/([[:xdigit:]]{1,8})"};
  uint64_t high = 0;
  uint64_t low = 0;
  if (RE2::FullMatch(text, *kPattern, RE2::Hex(&high), RE2::Hex(&low))) return high << 32 | low;
  return MakeError(sql_state::kInvalidTextRepresentation,
                   R"(invalid input syntax for type pg_lsn: "{}")", text);
}

Result<std::vector<std::string>> ParsePublicationNames(std::string_view text) {
  TokenReader reader(text);
  std::vector<std::string> names = {reader.ReadValue()};
  while (reader.ConsumeToken(",")) names.push_back(reader.ReadValue());
  if (reader.IsComplete()) return names;
  return MakeError(sql_state::kInvalidName, "invalid publication_names syntax");
}

}  // namespace snapshard
