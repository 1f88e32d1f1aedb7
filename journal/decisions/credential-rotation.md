# Rotating credentials without a restart

**Problem.** A new cluster secret needed a full stop, and a revoked token or a renewed certificate a restart.

| Option | Verdict |
|---|---|
| A second accepted secret, read at the start | Three rolling restarts for each rotation, each of which ends every SQL session. It cannot revoke a token in 5 s. Not built. |
| Secrets in the log | They would reach the bucket and every copy, and a node needs the secret to reach the log. Not built. |
| A reload on a signal | One forgotten node keeps accepting a revoked token. Not built. |
| Read the files again on use, at most every 0.5 s | Chosen. The node list already worked so, and `Reloader` replaces its code. |

Compute nodes log in to each other by SCRAM, with a password derived from the secret. A role has one verifier, so the gateway now derives one for each accepted
secret, with a common salt. It uses one iteration, since it is computed for each login, before authentication.

**Not done.** Connections that were opened with a removed secret stay open. The clients of the query server, of other compute nodes and of the object store read the
authorities only at the start, so a new authority still takes rolling restarts.

**Measured.** In two runs of the rolling upgrade test, on a development build at a load average of 150, the longest pause in commits during the three rotations
was 0.65 s. Three of its 60 restarts had a pause above 1 s, the longest 2.03 s.
