# A cutover succeeds although the target lacks changes of the source

Found by a model that reviewed `waterline migrate`.

| Cause | Fix |
|---|---|
| The publication was altered, even briefly, so pgoutput omitted changes | Each schema check compares the versions of its catalog rows |
| Another client advanced the slot, and the source starts at the slot's LSN without an error | Each connection's start LSN is compared with the receiver's logged confirmations |
| A table was created during the cutover, after its only schema check | The schema is checked again after the last marker |
| The source was written after a killed cutover, whose repetition only cleaned up | The repetition catches up again or, if the target is finalized, fails if the slot has a change |

The last commit in the spool cannot be the bound for the slot, because keepalive messages advance the confirmed LSN beyond it.

The tests are in `tests/operations/test_migrate.py`.
