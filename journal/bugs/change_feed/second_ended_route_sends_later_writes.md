# If a written table leaves two publications in separate statements, the second stream also sends the writes that follow, so its subscriber loses rows

Found by a model-run tester of recent fixes, in a comparison with PostgreSQL 15. It is a regression of b5eeca6c: 78f3819f and 3f5e11b6 do not have it.

Symptom: the purge of a detached partition was sent as deletions from its former parent.

Cause: RowChange::is_late is one bit, and DdlEditor::RecordEndedRoutes() gives all late writes to each route that ends after another one.

Fix: a write after the end of a route has the number of intermediate catalogs instead of one bit, and only a route that ends later applies to it.

Test: `tests/regressions/change_feed/second_ended_route_sends_later_writes.py`.
