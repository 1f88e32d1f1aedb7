# CREATE DATABASE failed beside a login to its template on another node

- **Found by** a model that tested deployment.
- **Symptom.** 55006 after 4 s, if a session in the template on another node needed a new backend. It made `test_logins_to_template[1]` fail under
  load.
- **Cause.** That node held the template's lock before it waited for the sessions, whose new backends wait for the lock.
- **Fix.** The check of the sessions precedes the lock. A request that holds nothing first outwaits conflicting locks, under `lock_timeout`.
- **Cost.** One more round trip to each node.
- **Tests.** `tests/ddl/regressions/test_template_login_fails_remote_create_database.py`.
