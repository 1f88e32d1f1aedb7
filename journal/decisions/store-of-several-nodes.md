# The built-in store on several nodes

**Problem.** The main job on separate machines writes about 90 GB at over 100 MB/s and sends tens of thousands of GETs a second. One machine's
disk holds 24 GB, and one TCP stream between machines carried 60 MB/s. The manifest needs atomic conditional puts.

## Placement

| Option | Verdict |
|---|---|
| Another S3 server in distributed mode | Erasure coding multiplies the writes, and the tests' faults and latency would be lost. Not tried. |
| One node for each table's prefix | Orders and their lines would fill two disks. |
| Stripes of each object on all nodes | A put would need a commit protocol. |
| Consistent hashing, with migration | Nothing needs to resize this store, and a moving key has two owners. |
| **The key's hash modulo the node count** | Chosen. The owner's existing lock keeps conditional puts atomic. |

**Cost:** an object is on one node, so the reads of one popular file are not spread, and any dead node stops listings and with them tiering.

## Reaching the owner

S3 clients do not follow a redirect for one key with its signature intact, so a node forwards the request. It keeps the `Host` header, which
the signature covers, and so the owner authenticates it like any other and the forwarding node needs no knowledge of credentials. Waterline's roles
use the same fact: their connector changes the URI's authority after signing, and sets that header. (The first version assumed that the
`object_store` crate leaves the header in the request. It removes it, so every direct request was refused.) A role with an outdated node list only costs a hop.

| CPU for a GET of 8 KiB, µs | Owner | Forwarding node |
|---|---|---|
| Direct | 46, 37, 48 | |
| Forwarded | 44, 45, 54 | 50, 55, 66 |

These are three alternating runs of 12,800 GETs on 64 connections, with an optimized development build, without TLS, on an overloaded machine.
Nothing was measured on separate machines.

## Listings are no snapshot

S3 promises none, but the store of one node lists under a lock, and the manifest's checkpoints and the log's registry are replaced by a put and then
a delete. Two nodes that answer at different times can miss both objects. A change counter for each node would differ between any two rounds under
load, so the merged page is fetched until two rounds agree. **Cost:** two round trips between the nodes for each page.

## A disk that was emptied

An empty node would answer 404, which readers take for a collected manifest and a conditional put for a free name. It cannot tell a new store from
a lost disk, so the other nodes must. The first draft served once it had recorded all disk ids. But if the others had not recorded its id yet and
it was then emptied, all would form the store again. So there are two rounds: record the ids, then see that every node has.
A seeded test runs those steps in random order with emptied disks.

**Not detected:** an outdated copy of the node's own disk, and the loss of all disks, which is a new store. The log's record of the manifest catches the latter.
