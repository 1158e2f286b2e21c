"""A numeric power whose result is a power of ten can have another scale than in PostgreSQL.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: Q1
Expected: the text of PostgreSQL 15.
Got: an equal number with another count of trailing zeros.
Cause: ComputeInexactPower() (src/sql/functions/numeric_math.cc) truncates an estimate of the result's decimal exponent. PostgreSQL's
    estimate has about 8 digits, so it can lie on the other side of an integer.
"""

import support
from sql_support import check_cases


def reproduce(is_control):
    case = ("SELECT 0.0002 ^ -1.25", ["42044.820762685727"]) if is_control else ("SELECT 0.0001 ^ -1.25", ["100000.000000000000"])
    return check_cases("SELECT", [[case]])


support.run_reproduction(reproduce)
