# statement_timeout does not end a setval() that waits for the manager

Suspected by a model that read the code, and reproduced on 0dd6aaf.

- Severity: promise
- Trigger: ordinary fault
- Promise: C8, C10, D15
- Expected: 57014 after 0.2 s. If the setval() reaches the manager later, nextval() repeats no value.
  A setval() that moves a sequence back also finishes while other sessions draw from it.
- Got: the statement waits for 15 s, and fails with 57P03.
- Cause: SequenceState::SetValue() ignored interrupts, because a late assignment could repeat values.

Fix: a `setval()` that moves a sequence back first reserves it, and then assigns only if the reservation still holds. Every draw ends the reservation first,
so a late assignment has no effect. A plain compare-and-set would starve beside other sessions' draws. These therefore retry 4 times before they end a
reservation, and twice as often after each one that the `setval()` has lost. Cost: a second round trip for such a call. A canceled call can still move a sequence forward.

Test: `tests/regressions/sequences/setval_cannot_be_canceled.py`.
