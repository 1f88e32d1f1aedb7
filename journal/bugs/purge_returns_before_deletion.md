# `waterline purge` could return before a replaced layer file was deleted

- **Found by** a model that tested the fixes of purges, which saw a delay of about a second. It was reproduced only in the store.
- **Cause:** the command waited until no layer of the view was due. A reader, an eviction or another thread's deletion could still hold a replaced file.
- **Fix:** it also waits until every file that existed at that moment is deleted or part of the view.
- **Cost:** it can wait for a running load of a resident table. Not measured.
- **Test:** `purged_file_counts_as_unlinked_until_it_is_deleted`.
