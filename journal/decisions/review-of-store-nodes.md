# Review of the store's nodes, throttling and compaction rules

A model that did not write [the store of several nodes](store-of-several-nodes.md) or [its client](s3-throttling-and-hedging.md) read them, and tried them on three store nodes of an unoptimized build.

| Tried | Result |
|---|---|
| Nine concurrent conditional puts through all nodes, for each of 40 keys | One succeeded each time, and its body was stored |
| Forwarded multipart uploads, empty objects and `HEAD` | Held |
| 24 clients of cold rows, with one node killed or paused, all paused, or only `SlowDown` | No wrong row. Each failure was 58030, within 8.6 s. With 16 backends, hot inserts waited up to 7.3 s, and with a killed node and 60 ms of latency one of 262 took over 1.4 s |
| 48 cold reads at 4 GETs a second | All succeeded, the last after 37 s |
| A paused node | A listing failed after 10 s. A forwarded GET had no reply after 60 s, which the manual now says |
| The bucket's directory removed under a running node | [404, and a short listing after a restart](../bugs/running_store_node_hides_lost_objects.md) |
| 280 rounds of inserts, updates and deletes of random UUIDs, with a store node restarted every 40 | Three engines matched a model, `verify` passed, and compaction stopped after 132 jobs |
| Tables of 3,000, 60,000 and 100,000 UUIDs, written by this build at cluster version 5, then a rollback | b3081022 detected all 1,501 duplicate keys of each, deleted rows, and passed `verify` |
| A restore from three store nodes to two, and then one in place | Every engine had the same rows after the first, and PostgreSQL after the second |

**Still undetected,** and in the manual:

- Files removed from inside `objects/BUCKET`, once the node restarts. That needs a durable count of the objects.
- By reading: the directory of another store's node of the same name serves if it starts while no other node answers. A healthy node that then starts exits, and blames its own disk.

By reading, a listing whose six rounds all differ returns the last one, which is no snapshot. Neither is S3's.
