# Fencing and garbage collection without clocks

**Problem.** Deleting old objects creates two hazards that other systems have met: a paused writer can recreate a
collected manifest number and believe that it won, and a file that is uploaded but not yet published looks like garbage.

**The paused writer.** A stored boundary object was the first design. It needs its own conditional put and a read after
every commit. But the collector never deletes the newest delta, so a listing of higher numbers already tells a writer
whether it is at the head, at the same cost of one request. Each delta also names its parent's random id, so a reader
that meets a recreated number cannot splice it into the true chain, and the collector trusts a manifest only once its
successor links to it.

**Garbage.** The first version tracked the files that each delta removed, and had a second sweep for orphans that read all
retained deltas. Both became one rule once each manifest carried `min_new_file_id`, below which no later delta may add a
file: whatever the oldest retained manifest does not name, and is below that id, is garbage for ever. A collector can be
paused between deciding and deleting for any time. A wrong clock gets a worker's files refused, not lost. The price is a
listing of all files per collection: 100 requests for 100,000 files, every 15 minutes.

**An idle database.** The floor is an LSN, and compactions do not advance the watermark, so the files that the last
compactions replaced were never collected. The announcement of a compaction now causes one empty fold. A fold's own
announcement does not, so the cluster does become quiet.

**Pins.** At first a pin was a lease like any other and held the floor. A month-old backup would then have kept every
version of every file since. Now the floor passes pins, and each keeps one checkpoint and its files.

**Restore in place** is an empty fold to the watermark + 2³². Restarting the log at the watermark would have reused LSNs
that clients had seen, and given the new cluster lower epochs than a surviving process of the old one. Rewinding in place
was rejected: it would add old files again, which breaks the rule above, so an earlier position is restored by copying.
