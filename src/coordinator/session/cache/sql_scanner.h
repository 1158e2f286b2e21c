#pragma once

#include "sql/parser/sql_scanner.h"
