# One node's zone file changes the time zones of the cluster

Found by a model's review. A standby had `Europe/Berlin` mounted on `/etc/localtime`, which links to the file of `Etc/UTC`. All nodes then gave `Etc/UTC` the offset +02.

Cause: within one `tzdata` release, the rules with the higher checksum were adopted, and nothing checked the files.

Fix:
- `Etc/UTC` is built in, and a link takes the rules of its target.
- A file whose first offset differs from `tzdata.zi` is omitted, and its node's rules rank below all others. This also covers a host with a later release.
- Within one release, rules that a recovered manager has confirmed prevail. The managers record that version, so it also prevails after a stop of all nodes, if a manager's host still has those files.

Rejected: refusing a peer whose checksum differs, because distributions build one release differently; and preferring the rules that were read first, which depends on clocks.

Test: `tests/cluster/test_time_zone_files.py`.
