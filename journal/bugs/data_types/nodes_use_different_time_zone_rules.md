# After a tzdata update on one host, a result depends on the node that computes it

Found by a model's review of docs/sql-types.md, which required equal versions although nothing checked them.

Symptom: a coordinator and a data node convert one instant to different local times, so a result or an expression index key depends on the plan.

Cause: src/sql/types/time_zone.cc loaded each zone from the host's files at its first use. Even the nodes of one host could differ.

Fix: a node reads all zones at its start. Each link knows the peer's version, and sends later rules ahead of its next message, so the whole cluster adopts
the latest version that one node has read. Refusing a peer with another version was rejected: each routine update would stop the cluster.
A node keeps about 1 MB per version. A statement that runs during the switch can use both versions, and a plan that was cached before it keeps its
folded constants until the coordinator restarts. Stored values and index keys do not follow a changed rule, as in PostgreSQL.

Test: `tests/regressions/data_types/nodes_use_different_time_zone_rules.py`.
