# feed_names_objects_from_current_catalog

- **Found by:** A model that tested the connectors.
- **Symptom:** After later DDL, the `regclass` `orders` arrived as `old` or as an OID, and the composite `(02134,Boston)` as `(2134,Boston)`.
- **Cause:** The sender called input and output functions under the current catalog.
- **Fix:** The writer appends the output of each value that names objects to the row in the change list, where earlier senders ignore it. The sender uses that text if the current output differs: unqualified for `public` if that schema is first in its `search_path`, and otherwise qualified. A user-defined value that no longer parses to its own text is sent as stored. The rows of `waterline load` have no entries in the change list, so the sender derives the same texts from the stored catalog at the load's commit, whose history it has leased for the rows. In a recorded composite, it formats the fields that are no names under the reader's settings, unless the type has since been altered or dropped.
- **Cost:** A published table with such a column logs its rows twice, and has no increments.
- **Tests:** `tests/feed/regressions/test_feed_names_objects_from_current_catalog.py`.
