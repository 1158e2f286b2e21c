#include <limits>

#include "sql/catalog/format.h"
#include "sql/catalog/grants.h"
#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {
namespace {

struct ValueRange {
  int64_t minimum = 0;
  int64_t maximum = 0;
};

template <typename Integer>
constexpr ValueRange kRangeOf{std::numeric_limits<Integer>::min(),
                              std::numeric_limits<Integer>::max()};

std::optional<ValueRange> GetValueRange(Type type) {
  if (type.Is(TypeId::kInt2)) return kRangeOf<int16_t>;
  if (type.Is(TypeId::kInt4)) return kRangeOf<int32_t>;
  if (type.Is(TypeId::kInt8)) return kRangeOf<int64_t>;
  return std::nullopt;
}

template <typename... Arguments>
Error MakeOptionError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(sql_state::kInvalidParameterValue, format,
                   std::forward<Arguments>(arguments)...);
}

Status CheckInBounds(const SequenceDefinition& sequence, std::string_view option, int64_t value) {
  if (value < sequence.minimum) {
    return MakeOptionError("{} value ({}) cannot be less than MINVALUE ({})", option, value,
                           sequence.minimum);
  }
  if (value <= sequence.maximum) return {};
  return MakeOptionError("{} value ({}) cannot be greater than MAXVALUE ({})", option, value,
                         sequence.maximum);
}

Status SetBounds(SequenceDefinition& sequence, const ast::SequenceOptions& options, bool is_new) {
  const ValueRange old_range = *GetValueRange(sequence.type);
  if (options.type) {
    ASSIGN_OR_RETURN(sequence.type, ResolveTypeName(*options.type));
  }
  const std::optional<ValueRange> range = GetValueRange(sequence.type);
  if (!range) return MakeOptionError("sequence type must be smallint, integer, or bigint");
  if (sequence.minimum == old_range.minimum) sequence.minimum = range->minimum;
  if (sequence.maximum == old_range.maximum) sequence.maximum = range->maximum;
  const bool is_ascending = sequence.increment > 0;
  if (is_new || options.minimum) {
    sequence.minimum =
        options.minimum.value_or(std::nullopt).value_or(is_ascending ? 1 : range->minimum);
  }
  if (is_new || options.maximum) {
    sequence.maximum =
        options.maximum.value_or(std::nullopt).value_or(is_ascending ? range->maximum : -1);
  }
  for (const auto& [name, value] :
       {std::pair("MAXVALUE", sequence.maximum), std::pair("MINVALUE", sequence.minimum)}) {
    if (value >= range->minimum && value <= range->maximum) continue;
    return MakeOptionError("{} ({}) is out of range for sequence data type {}", name, value,
                           sequence.type.ToString());
  }
  if (sequence.minimum < sequence.maximum) return {};
  return MakeOptionError("MINVALUE ({}) must be less than MAXVALUE ({})", sequence.minimum,
                         sequence.maximum);
}

}  // namespace

Status DdlEditor::ApplySequenceOptions(SequenceDefinition& sequence,
                                       const ast::SequenceOptions& options, bool is_new) const {
  sequence.increment = options.increment.value_or(sequence.increment);
  sequence.cache_size = options.cache.value_or(sequence.cache_size);
  sequence.is_cyclic = options.is_cyclic.value_or(sequence.is_cyclic);
  if (sequence.increment == 0) return MakeOptionError("INCREMENT must not be zero");
  if (sequence.cache_size <= 0) {
    return MakeOptionError("CACHE ({}) must be greater than zero", sequence.cache_size);
  }
  RETURN_IF_ERROR(SetBounds(sequence, options, is_new));
  if (is_new) sequence.start = sequence.increment > 0 ? sequence.minimum : sequence.maximum;
  sequence.start = options.start.value_or(sequence.start);
  RETURN_IF_ERROR(CheckInBounds(sequence, "START", sequence.start));
  if (is_new || options.restart) {
    sequence.origin = options.restart.value_or(std::nullopt).value_or(sequence.start);
    RETURN_IF_ERROR(CheckInBounds(sequence, "RESTART", sequence.origin));
  }
  if (is_new) sequence.counter_id = sequence.id;
  return options.owned_by ? SetSequenceOwner(sequence, *options.owned_by) : Status();
}

Status DdlEditor::SetSequenceOwner(SequenceDefinition& sequence, const ast::NameList& names) const {
  if (IsIdentitySequence(*catalog_, sequence)) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "cannot change ownership of identity sequence");
  }
  sequence.owning_table_id = 0;
  if (names == ast::NameList{"none"}) return {};
  if (names.size() != 2 && names.size() != 3) {
    return MakeError(sql_state::kSyntaxError, "invalid OWNED BY option");
  }
  ASSIGN_OR_RETURN(const Relation relation,
                   ResolveRelation(*catalog_, options_.access,
                                   {names.size() == 3 ? names[0] : "", names[names.size() - 2]}));
  if (!relation.IsWritableTable()) {
    return MakeError(sql_state::kWrongObjectType, "sequence cannot be owned by relation \"{}\"",
                     relation.GetName());
  }
  if (relation.table->owner != sequence.owner || relation.table->schema_id != sequence.schema_id) {
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "sequence must have the same owner and schema as the table it is linked to");
  }
  ASSIGN_OR_RETURN(sequence.owning_column, ResolveColumn(*relation.table, names.back()));
  sequence.owning_table_id = relation.GetId();
  return {};
}

Status DdlEditor::Apply(const ast::CreateSequence& statement) {
  ASSIGN_OR_RETURN(const auto header, PrepareRelation(statement.name, statement.has_if_not_exists,
                                                      /*has_row_type=*/false));
  if (!header) return {};
  if (options_.access.is_strict)
    RETURN_IF_ERROR(CheckTypeNameIsFree(header->schema_id, header->name));
  SequenceDefinition sequence{*header};
  RETURN_IF_ERROR(ApplySequenceOptions(sequence, statement.options, true));
  Store(sequence.id, sequence);
  return {};
}

Status DdlEditor::Apply(const ast::AlterSequence& statement) {
  ASSIGN_OR_RETURN(const Relation relation, OpenRelation(statement.name, ast::ObjectKind::kSequence,
                                                         statement.has_if_exists));
  if (!relation.Exists()) return {};
  const SequenceDefinition& old = *relation.sequence;
  AddAffectedTable(old.id);  // Even if no option changes: applications lock a sequence this way.
  SequenceDefinition sequence = old;
  RETURN_IF_ERROR(ApplySequenceOptions(sequence, statement.options, false));
  if (statement.options.restart) {
    RestartSequence(sequence, sequence.origin);
    return {};
  }
  const SequencePosition position =
      options_.sequence_position.value_or(SequencePosition{old.origin});
  RETURN_IF_ERROR(CheckInBounds(sequence, "RESTART", position.last_value));
  // The position stays shared with the sessions that draw under the committed definition, so the
  // new one must not move it backwards.
  if ((old.increment > 0) == (sequence.increment > 0)) {
    Store(sequence.id, sequence);
  } else if (!position.is_called) {
    RestartSequence(sequence, position.last_value);
  } else {
    return MakeError(sql_state::kFeatureNotSupported,
                     "changing the direction of a used sequence without RESTART is not supported");
  }
  return {};
}

void DdlEditor::RestartSequence(SequenceDefinition sequence, int64_t next_value) {
  if (sequence.counter_id != sequence.id)
    ApplyChange({.definitions = {{sequence.counter_id, std::nullopt}}});
  sequence.counter_id = AllocateIdFor(sequence.id);
  sequence.origin = next_value;
  Store(sequence.counter_id, std::monostate());
  Store(sequence.id, sequence);
}

Status DdlEditor::AddColumnSequence(TableDefinition& table, ColumnPosition position,
                                    const ast::Identity* identity) {
  ColumnDefinition& column = table.columns[position];
  if (!GetValueRange(column.type) || column.domain_id != 0) {
    return MakeOptionError("identity column type must be smallint, integer, or bigint");
  }
  const ast::SequenceOptions options =
      identity != nullptr ? identity->options : ast::SequenceOptions();
  SequenceDefinition sequence{
      {AllocateId(), table.schema_id,
       options.name ? options.name->name : ChooseName(table, column.name, "seq"), table.owner},
      column.type};
  ApplyDefaultPrivileges(*catalog_, 'S', sequence);
  RETURN_IF_ERROR(CheckRelationNameIsFree(sequence.schema_id, sequence.name));
  RETURN_IF_ERROR(ApplySequenceOptions(sequence, options, true));
  sequence.owning_table_id = table.id;
  sequence.owning_column = position;
  Store(sequence.id, sequence);

  ExpressionResolver resolver;
  ASSIGN_OR_RETURN(ExpressionPtr call,
                   resolver.ResolveScalarCall(
                       "nextval", {MakeConstant(Value::FromNamedOid(sequence.id, sequence.name),
                                                TypeId::kRegclass)}));
  ASSIGN_OR_RETURN(column.default_value, CoerceToColumn(resolver, std::move(call), column));
  if (identity != nullptr) {
    column.identity = identity->is_always ? IdentityKind::kAlways : IdentityKind::kByDefault;
  }
  return {};
}

}  // namespace snapshard::sql
