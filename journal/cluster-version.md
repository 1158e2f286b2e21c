# The cluster version

**State: steps U1 and U4 are built and tested. U1 has had a model-labelled review.** No production field has a version yet.

## Problem

The handshake demands equal protocol versions. The encoder writes every added field, which an older binary rejects. A new binary marks a data directory at its first start.
So each format change needs a full stop, and cannot be rolled back. [Bucket moves](bucket-moves.md) and the [change log](change-log.md) change many formats.

## Options

The first design: each field has a version, the encoder omits those above the active one, the manager raises it, and each group then logs it. A model-labelled review found:

| | Counterexample |
|---|---|
| V1 | A coordinator sets a new commit condition, and the encoder omits it. The manager commits what it should have rejected. A syntax tree, which is cloned through the codec, loses a clause in the same way |
| V2 | Encodings serve as identities: of enum types, fragments and sequence definitions. One value would have two encodings in one process, before and after the raise |
| V3 | A coordinator learns of the raise first, and sends a new field. The data primary, which has not logged the raise, votes for a prepare without it |
| V4 | A standby flushes a new entry, or installs a checkpoint, before it applies the raise and updates `node.json`. The old binary then opens the directory, and takes it for damaged |
| V5 | A replaced member starts with an empty directory and the new binary. If it assumed its newest version, it would end the possibility of rollback |

| Question | Chosen | Instead of |
|---|---|---|
| What does the encoder omit? | Trailing versioned fields that are zero. The active version only permits: a value that needs a later one is an error | Omitting by the active version (V1, V2); a version per link, which cannot serve logs or forwarded bytes; skippable fields, which cost bytes and are V1 at the receiver |
| How does a node learn of a raise? | From each link, before the sender's next message, as with time zone rules | Heartbeat replies and a record in each log (V3, V4) |
| What does the handshake carry? | The active version, where the protocol version was. At 4 all bytes are those of a binary without this mechanism, so the first upgrade needs no stop | A range of versions, which such a binary cannot decode |
| How many numbers? | One, for the node protocol and the data directory. Both are 4 | Two that must be raised together |

## Invariants

1. **A value's encoding does not depend on the active version**, and equals that of the earlier release if it uses nothing newer.
2. **A process stores and sends nothing above its active version.** `EncodeAtActiveVersion()` gives a client's statement 0A000; anything else is a bug and stops the sender.
3. **A node handles no message at a lower active version than its sender had.**
4. **`node.json` has a version before it is active.** A binary refuses a directory or a peer whose version is above its highest.
5. **Only the command, or the creation of a cluster, introduces a version.** The command first requires that every configured node supports it.
6. **A state machine's result depends on its log, never on the process's active version.** A changed rule needs a new field or command, which the proposer sets.

The command reads each node's `/status`, and then asks the manager primary to activate the version. Nothing is logged: by invariants 3 and 4, each node that holds a new
value has recorded its version, and spreads it again after any restart. A node that is rolled back between the check and the raise is refused, as if it were down.

## Tests

The newer build is `snapshard_next_release`: the same objects, linked with the range 4 to 5. A first version shipped that range itself, and its tests of mixed builds were skipped unless
someone supplied an older binary. Operators would have had to raise the version for no new format.
The tests upgrade 8 nodes one at a time under transfers, roll them back, upgrade them again and raise the version, on one address and on three. The older build is then refused, with its directory and with an empty one.

A third, uncommitted build added a field of version 5 to each Raft message and to `RecordHistoryId`. It passed the same tests. It also ran that sequence under
`bench wallet --rate 5000 --merchant-rate 200`, followed by a crash of two primaries. All 325,781 checks of acknowledged writes, 3,640 reports and `cluster verify` passed. The raise took 0.09 s.
That run says nothing about latency: it sustained only 4,336/s, with a p99 of 10 s, on four cores of a machine with a load average above 60.

The cost is one atomic load per message, and is not resolved. Closed-loop runs of 5 s on those cores gave 5,135, 5,103 and 4,205/s for the older build, alternating with 3,976, 4,458 and 5,051/s.

The link test fails if `SendBytes()` omits the announcement.

## Limits

- Version 4 means the formats of release 0.4.0, so each later field needs `AddedIn<5>()`. Only a test with that released binary can detect an addition without a version.
- Enumerators, function IDs and changed meanings are not checked. Nothing calls `EncodeAtActiveVersion()` yet, so until U2 a versioned plan node or definition would stop the coordinator that uses it too early.
- `cluster prepare` on an emptied manager directory of an existing cluster raises the version without the check. That command is only for new clusters.
- The loop that first learns of a raise waits for the flush of `node.json`. If the write fails, the node closes each link that announces the version.
- Raising `kMinClusterVersion` lets a binary mark an older directory at its start, which is right only after a full stop. It should then ask for a confirmation.
- There is no metric or dashboard panel. Directories, links and their tests have one process-wide version, so a simulation cannot mix versions.

## Key rotation

| Question | Chosen | Instead of |
|---|---|---|
| Which key does a handshake use? | The acceptor's first; the connector tries both. No message changes | A key ID in the first frame |
| Where is the second key? | `cluster.key.alternate` | A second line, which was documented as ignored, and may hold a retired key |
| What happens to links of a removed key? | They close | A new proof on the open link, which an attacker who has the old key could relay |

Three rotations under `bench wallet --rate 1000`, with two groups on three loopback addresses, each raised one second's p99 from about 7 ms to between 118 and 131 ms. There were 12 retries, one election and no failure.
Certificates could already be reloaded. The salts of unknown roles derive from the key, so a reload replaces them too; otherwise a restarted coordinator would differ from the others.

## Steps

| Step | Files in `src/` |
|---|---|
| U1. The codec, links, `node.json`, the command and status | `common`, `rpc`, `cluster`, `cli` |
| U2. 0A000 for new functions, types, plan nodes and definitions | `sql/planner/fragment_builder`, `sql/functions/registry`, `sql/ddl/ddl_editor` |
| U3. A version per simulated node | `tests/simulation/environment` |
| U4. Key rotation: accept two keys, switch, drop one | `rpc/link_handshake`, `cluster/secrets` |
