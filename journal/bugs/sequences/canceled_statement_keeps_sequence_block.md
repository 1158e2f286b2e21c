# A statement that is canceled or times out no longer returns its unused sequence values

Found by the model-run tests of the area `review`. Line numbers are those of the tested commit.

- Severity: minor (a regression against 45c4b11)
- Trigger: plain use, with statement_timeout or a cancel request
- Promise: docs/sql.md, Sequences: unused values become a gap only if another session drew meanwhile.
- Expected: 5001 after a statement that drew 5000 values, as in PostgreSQL and 45c4b11.
- Got: 8193. Each canceled statement loses up to 16,383 values.
- Cause: since 7cf80e2, SequenceState::FinishStatement() uses run_interruptibly_. In
    Session::RecoverFromError() the interrupter still holds its reason, so nothing is sent.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: returning a block is not interruptible. So a statement that is canceled with unused values still waits for the manager, for
up to 15 s. The bug was in no release.

Test: `tests/regressions/sequences/canceled_statement_keeps_sequence_block.py`.
