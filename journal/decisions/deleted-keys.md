# Scans over deleted keys

## Problem

The head of a job queue lies behind every finished job. The page server sent each deletion to the client, 16 in a round trip.

## Options

| Option | Verdict |
|---|---|
| Larger pages | Kept for deletions that must be sent, but still linear. |
| Omit the deletions that the client's column files reflect, and all of them for a resident table | Kept. The server still reads each one. |
| Drop deletions in merges | Not enough: the memory table and the last two minutes hold thousands. Done only by the periodic purge. |
| A flag on pages that hold only deletions | The rows that they hide are in other layers, and would have to be skipped too. |
| **Scans record ranges of deleted keys, and replay splits them** | Chosen. Tables that nobody scans pay nothing. |

A range holds only from its last deletion on. If it were extended in place, a slightly older snapshot would read the whole queue
again, so earlier generations are kept at doubling distances.

## Result

One client alternated between a queue of 200 waiting jobs with a history and one without. The history was made in batches of
1,000, each with one dequeue. Medians, development build, load average about 100:

| Build | Finished jobs | With the history, ms | Without, ms |
|---|---|---|---|
| Before | 40,000 | 766 | 9.6 |
| After | 1,000,000 | 5.37 | 5.39 |
| After, starting from an eviction | 1,000,000 | 5.26 | 5.39 |

A queue that is too large to be resident still pays for the deletions of the last fold interval.

## A cold customer's newest orders

With 200 ms injected into each object-store request, the ten newest orders joined to their lines took 5.2 to 11.5 such rounds, because
a Sort hid the nested loop's next keys. Reading ahead in the sort's result made it 2.2 to 3.5. The first query of a run also
fetches the files' indexes, and went from 14.5 to 7.7.
