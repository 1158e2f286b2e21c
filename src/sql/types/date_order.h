#pragma once

#include <cstdint>

namespace snapshard::sql {

// The order of the fields in the input of a date whose text does not show it.
enum class DateOrder : uint8_t { kMonthFirst, kDayFirst, kYearFirst };

}  // namespace snapshard::sql
