# A merge with over 4 million concurrent deletes was abandoned

Taken from the project's own docs.

- **Symptom.** The merge was planned again, without a bound on the repetitions.
- **Cause.** It kept all carried deletes in memory, and gave up at the limit.
- **Fix.** At the limit it writes them to a delete file, which it publishes with its outputs.
- **Cost.** One more delete file for each 4 million deletes.
- **Test.** `merge_carries_more_deletes_than_fit_in_memory` in the transcoder's tests.
