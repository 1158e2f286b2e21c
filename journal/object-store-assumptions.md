# What the archive assumed of its store, and incremental base backups

A model-run review compared the archive's code with the documentation of S3 and NFS.

| Assumption | Decision | Rejected |
|---|---|---|
| The store honors `If-None-Match`; only a restore tested it | The manager primary tests it at its start, and `archive check` does too | Refusing to archive: the objects can be copied to another store and restored from there |
| A list without a token is complete | A truncated one continues after its last key, and fails if that makes no progress | |
| Five seconds outlast a transient error | Each chunk and the manifest are retried for about an hour, while the member remains the writer. A transient error no longer suggests a full archive, and status 507 does at once | Longer retries in the client: they would block the log's uploads and each stop |
| `DELETE` frees an object | An expiry also removes the old versions of the expired keys and of the heads, 1,000 in a request. On a busy MinIO that took under 9 s for 2,600 versions and markers. One request for each took over 20 s, and delayed the next base backup | Only a lifecycle rule: a default bucket with versioning would still grow. Removing all old versions: they are the protection against a wrong deletion |
| Other hosts' files show at once | Each access first opens its directories. Linux revalidates a directory at `open()`, unless the mount has `nocto` (`nfs_lookup_verify_inode()`), which also drops its negative entries | Requiring `lookupcache=positive`: a mount that followed the earlier manual would be refused |

No NFS server was available, so the last row is tested only against a model of that cache.
Under Object Lock, the removal stops at the first page with a refused version. The newest versions of a head are always locked, so only a lifecycle rule removes its older ones.

## Incremental base backups

A base backup was a daily full copy in serial uploads: 260,000 requests for 2 TB. Table files are immutable, so most of them are the same on the next day.

| Question | Decision | Rejected |
|---|---|---|
| What identifies a file | Its name, size and a hash of its contents | The name and size alone: members number their files independently. Chunks keyed by their hash: their removal needs reference counts that two writers share |
| Which parts share | Only a periodic one, with its direct predecessor | Any earlier part: a concurrent expiry could remove its chunks |
| Damage | A file is uploaded again after seven base backups, or if a chunk is not listed. `archive backup` shares nothing | Reading each shared chunk back, which costs the bandwidth that sharing saves |

One group with 75 MB, against a mock store that takes 200 ms for each chunk, on an overloaded machine. The second base backup follows 2% more rows. Three alternating runs, from the first chunk to the manifest:

| | 0.5.0 | Now | Cause |
|---|---|---|---|
| First base backup, 26 chunks | 8.1, 6.7 and 13.7 s | 2.0, 1.9 and 2.1 s | Four uploads at a time |
| Second one | 77 MB in 28 chunks: 7.0, 10.1 and 7.2 s | 1.6 MB in 4 chunks: 0.5, 0.5 and 0.4 s | Shared files |

That table is append-only and was not compacted in between, which is the best case. The times exclude the hashing before the first chunk.

## Resuming after a restart

| Option | Verdict |
|---|---|
| Keep the checkpoint across the restart | It pins its files for as long as the member is no writer, and the log can pass it |
| A new attempt shares the chunks of the old one | Each removal of an attempt would have to know who shares them |
| **The member continues its own attempt, with a new checkpoint** | Chosen. The lease already decides between removal and publication, and the hashes find the unchanged files |

A standby does not resume, because only an uploader has checked that it continues the archive's history. The simulation tests this; its time was not measured.

## What stands in the way

- Each base backup still reads the store twice, to hash and to verify it. It could skip the shared files by the fingerprints and the single-file verification that seeding uses.
- An attempt does not survive a change of the writer, because another member shares no file.
- A restore downloads each member's chunks one at a time.
