# Stored settings

An application could not default to [READ COMMITTED](read-committed.md) without a change to its code.

| Where they live | Verdict |
|---|---|
| In each role's definition | The administrator has none, although most trials log in as it. A changed role also aborts its running writers. Not built |
| In one catalog object, keyed by role ID, as in f3ce196b | Chosen |

The administrator's login used to need no manager. It now asks for the catalog, because a cached one could miss an `ALTER DATABASE` that the same script has just run. After 0.5 s it uses the cached one,
so that an operator can still connect during an outage.

Stored settings also reach the sessions of `snapshard backup`. They could make it read-only or end it with a timeout, so it now sets each parameter on which it depends.
