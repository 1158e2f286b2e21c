# A manager primary whose host loses full-sized packets keeps its role, and no transaction commits

Found by a model-run tester of the core. A recorded history on three hosts had no commit for 27 s, the whole fault, which began at the switch of a resize. The test needs no resize,
and its docstring has the promise, the symptom and the cause. The fix of [mtu_black_hole_stops_group](mtu_black_hole_stops_group.md) keeps new links from opening, but not open ones from carrying small messages.

Fix: none yet.

Test: `tests/regressions/links/mtu_black_hole_keeps_manager_primary.py`.
