# If the reads of a source primary's store hang, the copy of a resize stops, and the primary never hands over

Suspected from a model's reading, and reproduced at 78f3819f in a model-run test (hang, ordinary fault). The copy made no progress for 45 s.

Cause: the rules for slow and hung reads did not cover the worker that scans for a resize.

Fix: they do. Cost: such a stall causes a handover even if only the resize waits.

Test: `tests/regressions/resize/hung_scan_causes_no_handover.py`.
