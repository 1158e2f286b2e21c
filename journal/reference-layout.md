# The ports on the reference layout

## Question

One machine has no network, and ordered locks, restricted snapshots and the removal of `RequestPacer` all change round trips or packets. Do they keep
their gain, and cost the plain load nothing, when a round trip takes milliseconds? How far are the targets for 64 groups?

The targets are defined on the [reference layout](../docs/performance-cluster.md#machines), so no smaller cluster answers that.
