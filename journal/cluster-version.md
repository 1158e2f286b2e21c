# The cluster version

**State: a design.** The implementation is on the branch `growth`.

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
| How many numbers? | One, for the node protocol and the data directory. Both are 4 | Two that must be raised together |

## Invariants

1. **A value's encoding does not depend on the active version**, and equals that of the earlier release if it uses nothing newer.
2. **A process stores and sends nothing above its active version.** A client's statement gets 0A000; anything else is a bug and stops the sender.
3. **A node handles no message at a lower active version than its sender had.**
4. **`node.json` has a version before it is active.** A binary refuses a directory or a peer whose version is outside its range.
5. **Only the command, or the creation of a cluster, introduces a version.** The command first requires that every configured node supports it.
6. **A state machine's result depends on its log, never on the process's active version.** A changed rule needs a new field or command, which the proposer sets.

## Steps

| Step | Files in `src/` |
|---|---|
| U1. The codec, links, `node.json`, the command and status | `common`, `rpc`, `cluster`, `cli` |
| U2. 0A000 for new functions, types, plan nodes and definitions | `sql/planner/fragment_builder`, `sql/functions/registry`, `sql/ddl/ddl_editor` |
| U3. A version per simulated node | `tests/simulation/environment` |
| U4. Key rotation: accept two keys, switch, drop one | `rpc/link_handshake`, `cluster/secrets` |
