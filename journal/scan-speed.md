# The cost of a scanned row

## Problem

The balance report took 130 to 150 ms on an idle cluster and 250 ms under load: 130 ns for each of a group's million rows. A cached account
is 37 bytes, which one core copies from memory in about 4 ns. No function dominated the profile. Each row was copied out of its page, copied
again into a run, passed through two indirect calls, and decoded and aggregated by a call per row and function. Slices of 16,384 rows
overflowed the core's cache, and each one returned to the event loop and read the history.

## Changes

The report's median in ms, for 4 million accounts on 4 idle groups and 11 reserved cores of a shared machine:

| Version | Total | Grouped by region |
|---|---|---|
| Before | 131, 132, 132 | 151, 164, 143 |
| Rows read in place, and batches (one run, at a time when the line above took 154 and 183) | 42 | 75 |
| Also integers decoded from one word (both in b98b030) | 27, 28, 27 | 51, 55, 53 |
| Also the hash aggregate call by call (2d60973) | 27, 27, 27 | 47, 49, 48 |

The lines with three figures alternated. Under load the report takes 45 to 55 ms; it took 248 in the one run before.

- **In place.** The store hands out whole pages in one buffer, and the executor's rows point into it. A slice has about 1,000 rows. An overlay
  version replaces a row's pointers, and only an insertion or a deletion copies the list.
- **Fewer returns to the loop.** The loop copies up to 2,048 overlay versions, and the worker reads all the slices that they cover. The
  order "overlay first, store later" is all that correctness needs, however much later. The worker still returns every 128 K keys.
- **No history above the horizon.** A worker had to read the history always, because the horizon could pass its snapshot at any moment. Now
  it checks an atomic copy of the horizon after it has read the rows.
- **Batches.** One call decodes a batch, and one call adds it to an accumulator. Small integer group keys index an array.
- **Integers.** The guess was that decoding stalled on store forwarding. The annotated profile showed only too many instructions: a bounds
  check per byte, a jump table per value, and spilled registers. An integer that ends within the next 8 bytes now takes one load and no loop.

The first four were not measured separately.

## What bounds it

27 ns a row is 1.4 GB/s for each core, a seventh of its memory bandwidth. Copying from memory is now a tenth of the profile, and the rest is
instructions: decoding takes a third, and walking the records with their visibility an eighth. The variable-length row format costs that.
Going further needs fixed offsets or columns in the cache, which would make every write dearer.

A faster scan does not lower the server CPU of a benchmark that repeats the report without a pause. It runs five times as many reports in
about the same 2 cores.
