#include <algorithm>
#include <set>

#include "common/computation.h"
#include "sql/binder/query_formatter.h"
#include "sql/catalog/virtual_table.h"
#include "sql/parser/parser.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

// Returns `name` with `number` as a suffix, within kMaxNameSize.
std::string AddSuffix(std::string_view name, size_t number) {
  const std::string suffix = fmt::format("_{}", number);
  size_t size = std::min(name.size(), kMaxNameSize - suffix.size());
  while (size < name.size() && IsContinuationByte(name[size])) --size;
  return std::string(name.substr(0, size)) + suffix;
}

ast::NameList MakeNamesUnique(ast::NameList names) {
  std::set<std::string> taken_names(names.begin(), names.end());
  std::map<std::string, size_t> last_suffixes;
  for (std::string& name : names) {
    const auto [entry, is_first] = last_suffixes.try_emplace(name);
    while (!is_first && !taken_names.insert(name).second)
      name = AddSuffix(entry->first, ++entry->second);
  }
  return names;
}

std::string GetWrittenName(const ast::FromItem& item) {
  if (!item.alias.name.empty()) return item.alias.name;
  if (const auto* name = std::get_if<ast::QualifiedName>(&item.node)) return name->name;
  if (const auto* relation = std::get_if<ast::RelationReference>(&item.node))
    return relation->written_name.name;
  const auto* function = std::get_if<ast::TableFunction>(&item.node);
  const auto* call = function ? function->calls[0]->GetIf<ast::FunctionCall>() : nullptr;
  return call != nullptr ? call->name.name : "item";
}

}  // namespace

std::string QueryFormatter::FormatFromItem(const ast::FromItem& item) {
  PrintedRange& range = ranges_[item.range_id];
  range.columns.clear();
  range.joins_with_row_use.clear();
  const auto* join = std::get_if<ast::Join>(&item.node);
  const auto* relation = std::get_if<ast::RelationReference>(&item.node);
  std::string text;
  if (join != nullptr) {
    text = FormatJoin(*join, range);
  } else if (relation != nullptr) {
    text = FormatRelation(catalog_.FindRelation(relation->id));
  } else if (const auto* table = std::get_if<ast::DerivedTable>(&item.node)) {
    text = (table->is_lateral ? "LATERAL " : "") + FormatSubquery(*table->query);
  } else if (const auto* function = std::get_if<ast::TableFunction>(&item.node)) {
    text = FormatTableFunction(*function);
  } else {
    text = FormatName(std::get<ast::QualifiedName>(item.node));
  }
  if (item.range_id == 0) return text + FormatUnresolvedAlias(item);
  if (join == nullptr) text += FormatAlias(item, range);
  AddWork(text.size() + sizeof(PrintedColumn) * range.columns.size());
  const bool has_own_row = relation != nullptr ||
                           (join == nullptr && std::ranges::equal(range.columns, item.column_names,
                                                                  {}, &PrintedColumn::name));
  if (join != nullptr && range.has_row_use) range.joins_with_row_use.push_back(&item);
  return has_own_row || !range.has_row_use ? text : AddRowSubquery(text, item, range);
}

std::string QueryFormatter::FormatJoin(const ast::Join& join, PrintedRange& range) {
  using enum ast::Join::Kind;
  const uint32_t left_id = join.left->range_id;
  const uint32_t right_id = join.right->range_id;
  const auto is_padded = [&](uint32_t side_id) {
    return join.kind == kFull || join.kind == (side_id == left_id ? kRight : kLeft);
  };
  for (const uint32_t id : {left_id, right_id}) {
    ranges_[id].has_column_use |= range.has_column_use || range.has_row_use;
    ranges_[id].is_grouped = range.is_grouped;
    ranges_[id].is_nullable = range.is_nullable || is_padded(id);
  }
  const std::string left = FormatFromItem(*join.left);
  const std::string right = FormatFromItem(*join.right);

  std::set<std::pair<uint32_t, int32_t>> merged_inputs;
  const auto merge_column = [&](const ast::Join::MergedColumn& merged) {
    const PrintedColumn first = GetColumn({left_id, merged.left_index});
    const PrintedColumn second = GetColumn({right_id, merged.right_index});
    merged_inputs.insert({{left_id, merged.left_index}, {right_id, merged.right_index}});
    PrintedColumn& column = range.columns.emplace_back(join.kind == kRight ? second : first);
    if (join.kind == kFull) column = {fmt::format("COALESCE({}, {})", first.text, second.text)};
    if (merged.cast_type_oid != 0)
      column = {fmt::format("({})::{}", column.text, FormatType({.oid = merged.cast_type_oid}))};
    return fmt::format("({} = {})", first.text, second.text);
  };
  std::string condition = join.condition != nullptr
                              ? Format(join.condition)
                              : JoinItems(join.merged_columns, merge_column, " AND ");
  for (const ast::FromItem* side : {join.left.get(), join.right.get()}) {
    std::vector<PrintedColumn>& columns = ranges_[side->range_id].columns;
    for (int32_t index = 0; side->range_id != 0 && index < std::ssize(columns); ++index) {
      if (!merged_inputs.contains({side->range_id, index})) range.columns.push_back(columns[index]);
    }
    // Nothing can refer to them any more, and a long chain of joins would take quadratic memory.
    if (std::holds_alternative<ast::Join>(side->node) && side->alias.name.empty())
      columns = std::vector<PrintedColumn>();
  }

  static constexpr const char* kNames[] = {"JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"};
  std::string_view prefix = join.is_natural ? "NATURAL " : "";
  if (!join.using_columns.empty()) {
    condition = " USING " + FormatNames(join.using_columns);
  } else if (!condition.empty()) {
    condition.insert(0, " ON ");
  } else if (!join.is_natural && join.kind == kInner) {
    prefix = "CROSS ";
  } else if (!join.is_natural) {
    condition = " ON true";
  }
  std::string text = fmt::format("({} {}{} {}{})", left, prefix,
                                 kNames[static_cast<size_t>(join.kind)], right, condition);
  for (const uint32_t side_id : {left_id, right_id}) {
    for (const ast::FromItem* item : std::exchange(ranges_[side_id].joins_with_row_use, {})) {
      range.joins_with_row_use.push_back(item);
      if (!is_padded(side_id)) continue;
      // The padding makes the row of the earlier subquery NULL, but a join's row has NULL fields.
      PrintedRange& padded_range = ranges_[item->range_id];
      padded_range.is_nullable = range.is_nullable;
      text = AddRowSubquery(text, *item, padded_range);
      AddWork(text.size());
    }
  }
  return text;
}

std::string QueryFormatter::FormatTableFunction(const ast::TableFunction& function) {
  std::string text = JoinItems(function.calls, [&](const ast::ExpressionPointer& call) {
    const auto* cast = call->GetIf<ast::Cast>();
    if (cast == nullptr) return Format(call);
    return fmt::format("CAST({} AS {})", Format(cast->operand), FormatType(cast->type));
  });
  if (function.calls.size() > 1) text = "ROWS FROM (" + text + ")";
  return function.has_ordinality ? text + " WITH ORDINALITY" : text;
}

std::string QueryFormatter::FormatRelation(const Relation& relation) const {
  if (std::ranges::count(common_table_names_, relation.GetName()) == 0)
    return FormatRelationName(catalog_, access_, relation);
  const auto* schema = catalog_.Find<SchemaDefinition>(relation.GetOwnedObject().schema_id);
  return FormatName({schema->name, relation.GetName()});
}

std::string QueryFormatter::FormatAlias(const ast::FromItem& item, PrintedRange& range) {
  std::string own_name;
  ast::NameList names =
      range.has_column_use ? MakeNamesUnique(item.column_names) : item.column_names;
  bool has_column_list = names != item.column_names || !item.alias.column_names.empty() ||
                         std::holds_alternative<ast::TableFunction>(item.node);
  if (const auto* name = std::get_if<ast::QualifiedName>(&item.node)) own_name = name->name;
  if (const auto* reference = std::get_if<ast::RelationReference>(&item.node)) {
    const Relation relation = catalog_.FindRelation(reference->id);
    own_name = relation.GetName();
    has_column_list = false;
    names.resize(reference->positions.size());
    for (size_t index = 0; index < names.size(); ++index) {
      if (const auto* name = relation.FindColumnName(reference->positions[index]))
        names[index] = *name;
    }
  }
  range.name = ReserveRangeName(
      item.alias.name.empty() && !own_name.empty() ? own_name : GetWrittenName(item));
  range.row_text = range.name + ".*";
  for (const std::string& name : names) {
    range.columns.push_back({name.empty() ? "NULL::text" : range.name + "." + QuoteIdentifier(name),
                             name, name.empty()});
  }
  if (has_column_list) return " " + range.name + FormatColumnList(item, names);
  return range.name == QuoteIdentifier(own_name) ? "" : " " + range.name;
}

std::string QueryFormatter::FormatUnresolvedAlias(const ast::FromItem& item) const {
  const auto* reference = std::get_if<ast::RelationReference>(&item.node);
  if (reference == nullptr && item.alias.name.empty()) {
    const std::string list = FormatColumnList(item, {});
    return list.empty() ? "" : " AS " + list;
  }
  ast::NameList names = item.alias.column_names;
  if (reference != nullptr) {
    const Relation relation = catalog_.FindRelation(reference->id);
    const ast::NameList aliases = std::exchange(names, {});
    for (size_t index = 0; index < reference->positions.size(); ++index) {
      if (relation.FindColumnName(reference->positions[index]) == nullptr) continue;
      names.push_back((index < aliases.size() ? aliases : reference->former_column_names)[index]);
    }
  }
  return " " + QuoteIdentifier(GetWrittenName(item)) + FormatColumnList(item, names);
}

std::string QueryFormatter::FormatColumnList(const ast::FromItem& item,
                                             const ast::NameList& names) const {
  const auto* function = std::get_if<ast::TableFunction>(&item.node);
  if (function == nullptr || function->columns.empty()) return FormatNames(names);
  const auto format_column = [&](const ast::TableFunction::Column& column) {
    return QuoteIdentifier(column.name) + " " + FormatType(column.type);
  };
  return "(" + JoinItems(function->columns, format_column) + ")";
}

std::string QueryFormatter::AddRowSubquery(const std::string& text, const ast::FromItem& item,
                                           PrintedRange& range) {
  std::string outputs;
  for (size_t index = 0; index < range.columns.size(); ++index) {
    if (range.columns[index].is_dropped) continue;
    outputs += fmt::format("{}{} AS {}", outputs.empty() ? "" : ", ", range.columns[index].text,
                           QuoteIdentifier(item.column_names[index]));
  }
  const std::string name = ReserveRangeName(GetWrittenName(item));
  // Keys that are columns of the item would not determine the columns of another FROM item.
  if (range.is_grouped && !range.is_nullable && range.has_column_use) {
    range.row_text = fmt::format("(SELECT ({0}.*)::record FROM (SELECT {1}) {0})", name, outputs);
    return text;
  }
  range.row_text = name + ".*";
  return fmt::format("({} CROSS JOIN LATERAL (SELECT {}) {})", text, outputs, name);
}

std::string QueryFormatter::ReserveRangeName(const std::string& name) {
  AddWork(sizeof(std::string) * range_names_.size());
  const std::set<std::string_view> taken_names(range_names_.begin(), range_names_.end());
  std::string candidate = name;
  for (size_t number = 1; taken_names.contains(candidate); ++number)
    candidate = AddSuffix(name, number);
  return QuoteIdentifier(range_names_.emplace_back(std::move(candidate)));
}

QueryFormatter::PrintedColumn QueryFormatter::GetColumn(const ast::RangeColumn& column) {
  const PrintedRange& range = ranges_[column.range_id];
  if (column.index == ast::RangeColumn::kWholeRow) return {range.row_text};
  if (column.index == ast::RangeColumn::kSystemColumn)
    return {fmt::format("{}.{}", range.name, kTableOidColumn), std::string(kTableOidColumn)};
  return range.columns.at(column.index);
}

std::string QueryFormatter::FindPrintedName(const ast::FromItem& item, const std::string& name) {
  const auto* join = std::get_if<ast::Join>(&item.node);
  if (join == nullptr) return GetWrittenName(item) == name ? ranges_[item.range_id].name : "";
  if (!item.alias.name.empty()) return "";
  const std::string left_name = FindPrintedName(*join->left, name);
  return left_name.empty() ? FindPrintedName(*join->right, name) : left_name;
}

}  // namespace snapshard::sql
