"""An open transaction reads other tenants' rows after a function has been restricted that a view's function calls in turn.

Open: see the known issues in README.md.
Severity: security
Trigger: rare use
Promise: S19
Expected: only the tenant's own row, as in PostgreSQL at REPEATABLE READ, or 40001.
Got: the rows of all tenants, for as long as the transaction stays open.
Cause: only the functions that a view or a policy names are compared with the latest catalog. A call does not know that it runs for one.
"""

import support
from restriction_support import check_restrictions


def reproduce(is_control):
    return check_restrictions(["nested_function_in_view"], is_control)


support.run_reproduction(reproduce)
