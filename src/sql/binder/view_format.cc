#include "sql/binder/view_format.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/binder/statement_binder.h"
#include "sql/catalog/user_types.h"
#include "sql/parser/parser.h"
#include "sql/parser/tokens.h"

namespace snapshard::sql {
namespace {

// As ViewReference::column_names.
std::vector<std::string> ListColumnNames(const Relation& relation, const ViewReference& reference) {
  std::vector<std::string> names;
  if (relation.view != nullptr) {
    for (const NamedColumn& column : relation.view->columns) names.push_back(column.name);
  } else if (relation.table != nullptr) {
    for (const ColumnDefinition& column : relation.table->columns)
      names.push_back(column.is_dropped ? "" : column.name);
  } else {
    names = reference.column_names;
  }
  return names;
}

// Whether the query may have another meaning if the relation's columns have `current_names`.
bool NeedsOriginalColumns(const std::vector<std::string>& current_names,
                          const ViewReference& reference, const ColumnSyntax& syntax) {
  const std::vector<std::string>& original_names = reference.column_names;
  if (current_names == original_names) return false;
  const bool uses_all_columns =
      std::ssize(reference.used_columns) + std::ranges::count(original_names, "") ==
      std::ssize(original_names);
  if (syntax.has_natural_join || syntax.has_implicit_matching ||
      syntax.column_aliases.contains(reference.text_offset) ||
      (syntax.has_star && uses_all_columns)) {
    return true;
  }
  for (ColumnPosition position = 0; position < current_names.size(); ++position) {
    const std::string original = position < original_names.size() ? original_names[position] : "";
    if (original != current_names[position] &&
        (std::ranges::count(reference.used_columns, position) > 0 ||
         syntax.unqualified_names.contains(original) ||
         syntax.unqualified_names.contains(current_names[position]))) {
      return true;
    }
  }
  return false;
}

// Returns a select list that presents the relation's columns as the view knows them.
std::string FormatOriginalColumns(const std::vector<std::string>& current_names,
                                  const ViewReference& reference) {
  std::vector<std::string> items;
  for (size_t index = 0; index < reference.column_names.size(); ++index) {
    const std::string& original = reference.column_names[index];
    if (original.empty()) continue;
    std::string item =
        current_names[index].empty() ? "NULL" : QuoteIdentifier(current_names[index]);
    if (current_names[index] != original) item += " AS " + QuoteIdentifier(original);
    items.push_back(std::move(item));
  }
  return fmt::to_string(fmt::join(items, ", "));
}

bool CanExpandStars(const ViewUses& uses, const ColumnSyntax& syntax) {
  // Without NATURAL, NeedsOriginalColumns() keeps only the names in the query unambiguous.
  const auto is_unambiguous = [&](const StarColumn& column) {
    return syntax.has_natural_join || !column.range_name.empty() ||
           syntax.unqualified_names.contains(column.name);
  };
  return uses.is_complete && !uses.has_unexpandable_star &&
         std::ranges::all_of(uses.stars, [&](const auto& star) {
           return syntax.replaceable_star_offsets.contains(star.first) && !star.second.empty() &&
                  std::ranges::all_of(star.second, is_unambiguous);
         });
}

// Returns ViewReference::column_names, with the written column aliases applied.
std::vector<std::string> ListAliasedNames(const ViewReference& reference,
                                          const ColumnSyntax& syntax) {
  std::vector<std::string> names = reference.column_names;
  const auto aliases = syntax.column_aliases.find(reference.text_offset);
  if (aliases == syntax.column_aliases.end()) return names;
  auto alias = aliases->second.begin();
  for (std::string& name : names) {
    if (!name.empty() && alias != aliases->second.end()) name = *alias++;
  }
  return names;
}

// Returns the column aliases that give the columns their names in the query, and the later columns
// names that the query lacks. The result is empty if none are written and no name has to change.
// `view_column_names` has the names that NATURAL could match, and receives the new ones.
std::string FormatColumnAliases(const std::vector<std::string>& current_names,
                                const ViewReference& reference, const ColumnSyntax& syntax,
                                std::set<std::string>& view_column_names) {
  const std::vector<std::string> original_names = ListAliasedNames(reference, syntax);
  std::vector<std::string> aliases;
  bool is_changed = syntax.column_aliases.contains(reference.text_offset);
  size_t number = 0;
  for (size_t index = 0; index < current_names.size(); ++index) {
    if (current_names[index].empty()) continue;
    const bool is_later = index >= original_names.size();
    std::string alias = is_later ? current_names[index] : original_names[index];
    // NATURAL also matches names that the query does not spell, such as column1 of VALUES.
    if (is_later && syntax.has_natural_join) alias = fmt::format("column {}", ++number);
    while (is_later && (syntax.unqualified_names.contains(alias) ||
                        std::ranges::count(original_names, alias) > 0 ||
                        (syntax.has_natural_join && !view_column_names.insert(alias).second))) {
      alias = fmt::format("column {}", ++number);
    }
    is_changed |= alias != current_names[index];
    aliases.push_back(QuoteIdentifier(alias));
  }
  return is_changed && !aliases.empty() ? fmt::format("({})", fmt::join(aliases, ", ")) : "";
}

std::map<uint32_t, std::string> FormatStars(const ViewUses& uses,
                                            const std::vector<RelationReplacement>& replacements) {
  std::map<ast::Position, std::string> aliases;
  for (const RelationReplacement& replacement : replacements)
    aliases[replacement.offset + 1] = replacement.short_qualifier;
  std::map<uint32_t, std::string> texts;
  for (const auto& [offset, columns] : uses.stars) {
    std::string& text = texts[offset];
    for (const StarColumn& column : columns) {
      const std::string& alias = aliases[column.range_position];
      if (!text.empty()) text += ", ";
      if (!column.range_name.empty())
        text += (alias.empty() ? QuoteIdentifier(column.range_name) : alias) + ".";
      text += QuoteIdentifier(column.name);
    }
  }
  return texts;
}

// An alias cannot be qualified, so the relation's written name serves only if it is unambiguous.
std::string ChooseAlias(const ViewDefinition& view, const ViewReference& reference,
                        const RangeUses& uses) {
  const auto has_same_name = [&](const ViewReference& other) {
    return other.implicit_alias == reference.implicit_alias &&
           other.relation_id != reference.relation_id;
  };
  if (!uses.is_shadowed && std::ranges::none_of(view.references, has_same_name))
    return reference.implicit_alias;
  for (size_t number = &reference - view.references.data() + 1;; number += view.references.size()) {
    std::string alias = fmt::format("relation {}", number);
    if (view.query_text.find(QuoteIdentifier(alias)) == std::string::npos) return alias;
  }
}

}  // namespace

std::string FormatViewQuery(const Catalog& catalog, const AccessContext& access,
                            const ViewDefinition& view) {
  std::vector<uint32_t> offsets;
  offsets.reserve(view.references.size());
  for (const ViewReference& reference : view.references) offsets.push_back(reference.text_offset);
  const ColumnSyntax syntax = AnalyzeColumnSyntax(view.query_text, offsets);
  ViewUses view_uses = StatementBinder({catalog, access}).ListRangeUses(view);
  const bool allows_column_aliases = !syntax.has_implicit_matching &&
                                     !view_uses.has_field_selection &&
                                     CanExpandStars(view_uses, syntax);
  bool expands_stars = false;
  std::set<std::string> view_column_names;
  if (syntax.has_natural_join) {
    for (const ViewReference& reference : view.references)
      view_column_names.insert(reference.column_names.begin(), reference.column_names.end());
  }
  std::vector<RelationReplacement> replacements;
  replacements.reserve(view.references.size());
  for (const ViewReference& reference : view.references) {
    RelationReplacement& replacement = replacements.emplace_back();
    replacement.offset = reference.text_offset;
    if (const auto type_name = FormatUserTypeOid(catalog, access, reference.relation_id)) {
      replacement.text = *type_name;
      const std::string& column_name = view_uses.ranges[reference.text_offset].column_name;
      const auto* type = catalog.Find<UserTypeDefinition>(reference.relation_id);
      if (!column_name.empty() && type != nullptr && column_name != type->name)
        replacement.item_alias = QuoteIdentifier(column_name);
      continue;
    }
    const Relation relation = catalog.FindRelation(reference.relation_id);
    const RangeUses& uses = view_uses.ranges[reference.text_offset];
    const std::string qualified_name = fmt::format(
        "{}.{}",
        QuoteIdentifier(catalog.Find<SchemaDefinition>(relation.GetOwnedObject().schema_id)->name),
        QuoteIdentifier(relation.GetName()));
    // A WITH query would hide a relation of its name.
    replacement.text = syntax.unqualified_names.contains("with")
                           ? qualified_name
                           : FormatRelationName(catalog, access, relation);
    replacement.qualifier_offsets = uses.offsets;
    replacement.long_qualifier = qualified_name;
    const std::vector<std::string> current_names = ListColumnNames(relation, reference);
    if (NeedsOriginalColumns(current_names, reference, syntax)) {
      // In PostgreSQL, a subquery has neither the relation's whole row nor its primary key.
      if (allows_column_aliases && !uses.is_in_whole_row_select &&
          (uses.has_whole_row || syntax.unqualified_names.contains("group"))) {
        replacement.column_aliases =
            FormatColumnAliases(current_names, reference, syntax, view_column_names);
        replacement.is_name = replacement.column_aliases->empty();
        expands_stars = true;
      } else {
        replacement.text =
            fmt::format("(SELECT {} FROM {} {})", FormatOriginalColumns(current_names, reference),
                        replacement.text, QuoteIdentifier(kWholeRowAlias));
        replacement.is_name = false;
      }
    }
    if (reference.implicit_alias.empty() ||
        (replacement.is_name && reference.implicit_alias == relation.GetName())) {
      continue;
    }
    replacement.long_qualifier = replacement.short_qualifier =
        QuoteIdentifier(ChooseAlias(view, reference, uses));
    replacement.text += " " + replacement.short_qualifier;
    replacement.is_name = false;
  }
  return ReplaceRelationNames(
      view.query_text, replacements,
      expands_stars ? FormatStars(view_uses, replacements) : std::map<uint32_t, std::string>(),
      view_uses.nullif_types);
}

}  // namespace snapshard::sql
