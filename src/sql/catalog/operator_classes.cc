#include "sql/catalog/operator_classes.h"

#include <fmt/format.h>

namespace snapshard::sql {

std::string GetDefaultClassName(Type type, std::string_view method) {
  const std::string_view type_name = type.is_array               ? "array"
                                     : type.Is(TypeId::kEnum)    ? "enum"
                                     : type.Is(TypeId::kVarchar) ? "text"
                                                                 : type.GetDefinition().name;
  return fmt::format("{}{}_ops", type_name == "cidr" ? "inet" : type_name,
                     method == "brin" ? "_minmax" : "");
}

}  // namespace snapshard::sql
