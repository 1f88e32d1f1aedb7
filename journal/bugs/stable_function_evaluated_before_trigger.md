# A joined UPDATE computed its rows before their triggers

Found by a model that tested clients. `current_setting` in the SET list missed the changes of the earlier rows' BEFORE triggers.

**Cause.** The input ran ahead unless it called a volatile function itself.

**Fix.** Nothing runs ahead in a statement with a BEFORE row trigger or another volatile call between its rows (`scan/waits.rs`).

**Cost.** Such a statement makes one lock request for each row. Counted from the code.

**Test.** `tests/transactions/regressions/test_stable_function_evaluated_before_trigger.py` fails on a0916a8 and passes now.
