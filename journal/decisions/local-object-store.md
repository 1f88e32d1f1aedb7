# Our own storage under `s3s`

**Problem.** The manifest's safety rests on conditional puts, and tests must lose and delay replies. Measured beforehand
with 32 writers racing on each key:

| Server | Rounds with several winners | 64 KiB ranges/s on four cores | Other |
|---|---|---|---|
| MinIO 2025-01-20 | 0 of 1,600 | 1,700-2,000 | accepts `If-Match` on a missing key; no fault injection |
| SeaweedFS 4.18 | 0 of 165 | 3,800-5,600 | tens of seconds per contended round |
| s3s-fs 0.14.1 | 600 of 600 | 1,400 | no fsync; reads in 4 KiB chunks |

**Decision.** Keep `s3s` for the protocol and SigV4, and write the storage. MinIO stays as an independent check.

- Objects are plain files under their own key, so that tests and operators can read, damage and count them. The price is
  that `a` and `a/b` cannot both exist. Escaped or numbered file names would lift that, but nothing here needs it.
- The ETag must commit with the data. A sidecar file needs a second atomic step, and a header or trailer stops the file
  from being Parquet. Size and modification time need neither. The kernel's file clock is coarse, so the server sets the
  time itself, above that of the version it replaces.
- Readers consult an in-memory index that is updated after the directory sync. Reading the file system directly would
  show an object between its rename and that sync, and a power loss could then remove a manifest that someone had read.
- Completing a multipart upload copies the parts, so the disk sees those bytes twice. `/_statistics` counts them once, as
  S3 would.
