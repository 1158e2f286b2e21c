# Continuous integration within 15 minutes

**Problem.** `.ci/run` must pass in a fresh clone, with a cold compiler cache, in under 15 minutes on
32 cores. Its parts had only been run separately. All figures are from a shared machine with a load
average between 57 and 133, so they are upper bounds.

## The linters run alongside the tests

clang-tidy takes 5,500 s of CPU for 374 files, which is at least 3 minutes on 32 cores. pytest takes
3 to 4 minutes, of which most is waiting: its longest file, the fault runs, takes about 3 minutes.

| Option | Result |
|---|---|
| Lint, then build and test | Not run as a whole. The parts took about 8.5 + 4.5 + 0.6 + 3.1 minutes under this load |
| Lint at `nice 19` during the build and the tests | 8 min 29 s: build 4.5 minutes, ctest 35 s, pytest 187 s, and lint ended 13 s later. Chosen |
| Disable `performance-unnecessary-value-param` | Rejected, as it removes a check. Eleven planner files take 55 to 101 s each, and in the one that was profiled this check took 62% |

## The long tests run in parallel

With `--dist loadfile`, pytest takes as long as its longest module. The guess was that this is still the fault runs. It was
`test_differential.py`, with 300 s. Each row is one run on 8 workers, at a load average between 56 and 117:

| Option | Wall time | Sum of the tests |
|---|---|---|
| A module for each fault run, and the long directories first | 308 s | 1,336 s |
| `--dist loadgroup`: a group for each fault run and each cluster of the differential test, started first. Chosen | 161 s | 1,112 s |

GoogleTest shards by test, but one test took 51 of the 82 s of `simulation_test`, and 26 of the 32 s of `sql_simulation_test`. Their seeds are
divided among 8 ctest entries each, which took 7 to 13 s. The shards of `simulation_test` execute 65,052,650 events, as the undivided test does.
`storage_test` is not divided: it took 39 s beside pytest, less than the 66 s of the rest of `simulation_test`.

## What the whole run found

- `libbenchmark-dev` was in no package list. A machine that has it cannot show this, so the headers
  in `ninja -t deps` and the linked archives were mapped to packages with `dpkg -S`, and compared with
  the dependency closure of `scripts/packages/build.txt`.
- The test of load B expects at most 50 transactions in flight for 40 connections, and saw 69 once
  coordinators [reserved IDs](begin-path.md) at high rates. The first guess, that only the consecutive
  reports raise the rate, was incomplete: without them it saw 52. All connections also begin at once
  at the start. With a second of warm-up as well it saw 41 to 43, and the bound is unchanged.

## Two cores

Under `taskset` with two cores, which other load shared, `tests/cluster` and `tests/clients` (without
the package test) passed in 295 s and `tests/faults` in 178 s. The 15 minutes do not hold there: a cold
run takes more than two hours of CPU time.
