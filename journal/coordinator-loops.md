# One proxy per event loop

## Problem

A coordinator needs several cores. The starting design gives it one proxy and one mirror, shared by
all its loops.

## Decision

Loops share nothing: each has its own manager session, mirror and data links.

- A shared proxy puts two cross-thread hand-offs on every begin and every commit. On these virtual
  machines a wake-up costs 30 to 40 us of CPU, as much as a third of the budget of a transaction.
- With one thread per proxy, the simulator runs all of the coordinator's protocol code. A shared
  proxy would have been the only concurrent protocol code, and the only part outside the simulation.

The price is more sessions at the manager, and more links that each carry the whole delta stream.
The manager regulates itself: a proxy's outstanding batches are limited, so they grow when it is slow.

This was reasoned, not measured against a shared proxy.
