# A load lets a table's owner become a superuser

Found by a model that tested tiering and loads.

- **Symptom.** A column default ran RESET SESSION AUTHORIZATION and read a table that its owner may not.
- **Cause.** COPY ran in a superuser's session, outside a security-restricted operation.
- **Fix.** Each task sets `waterline.restricted_role`. It skips a node that lacks the setting, unless the owner is a superuser.
- **Cost.** A default cannot create a temporary table or set the role.
- **Tests.** `test_load_gives_owner_superuser.py`.
