# An exported snapshot keeps its catalog

## The problem

A report moves to another coordinator by exporting and importing its snapshot. At 0.5.0 the import failed with 40001 after any DDL, even an unrelated `CREATE TABLE`, because only the exporter's process had the old catalog.

## Options

| Option | Verdict |
|---|---|
| The importer uses the current catalog, as in PostgreSQL | Rejected: a truncated table would look empty, and a backup's schema would not match its rows |
| The same, with 40001 for each changed object | Rejected: a query of the system catalogs reads all objects |
| The export stores the whole catalog | Rejected: each export would log all definitions, also if no DDL follows |
| The managers keep the catalog's history back to the oldest pinned snapshot | Rejected: each DDL beside any long report would be stored, although few reports export |
| **Each export collects the old definitions of the objects that change** | Chosen. It costs nothing without DDL, and an object counts once however often it changes |

An export can follow a DDL that its transaction does not see, so the exporter sends the first difference. Another DDL can precede that request in the log. The manager then discards the difference, and the exporter repeats it.

An import still fails with 40001 if the replaced definitions of one event loop's exports exceed 4 MiB, if the importer has temporary objects or a role that is newer than the export, and for a replication slot's snapshot, which the managers do not store.
