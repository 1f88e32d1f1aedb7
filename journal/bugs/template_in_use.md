# CREATE DATABASE restarted a node with a session in the template

- **Found by** a model that tested DDL.
- **Symptom.** That node stalled for about 50 s and shut PostgreSQL down.
- **Cause.** Only the statement's own node checked that the template was unused.
- **Fix.** All nodes lock and check the template first. One that was skipped terminates the backends in the template when it
  applies the change.
- **Cost.** By count, two more round trips to each node.
- **Test.** `tests/ddl/regressions/test_template_in_use.py`.
