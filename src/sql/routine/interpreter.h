#pragma once

#include "sql/routine/program_host.h"

namespace snapshard::sql::program {

// For the context of an error in PL/pgSQL.
std::string FormatLocation(std::string_view routine_name, size_t line_number);

// Runs one call of `program`, the body of `routine`, within a computation. Returns a value of
// `result_type`, or for a set an array of them. The arguments outlive the task.
Task<Result<Value>> RunProgram(const Program& program, const RoutineDefinition& routine,
                               RowView inputs, const DataType& result_type, ProgramHost& host);

}  // namespace snapshard::sql::program
