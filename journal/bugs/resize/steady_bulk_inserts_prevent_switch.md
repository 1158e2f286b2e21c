# An INSERT of a few thousand rows every second keeps a resize from switching, if a scan of its table takes longer than that

Suspected from a model's reading, and reproduced at 78f3819f in a model-run test (hang, plain use). Beside one INSERT of 3,000 rows a second, a copy of 600,000 rows and index entries had sent 2.5 million after 25 s, and had not switched.
With statements of 1,000 rows, it switches. Writes are not delayed, and the resize can be cancelled.

Cause: the export learns only the key range of a bulk load, and with an index that range covers most of the table.

Fix: none yet. Two designs were assessed, and neither was built.

- Spill later during an export. That only moves the threshold, takes about 400 bytes of memory per row, and gives such loads 40001 at the switch, which now waits for them.
- Export a load's rows like those of a commit. Members would keep the spills after the hold, and a batch would send them before the load's write set, in log order. The cursor cannot describe a
  position within a load, so that needs a new field and cluster version 5. A load beyond the backlog's limit, or with rolled-back commands, would still add its range. This is the design to build.

An idle transaction with a bulk load also delays the switch, as docs/operations.md says.

Test: `tests/regressions/resize/steady_bulk_inserts_prevent_switch.py`.
