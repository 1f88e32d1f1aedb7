# GIN and hash indexes

Saleor, Medusa, Wagtail, DBOS and EverShop stopped at their first `CREATE INDEX ... USING gin`.

## Entries

The first component of a key selects its shard. Only the last layout was built; the others were rejected on paper.

| Key | Problem |
|---|---|
| One row per token, with a posting list | Every writer of a common token locks one row |
| Token, row key | A common token is one shard |
| Hash bucket of the row key, token, row key | All GIN indexes share a few shards, and each token needs a scan per bucket |
| One byte string of token and row key | Each token's scan asks all page servers. In return, postings are in row key order, and a prefix is one range |

A search is a branch of the existing bitmap union, not an index scan. That node rechecks the index's predicate too, so a search
that needs no token can simply scan the table. So null values and "all rows" need no entries, and there is no backward scan.
The consistent function's recheck flag is ignored: the row is fetched anyway, and unread terms leave it unknown.

A hash index is the same structure with the hash code as the token, which covers types that have no btree key encoding.

## Intersection

A leapfrog join would cost a round trip per seek. Probing a common token by key costs about as much as fetching the row and
rechecking it. So the search reads 64 entries of every term in one request, and takes the terms that reach farthest as the
required ones, anew in each window. No statistics are needed, and a token that is common in only one half of the table is
skipped there. At first a required term was refilled only when it was drained, which gave an OR of n terms n times the requests.

A partial match is in token order and must be sorted. It makes further passes instead of spilling, which is quadratic above
about 400,000 rows at the smallest `work_mem`. A `tuplesort` would be linear, but must be ended before its resource owner, and a
scan's state outlives that after an error.

## Measurements

1 million rows, a development build, three page servers, on 32 cores at a load average of about 150. Median and worst of 15
queries in ms, before the change to refills. The `jsonb_path_ops` index has 4 tokens a row, and the trigram index those of 8 hex digits.

| Search | Rows | Entries read | Warm | After eviction |
|---|---|---|---|---|
| One unique token | 1 | 1 | 4.2, 19.5 | 7.7, 21.5 |
| It and a token of every row | 1 | 65 | 4.6, 17.5 | 10.0, 24.5 |
| Two tokens of 1,000 rows each | 1 | 2,003 | 10.9, 21.9 | 12.5, 21.2 |
| A token of 1,000 rows and one of every row | 1,000 | 3,128 | 39, 66 | 56, 371 |
| `LIKE` with 5 trigrams of about 1,500 rows each | 1 | 3,621 | 16, 44 | 42, 77 |
| Similarity | 1 | 20,660 | 99, 218 | 86, 163 |
| No index (3 queries) | 1 | | 1,330, 1,798 | 828, 925 |

Building the 4 million entries took 7 s and a backend of at most 85 MB. They take 12.8 MB in column files.

Unmodified Saleor 3.24.0-a.0 applied its 1,475 migrations, and `waterline.verify_index` accepted its 93 GIN indexes.
