"""An open transaction reads other tenants' rows after a function has been restricted that a view's function calls in turn.

Severity: security
Trigger: rare use
Promise: S19
Expected: only the tenant's own row, as in PostgreSQL at REPEATABLE READ, or 40001.
Got: the rows of all tenants, for as long as the transaction stays open.
Cause: only the functions that a view or a policy names were compared with the latest catalog. A call did not know that it ran for one.
"""

import support
from restriction_support import check_restrictions, check_unrestricted_calls

CASES = ["nested_function_in_view", "nested_function_in_policy", "nested_function_in_nested_view", "view_in_function_of_view",
         "view_in_function_of_policy", "readable_view_in_view", "recreated_view", "recreated_nested_function", "recreated_function_in_definer"]


def reproduce(is_control):
    return check_restrictions(CASES, is_control) + check_unrestricted_calls()


support.run_reproduction(reproduce)
