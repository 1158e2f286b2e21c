#include "sql/catalog/partition_defects.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "common/codec.h"

namespace snapshard::sql {
namespace {

class DefectFinder {
 public:
  DefectFinder(const TableDefinition& parent, const TableDefinition& partition)
      : parent_(parent), partition_(partition) {}

  std::vector<PartitionDefect> ListDefects() {
    CheckColumns();
    CheckIndexes();
    CheckTriggers();
    CheckConstraints();
    return std::move(defects_);
  }

 private:
  using enum PartitionDefect::Kind;

  void AddDefect(PartitionDefect::Kind kind, ObjectId subject_id, SqlState code,
                 std::string_view description) {
    defects_.push_back(
        {kind, subject_id, MakeError(code, R"({} partition "{}")", description, partition_.name)});
  }

  void AddUnsupportedMember(ObjectId id, std::string_view feature) {
    AddDefect(kUnsupportedMember, id, sql_state::kFeatureNotSupported,
              fmt::format("{} is not supported for", feature));
  }

  void CheckColumns() {
    const auto follows_column = [](const ColumnDefinition& original, const ColumnDefinition& copy) {
      return original.name == copy.name && original.type == copy.type &&
             original.domain_id == copy.domain_id && (copy.is_not_null || !original.is_not_null);
    };
    if (!std::ranges::equal(parent_.columns, partition_.columns, follows_column) ||
        parent_.distribution_column != partition_.distribution_column) {
      return AddDefect(kColumn, 0, sql_state::kInvalidTableDefinition,
                       "cannot change the inherited columns or the distribution of");
    }
    const IndexDefinition* key = partition_.FindPrimaryKey();
    for (ColumnPosition position = 0; position < parent_.columns.size(); ++position) {
      const ColumnDefinition& original = parent_.columns[position];
      const ColumnDefinition& column = partition_.columns[position];
      if (column.default_value != nullptr &&
          column.default_value->type.WithoutModifier() != column.type.WithoutModifier()) {
        AddDefect(kDefaultType, position, sql_state::kDatatypeMismatch,
                  fmt::format(R"(column "{}" has a default of another type in)", column.name));
      }
      if (original.is_generated && column.is_generated && original.default_value != nullptr &&
          column.default_value != nullptr && !(*original.default_value == *column.default_value)) {
        AddDefect(
            kGeneration, position, sql_state::kDatatypeMismatch,
            fmt::format(R"(column "{}" has a conflicting generation expression in)", column.name));
      }
      const bool is_key = key != nullptr && key->builder_id == kInvalidTransactionId &&
                          std::ranges::count(key->keys, position, &IndexKey::GetColumn) > 0;
      if (!column.is_not_null && (is_key || column.identity != IdentityKind::kNone)) {
        AddDefect(
            kNullableKey, position, sql_state::kInvalidTableDefinition,
            fmt::format(R"(primary key or identity column "{}" lacks NOT NULL in)", column.name));
      }
    }
  }

  void AddMissingIndexOrTrigger(ObjectId id) {
    AddDefect(kMissingMember, id, sql_state::kDependentObjectsStillExist,
              "cannot drop an inherited index or trigger of");
  }

  void CheckIndexes() {
    for (const IndexDefinition& index : parent_.indexes) {
      if (partition_.FindIndex(index.id) == nullptr) AddMissingIndexOrTrigger(index.id);
    }
    for (const IndexDefinition& index : partition_.indexes) {
      if (index.is_deferrable || (index.is_global && index.parent_id == 0)) {
        AddUnsupportedMember(index.id, "a deferrable unique key, or an own global index,");
      }
    }
  }

  void CheckTriggers() {
    for (const TriggerDefinition& trigger : parent_.triggers) {
      if (!trigger.Has(TriggerDefinition::kRow)) continue;
      const auto copy =
          std::ranges::find(partition_.triggers, trigger.id, &TriggerDefinition::parent_id);
      if (copy == partition_.triggers.end()) {
        AddMissingIndexOrTrigger(trigger.id);
      } else if (copy->name != trigger.name) {
        AddDefect(kChangedMember, trigger.id, sql_state::kFeatureNotSupported,
                  fmt::format(R"(inherited trigger "{}" must have that name in)", trigger.name));
      }
    }
    // A write through the parent plans none of these.
    for (const TriggerDefinition& trigger : partition_.triggers) {
      const auto original =
          std::ranges::find(parent_.triggers, trigger.parent_id, &TriggerDefinition::id);
      if (trigger.Has(TriggerDefinition::kRow) &&
          (original == parent_.triggers.end() || original->firing_mode != trigger.firing_mode))
        AddUnsupportedMember(trigger.id, "a row trigger that differs from the parent's");
    }
    CheckNamesAreDistinct(partition_.triggers);
  }

  void CheckConstraints() {
    const auto add_changed_constraint = [&](const auto& original) {
      AddDefect(kChangedMember, original.id, sql_state::kInvalidTableDefinition,
                fmt::format(R"(cannot change inherited constraint "{}" of)", original.name));
    };
    for (const CheckDefinition& check : parent_.checks) {
      const auto copy = std::ranges::find(partition_.checks, check.id, &CheckDefinition::parent_id);
      if (copy == partition_.checks.end() || copy->name != check.name)
        add_changed_constraint(check);
    }
    for (ForeignKeyDefinition key : parent_.foreign_keys) {
      const auto copy =
          std::ranges::find(partition_.foreign_keys, key.id, &ForeignKeyDefinition::id);
      if (copy != partition_.foreign_keys.end()) key.comment = copy->comment;
      if (copy == partition_.foreign_keys.end() || Encode(*copy) != Encode(key))
        add_changed_constraint(key);
    }
    std::vector<CheckDefinition> named_checks = partition_.checks;
    std::erase_if(named_checks, [](const auto& check) { return check.not_null_column; });
    CheckNamesAreDistinct(named_checks);
    CheckNamesAcrossKinds(named_checks);
    for (const ForeignKeyDefinition& key : partition_.incoming_foreign_keys) {
      if (key.referenced_table_id == partition_.id)
        AddUnsupportedMember(key.id,
                             fmt::format(R"(a direct reference by foreign key "{}")", key.name));
    }
  }

  void CheckNamesAcrossKinds(const std::vector<CheckDefinition>& named_checks) {
    std::set<std::string_view> names;
    for (const CheckDefinition& check : named_checks) names.insert(check.name);
    const auto add_name = [&](const auto& constraint) {
      if (names.insert(constraint.name).second) return;
      AddDefect(kDuplicateConstraintName, constraint.id, sql_state::kDuplicateObject,
                fmt::format(R"(constraint "{}" already exists for)", constraint.name));
    };
    for (const IndexDefinition& index : partition_.indexes) {
      if (index.constraint != IndexConstraint::kNone) add_name(index);
    }
    for (const ForeignKeyDefinition& key : partition_.foreign_keys) {
      const auto adopts_key = [&](const auto& original) { return AdoptsForeignKey(original, key); };
      if (!partition_.OwnsKey(key) || std::ranges::none_of(parent_.foreign_keys, adopts_key))
        add_name(key);
    }
  }

  // `members` are in order of name.
  template <typename Member>
  void CheckNamesAreDistinct(const std::vector<Member>& members) {
    const auto duplicate = std::ranges::adjacent_find(members, {}, &Member::name);
    if (duplicate == members.end()) return;
    AddDefect(kDuplicateName, duplicate->id, sql_state::kDuplicateObject,
              fmt::format(R"(constraint or trigger "{}" already exists for)", duplicate->name));
  }

  const TableDefinition& parent_;
  const TableDefinition& partition_;
  std::vector<PartitionDefect> defects_;
};

bool ReadsMissingColumn(const TableDefinition& table, const Expression& expression) {
  bool is_found = false;
  VisitExpression(expression, [&](const Expression& node) {
    if (node.kind != ExpressionKind::kColumn) return;
    is_found |= node.index >= table.columns.size() || table.columns[node.index].is_dropped ||
                table.columns[node.index].type.WithoutModifier() != node.type.WithoutModifier();
  });
  return is_found;
}

bool IsNullConstant(const ExpressionPtr& expression) {
  return expression != nullptr && expression->kind == ExpressionKind::kConstant &&
         expression->value.IsNull();
}

}  // namespace

bool AdoptsForeignKey(const ForeignKeyDefinition& key, ForeignKeyDefinition own_key) {
  if (own_key.builder_id != kInvalidTransactionId ||
      (key.state == BuildState::kNotValid && own_key.state != BuildState::kNotValid))
    return false;
  std::tie(own_key.id, own_key.table_id, own_key.comment, own_key.state, own_key.builder_id) =
      std::tie(key.id, key.table_id, key.comment, key.state, key.builder_id);
  return Encode(key) == Encode(own_key);
}

std::vector<PartitionDefect> ListPartitionDefects(const TableDefinition& parent,
                                                  const TableDefinition& partition) {
  return DefectFinder(parent, partition).ListDefects();
}

void RepairStoredTable(const CatalogImage& image, TableDefinition& table) {
  for (IndexDefinition& index : table.indexes) {
    if (table.parent_id == 0) index.parent_id = 0;
  }
  std::erase_if(table.foreign_keys, [&](const ForeignKeyDefinition& key) {
    return image.definitions.Find(key.referenced_table_id) == nullptr;
  });
  for (PolicyDefinition& policy : table.policies) {
    for (ExpressionPtr* expression : {&policy.condition, &policy.check}) {
      if (*expression != nullptr && ReadsMissingColumn(table, **expression))
        *expression = MakeConstant(Value(), TypeId::kBool);
    }
  }
  for (TableDefinition& partition : table.partitions) RepairStoredTable(image, partition);
}

std::vector<std::string> DescribeStoredDefects(const Catalog& catalog,
                                               const TableDefinition& table) {
  std::vector<std::string> descriptions;
  if (const auto* parent = catalog.Find<TableDefinition>(table.parent_id)) {
    for (const PartitionDefect& defect : ListPartitionDefects(*parent, table))
      descriptions.push_back(defect.error.message);
  }
  for (const PolicyDefinition& policy : table.policies) {
    if (!IsNullConstant(policy.condition) && !IsNullConstant(policy.check)) continue;
    descriptions.push_back(
        fmt::format(R"(policy "{}" has no valid expression, and admits no row)", policy.name));
  }
  for (const IndexDefinition& index : table.indexes) {
    if (catalog.FindRelation(table.schema_id, index.name).index == &index) continue;
    descriptions.push_back(
        fmt::format(R"(index "{}" has the name of another relation)", index.name));
  }
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    const auto& keys = catalog.GetTable(key.referenced_table_id)->incoming_foreign_keys;
    if (!table.OwnsKey(key) || std::ranges::count(keys, key.id, &ForeignKeyDefinition::id) > 0)
      continue;
    descriptions.push_back(
        fmt::format(R"(foreign key "{}" is not enforced on its referenced table)", key.name));
  }
  for (const auto* sequence : catalog.ListDependents<SequenceDefinition>(table.id)) {
    if (!table.columns[sequence->owning_column].is_dropped) continue;
    descriptions.push_back(
        fmt::format(R"(sequence "{}" is owned by a dropped column)", sequence->name));
  }
  return descriptions;
}

}  // namespace snapshard::sql
