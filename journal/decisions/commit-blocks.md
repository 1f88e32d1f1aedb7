# Commit blocks

**Problem.** Eight compute machines reached 127,000 transactions a second and sixteen 133,000 to 140,000, with a third of every machine idle. The leader's
driver, one task, validated, rebased, encoded, applied and answered each commit. Each follower's driver decompressed every row to learn a commit's slot and keys.

**Limit.** The ordered work is about eight look-ups for each commit: its slot, three cached reads, an increment's chain and row, a changed key, and the slot again when it
commits. With all of them in the core's cache that takes 0.2 to 0.4 µs, and with a miss to memory for each about 1 µs (computed). So cache misses decide whether one task reaches a million.

## Design

| Work | Before | Now |
|---|---|---|
| Hashing keys, measuring the record, freeing its validation set | Leader's driver | The connection's task, which builds a block of flat summaries |
| Verdict, LSN, the new row of an increment | Leader's driver, on the record | The same, on the summary |
| Inserting that row, encoding, freeing the rows | Leader's driver | Encoding threads |
| Compression | One thread for a proposal | One thread for each entry of at most 384 records |
| Applying a committed entry | All its records | Its control section |
| Decoding for filtered readers | Follower's driver | The first filter task that needs the entry |
| Decoding in a reader | One thread | Up to four |

Two parts differ from the prototype.

- **No new message.** The prototype's gateways sent blocks with summaries and got one frame of receipts. But a gateway already writes a flush's submissions together, so the leader's
  connection can form the same block, in parallel with the others. Receipts stay one frame each, queued under one lock for each block. That leaves resending, timeouts and old gateways
  untouched, needs no version gate, sends no hashes, and lets the summary change without a format. It costs the leader's connections the decoding, and about 11 bytes for each receipt (computed).
- **Parts are Raft entries.** A proposal is several entries in one message and one sync. So there is no container format and no step that joins parts, and readers get ordinary batches.
  Proposals are divided evenly when they are sealed. Sealing at every 256th commit would leave small remainders, which compress badly.

## Measurements

`waterline-log-bench` with its defaults, at optimization level 3 without link-time optimization, on 6 cores of a machine with a load average of 110 to 390. Rates there say nothing, and CPU times
are inflated by other processes' use of the caches. The drivers' CPU time was read around each poll, by a patch that is not committed. Ranges are of 3-second windows, in µs for each commit.

| Runs, alternating | Leader's driver | Follower's driver |
|---|---|---|
| b3081022's log, three runs | 3.5 to 5.4 | 2.2 to 5.1 |
| All changes, the same three rounds | 1.6 to 3.6, median 2.1 | 0.5 to 1.2, median 0.7 |
| Blocks and control sections alone, two runs at a lower load | 2.3 to 3.1 | 0.35 to 0.56 |
| With prefetching, four times the chains and an index of increments by LSN; four runs beside those | 1.7 to 2.7, median 2.1 | 0.37 to 0.68 |

The follower's gain is the control section's. Prefetching and the chains took `get_changed_columns` from 3.1% of the leader's samples to 0.7%, plus 0.9% for the prefetch.
The target of 1.3 µs on the leader was not confirmed.

**Bytes.** A follower received 64 to 69 bytes for each commit before, and 89 to 91 after. About 10 are the control section (computed). Smaller entries add 3 to 10: the same records take 56, 60 and 66 bytes
in entries of 512, 256 and 128. The rest was not attributed. Readers do not receive the control section.

**Latency.** With one client the medians were 3.3, 4.5 and 5.6 ms before, and 2.5, 7.7 and 5.1 after, which is noise. A lone commit changes threads as often as before.

### On an idle machine

Release builds of 5c8c3fb7 and 3cd3a5e3 alternated three times on one idle 32-core AMD EPYC virtual machine, which also ran the clients and the readers. Rates are in thousands a second, and count the time until the last reader had caught up.

| `bench-log` with | Before | After |
|---|---|---|
| Its defaults: 4 page servers, whose feeds are not filtered; 15 s | 258 / 280 / 267 | **561 / 592 / 564** |
| `--page-servers 6`, whose feeds are filtered; 10 s | 256 / 264 / 259 | 490 / **219** / 283 |
| The same with `--gateways 16 --set log_threads=6`; 8 s | 236 / 251 / 245 | 280 / 409 / 408 |
| `--page-servers 6 --rate 400000`; 8 s | 125 / 163 / 170 | 393 / 387 / 303 |
| `--page-servers 6 --rate 40000`: p50 and p99, ms | 3.7; 6.2 to 6.5 | 3.7 to 3.8; 6.2 to 6.3 |
| One client: p50, ms | 0.80 to 0.92 | 0.82 to 0.89 |
| µs a commit with the defaults: leader; follower | 10.4 to 11.3; 3.1 to 3.3 | 11.2 to 11.7, of which 6.6 to 7.0 for encoding; 0.6 to 0.8 |

**With filtered feeds the rate is not stable.** Filtering costs the followers 12 to 14 µs a commit together, and above about 400,000 a second their readers fell up to 2.9 s behind. The benchmark's gateways take a customer's version from
those readers, so up to a million increments in a run then named a version that the leader no longer had, and failed. In the worst run one follower did no filtering at all. The old leader was too slow to show this.
A real page server's lag also delays its locks, which the benchmark lacks.

## What failed

- **Wrong guess: flat summaries would be enough.** Afterwards the driver's profile was mostly misses in its own tables, not in the records. Loading a block's chains and slots before its first verdict lets those overlap.
- **A faster column encoder.** Reused buffers, a filter before the search for repeated values and inlining saved 15% of 4 to 6 µs, with identical output. That was not worth 80 more lines in a parallel step.
  Verifying the columns before Zstandard instead of after it was within the noise, and would check less.
- **A planted fault that waits for a stale read.** Control sections without changed keys failed 1 seed of 24. The model now compares a leader's changed keys with the records directly.

## What binds next

From six page servers on, the followers' filtering binds first: each entry is decoded, and encoded and compressed again for each reader. Entries that the leader divides by shard would need none of that. Then:

1. The leader's total CPU time, 10 to 16 µs for each commit here. Compressing by column is 4 to 6 of it, against 0.9 to 1.3 for plain Zstandard at twice the bytes. The connections and the driver share
   `log_threads`, which is at most 3 by default.
2. Increments are about half of the sequencer's samples: `find_last_change` walks a chain, and the row is two more dependent misses. A table of the newest row by full key needs one, which can be prefetched.
3. Each unfiltered reader spends 1.6 to 2.5 µs on decoding.
