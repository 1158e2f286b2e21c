"""An open transaction reads other tenants' rows after a function in a view's condition, or a view or function in a SECURITY DEFINER function, has been restricted.

Severity: security
Trigger: rare use
Promise: S19
Expected: only the tenant's own row, as in PostgreSQL at REPEATABLE READ, or 40001.
Got: the rows of all tenants, for as long as the transaction stays open.
Cause: a view's routines were not compared with the latest catalog, and a definer's code was checked only for the definer.
"""

import support
from restriction_support import check_restrictions

CASES = ["function_in_view", "view_in_definer", "function_in_definer"]


def reproduce(is_control):
    return check_restrictions(CASES, is_control)


support.run_reproduction(reproduce)
