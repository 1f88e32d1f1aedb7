# A superseded index build marks a valid index as unmaintained

Found by a model that reviewed online index builds.

- **Symptom.** A compute node pauses during CREATE INDEX CONCURRENTLY, another completes the job with REINDEX, and the first continues. The valid index becomes unmaintained: serializable readers fail after any DDL, and `waterline purge` would drop its storage.
- **Cause.** The cleanup after an error did not check that its job was still open.
- **Fix.** It checks that. A resumption whose job has ended fails, instead of beginning a new job on an index with entries.
- **Test.** `test_superseded_build_does_not_invalidate_the_index` in `tests/indexes/test_online_builds.py`
