# `SELECT ~5` reads beyond the argument vector

Found by the model-run tests of the area `memory`, on a build with `_GLIBCXX_ASSERTIONS`.

- Cause: `UsesRegularExpression()` took every function named `~` for the pattern operator, and read its second argument.

Fix: It checks the number of arguments. The `asan` preset defines `_GLIBCXX_ASSERTIONS`.

Test: `tests/sql/cases/numbers.sql`, under the `asan` preset only.
