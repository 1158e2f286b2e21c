# SELECT * INTO a %ROWTYPE variable fails with 23502 if it finds no row and a column's domain forbids NULL, so IF NOT FOUND is never reached

Found at 3f5e11b6 by the model-run tests of the area `routines` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: a missing row becomes the target's own row of NULLs, and `ConvertRow()` does not apply the fields' domains to a row that has the target's field names and only NULLs. That also covers a copy of such a variable, an argument, and an outer join. PostgreSQL instead skips the check whenever the source already has the domain's type, which values do not carry here. So such a row is accepted also from columns without the domain, and a partly assigned row is still checked when it is copied. A write to a table checks each value.

Test: `tests/regressions/routines/missing_row_violates_domain.py`.
