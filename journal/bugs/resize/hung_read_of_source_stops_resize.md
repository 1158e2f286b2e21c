# If a source's primary hangs in a read of its store during the copy, the resize never continues, and the primary never hands over

Found at 78f3819f by a model-run tester of the core (hang, ordinary fault); 3f5e11b6 has it too. The reads of one primary's table files hung while its log worked, and no query needed an uncached block.
`add-group` stayed at "copies to group 1", and the primary kept its role although both standbys were healthy.

The scans of an export and of a purge run on `ReadWorkers::move_worker`. The primary's rules for a stalled or slow store examine only the other two workers.

Fix: they examine all three. Cost: such a stall causes a handover even if only the resize waits.

Test: `tests/regressions/resize/hung_read_of_source_stops_resize.py`.
