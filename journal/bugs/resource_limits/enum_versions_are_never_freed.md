# Each version of an enum stays in a coordinator's memory, even that of a rolled back CREATE TYPE

Suspected by a model that read the code, and reproduced on 0dd6aaf.

- Severity: crash
- Trigger: plain use
- Promise: L12
- Expected: the coordinator's memory stays constant.
- Got: it grows by 190 KiB for each enum of 1,000 labels.
- Cause: EnumType::ToType() added each version to a map, from which nothing was removed.

Fix: `Type` holds a counted reference, and the last one frees the version. Cost: a copy of a `Type` tests a pointer, and changes an atomic count for an enum.

Test: `tests/regressions/resource_limits/enum_versions_are_never_freed.py`.
