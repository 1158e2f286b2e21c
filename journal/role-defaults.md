# Stored settings and connection limits

## Problem

A reporting login could not be given timeouts, a bound on its connections, or access to tables that a later migration creates. An application could not default to
[READ COMMITTED](read-committed.md) without a change to its code.

## Where the defaults live

The administrator is defined by the configuration and has no catalog entry, but it owns most tables and is the login of most trials. So settings and default privileges are one catalog object, keyed by role ID, and not
fields of a role. Its login used to need no manager. It now reads the catalog like any other, because a cached one could miss an `ALTER DATABASE` that the same script has just run. After 0.5 s it uses the cached one, so
that an operator can still connect during an outage.

## Counting connections

| Option | Verdict |
|---|---|
| One session-level lock of the manager per connection | Exact during a partition. But the sessions that were open before the limit was set hold none, unless every login takes one, and an expired manager session would then close every connection. Not built |
| Each loop counts its sessions by role, and a login asks all loops | Chosen. An open session costs nothing. It can exceed the limit while a coordinator is unreachable, and PostgreSQL's limit is approximate too |

A login is counted before it asks, so two concurrent ones cannot both miss each other. PostgreSQL then refuses both. Here that window is a round trip long, and a pool that opens more connections than
its limit would have got none. A login that fails only because of other undecided ones therefore withdraws, and asks again after a random delay.
