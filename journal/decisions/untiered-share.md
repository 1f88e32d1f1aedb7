# A share of the page server's disk for untiered data

**Problem.** Eviction began at 64% to 70% of the layers' budget whatever the store's state, while untiered data could take 80%. So an outage or a backlog
displaced the whole cache before the first write was refused. With 64 MiB budgets, reads of a customer's orders failed with 58030 first, and soon all did.

Copying the rows in use to newer layers does not help a range read. Any eviction raises the horizon of every table that is not resident, and
the range then needs column files that no cache has. So the rule must be to evict nothing.

| Option | Verdict (by reasoning; only the last was built) |
|---|---|
| Stop evicting once an outage is detected | Detection takes 6 to 30 s, in which a burst evicts. A stopped transcoder needs a second rule. |
| Fixed shares, and eviction by the tiered bytes alone | For 34% of untiered data the cache would always be a sixth smaller. |
| Untiered data takes whatever the tiered data leaves, up to 80% | On a new cluster a fold then frees nothing until the cache is full, so writes would stall while folds advance. |
| **Untiered data displaces tiered layers only right after a fold, and down to 45%** | Chosen. A loaded manifest proves that the store works, so nothing needs detecting. The cache keeps its size while tiering keeps up. |

The heartbeat's format is unchanged: a page server reports the size of that share as its budget, so a leader of an earlier release enforces it too.
A layer that spans the watermark counts by its share of LSNs. Counted whole, the usage would move in steps of a sixteenth of the disk, and the paced rate with it.

**Cost.** With a full cache, writes outlast an outage for 22% to 28% of the layers' budget instead of 80%. At the default 16 GiB that is 3.1 to 3.9 GiB for each server instead of 11.2.
A committed transaction that is larger than the share delays other writes until it is folded.

**Not covered.** A large transaction that the log admits before it knows of the outage still evicts for its intents, from 92%. The alternative is to skip its rows.
