# Opaque keys, and transaction slots

## Keys

**Problem.** Page servers, the transcoder and point reads all compare keys, and PostgreSQL's order depends on types,
collations and index expressions that only PostgreSQL can evaluate. Other systems doubled rows because two tiers
encoded one identity differently.

**Options.** Recompute keys from the Parquet columns, which needs every type's order in the storage layer; or let the
writer encode the key once and store it in a hidden column.

**Choice.** The hidden column. Components are self-delimiting, so the shard (a hash of the first component) and the
primary key at the end of an index entry are found without a schema. Integers have one variable-length encoding for all
widths, so a `bigint` key can be probed with an `integer`. The price is the column's size, which is small for
increasing keys under prefix encoding and about 16 bytes a row for random UUIDs.

## Slots

**Problem.** A resent commit must get its first outcome, and a lock owner must reject a late request of a finished
transaction. With one counter per session, outcomes can be forgotten only below the oldest open transaction, so one idle
transaction makes that state grow by 200,000 entries a second.

**Choice.** A transaction id is (session, slot, sequence), and a slot runs one transaction at a time. The log and the
lock owners keep one entry per slot, so the state is bounded by the number of concurrent transactions.

**Cost.** A fence discards the session's outcomes, so a commit that is resent after a fence is reported as unknown.
