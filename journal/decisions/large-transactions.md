# Large transactions stream their intents at commit

**Problem.** A 10-million-row transaction must commit in bounded memory on every node, and one that is open across
folds must neither leak rows into column files nor fill the log.

**Options.** These were compared on paper; only the second was built.

1. Stream intents while the transaction runs. The commit is then short, but a rollback to a savepoint needs an undo record,
   one key can appear in many intents, every reader must sort them, and a transaction that stays open pins the log, so its
   intents need a third home in staged objects.
2. Spill the write set on the compute node, and stream it at commit: final, one write per key, in (table, key) order.

**Choice.** The second. The compute node needs the spilled write set anyway, to read its own writes. Receivers append
sorted intents to a file and link it at the commit's LSN. The restart position is held only while a commit is in
progress, so staged objects do not exist.

**Cost.** The commit takes time in proportion to the write set, and a transaction must fit in the log's disk budget.
