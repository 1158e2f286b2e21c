# A workload that nothing was tuned to

Every optimization so far was measured on the wallet: integer keys, integer amounts and primary keys only. `benchmarks/payments` was written without
looking at plans, to find what falls off the fast paths.

| Script | Share | Does |
|---|--:|---|
| `pay` | 30% | Updates two wallets by their text handle, a global unique index; inserts a payment under an idempotency key, and two postings |
| `split` | 10% | Updates five wallets by uuid and inserts their postings, in one statement |
| `profile` | 30% | Reads a wallet by its handle, and checks its ID |
| `history` | 15% | Reads the last 10 postings by a secondary index, and checks that each finds its payment |
| `spending` | 15% | Sums a payer's last day by an index that lacks the distribution column, so on every group |

One merchant in five is among 1,000 hot ones. pgbench has no clock, so the hot set drifts with each client's count of transactions: by one wallet for
every four. The hot set is thus common to the clients only as far as they keep pace. A report sums the numeric balances throughout, and afterwards
each wallet and each payment must agree with its postings. No run had a failed transaction or a wrong answer.

## What the plans showed

| Finding | Outcome |
|---|---|
| `UPDATE ... WHERE handle = $1` took three round trips: the entry, the row, the write | Two since b567afc: the row's request also writes. The same for `DELETE`, but not yet for `SELECT ... FOR UPDATE` |
| The five-way split is one batched request per group for the wallets, and one for the postings | Nothing to fix |
| Keys computed from parameters (`md5($1)::uuid`, a concatenation) are routed to one group | Nothing to fix |
| Parsing a uuid mispredicted a branch for each digit | A table; see [bulk loading](bulk-loading.md) |

## Figures

`benchmarks/compare_with_postgres.py --workload payments --accounts 1000000 --duration 10 --warmup 4 --shared-buffers 4GB` on a quiet machine with
32 cores, alternating. Snapshard had 1,024 clients and PostgreSQL 128; neither count was tuned.

| | tps | Server CPU, µs per transaction | p99, ms |
|---|---|---|---|
| aa00959 | 38,180; 39,822; 40,137 | 390, 374, 374 | 118, 117, 118 |
| 474c735 | 36,395; 44,629; 44,056 | 390, 335, 336 | 112, 106, 100 |
| PostgreSQL | 31,488; 36,265; 36,507 | 565, 518, 515 | 16, 16, 16 |

The host took CPU from the machine during the first run of the last two rows. 474c735 also has the other changes of that hour, so the saved round trip
was not timed by itself. On 11 reserved cores of a shared machine, with 256 and 64 clients, similar versions gave 15,218 and 14,594 tps before,
16,506 and 15,763 after, and PostgreSQL 14,267 and 11,493.

**That is 1.2 times PostgreSQL, not twice.** The cost is in the number of requests. By the plans, a transaction here sends about five on average,
before its commit: a handle costs two, and `spending` costs one per group. In a profile on the 11 cores, no executor function had more than about 1% of
a primary's loop, while system calls had 25% and finding keys in the cache and the overlay about 20%; the coordinators spent 46% in system calls. The
run on 32 cores used about 15 of them and was not profiled.

Fewer requests need another design, of which none was built: a cache of global index entries on the coordinator, checked by the row's group, or global
indexes that are not unique.
