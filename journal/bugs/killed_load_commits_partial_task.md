# A killed load committed a part of a task

- **Symptom.** A resumed `waterline load` reported success with 23,785 of 24,000 rows, in one repeat of the test that kills the command.
- **Cause.** The task had 33 of its 248 rows, which is the 64 KiB of a pipe. The command fed psql through a pipe. psql outlived the kill, took the
  end of the pipe for the end of the COPY, and committed, so the resumed load skipped the task. Its last row could be truncated too.
- **Why it was rare.** The kill had to fall between the start of psql and the last write. A review and several runs of the test had missed it.
- **Fix.** The input is a complete, unnamed temporary file before psql starts. A signal at the parent's death would race with the end of the pipe.
- **Cost.** Each running task has a file in `TMPDIR`. The time was not measured.
- **Test.** `tests/operations/regressions/test_killed_load_commits_partial_task.py`
