"""A numeric power whose result is a power of ten can have another scale than in PostgreSQL.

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

# 1,512 powers of ten from 1e-246 to 1e246. The expected digest is that of PostgreSQL 15's results.
GRID_QUERY = """
    SELECT count(*), md5(string_agg((('1e' || digit_count * divisor)::numeric ^ trim_scale(numerator::numeric / divisor))::text, ' '
                                    ORDER BY digit_count, divisor, numerator))
    FROM generate_series(-6, 6) digit_count, unnest(ARRAY[2, 4, 8]) divisor, generate_series(-41, 41, 2) numerator WHERE digit_count <> 0"""


def reproduce(is_control):
    case = ("SELECT 0.0002 ^ -1.25", ["42044.820762685727"]) if is_control else ("SELECT 0.0001 ^ -1.25", ["100000.000000000000"])
    return check_cases("SELECT", [[case], [] if is_control else [(GRID_QUERY, ["1512|e05dde58b72b230f951eb30fa5c48ca9"])]])


support.run_reproduction(reproduce)
