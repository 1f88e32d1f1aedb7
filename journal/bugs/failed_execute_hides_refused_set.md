# failed_execute_hides_refused_set

- **Found by:** A model that tested the fixes of refused statements.
- **Symptom:** An outage fails the Execute of a portal that an earlier batch of the block bound to SET ROLE. After COMMIT, the next query of a pooled session runs under the previous role.
- **Cause:** The backend omitted the failed portal, and left a buffered batch to the gateway, which saw only the portal's name.
- **Fix:** In a buffered batch, the failure also records failed portals. One counts if a refused Execute names it and no refused Bind has created it.
- **Elsewhere:** Four other causes had the same symptom.
  - A portal's name of over 63 bytes was compared without PostgreSQL's truncation.
  - A failed ROLLBACK TO discarded the recorded portals. They now stay until a statement runs outside the failed block.
  - A lost commit would have run the query of a WITH HOLD cursor. It now counts as a FETCH.
  - After a failure in a savepoint, a skipped COMMIT did not record the block's assignments. The list now holds them until ROLLBACK TO or the block's end, and adds them at any request to commit.
- **Regression:** The first three of those, of the fix of [`unfetched_cursor_ends_session`](unfetched_cursor_ends_session.md). No release had that fix.
- **Cost:** One more pass over the portals at each such failure. It was not measured.
- **Test:** `tests/sessions/regressions/test_failed_execute_hides_refused_set.py`.
