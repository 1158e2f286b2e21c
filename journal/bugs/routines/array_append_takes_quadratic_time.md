# A PL/pgSQL loop that appends 20,000 legs to an array, or 200,000 numbers, takes over 8 s, where PostgreSQL takes under 0.1 s

Found at 3f5e11b6 by the model-run tests of the area `routines` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: `a[i] := x`, `a := a || x`, `a := a || ARRAY[x]` and `a := array_append(a, x)` convert only the new element, and change the array in place if no other value shares it (`Value::SetElement()`). A prepend, a concatenation of longer arrays, an array in a record's field and a domain over an array still copy it.

Test: `tests/regressions/routines/array_append_takes_quadratic_time.py`.
