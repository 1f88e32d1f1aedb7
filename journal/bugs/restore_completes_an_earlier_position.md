# A restore of the last watermark completed an interrupted restore of an earlier position

**Symptom.** `restore --from ... --at-time T` was killed after it had published its manifest. A run without the option then succeeded with the state at T, and said so only in one line on standard error.

**Mechanism:** resumed copies.

**Cause.** A run without a position joins any unused copy of its source, because the source may have advanced since the first run. Nothing recorded that the first run had selected its position.

**Fix.** A copy with a position option first writes a marker. While no log node is prepared, a run for the last watermark does not join such a copy.
Once one is prepared, a run on a further machine still joins it, since the first run has reported its position.

**Test.** `test_run_for_the_last_watermark_does_not_complete_an_earlier_position` failed before.
