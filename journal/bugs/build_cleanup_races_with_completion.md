# The cleanup of an index build races with its completion

Found by a model that reviewed online index builds, by reading.

- **Symptom.** A failing builder checks that its job is open, another node completes the job, and the first then marks the valid index as unmaintained. In the other order, a resumed build marks an unmaintained index as ready.
- **Cause.** The log accepted an `Abort` of a job that had ended, so the check was outside the commit.
- **Fix.** The leader rejects it. Both commits have that change, so only the first is accepted.
- **Test.** `a_job_appears_whole_at_its_attachment_or_leaves_no_file` in `crates/transcoder/tests/tiering/bulk_jobs.rs`, and `test_superseded_build_does_not_invalidate_the_index`, which now depends on the rejection alone.
