# A new cluster moved a third of its shards just after it was ready

Two tests of key reservations failed in CI, on the first speculative inserts after `local start`. They failed in 1 of 24
local runs, with "locks were lost: the owner of shard 46 changed".

**Cause.** A shard without an owner went to the first replica that reported it as ready. If the preferred server reported
20 ms later, a planned move followed. `local start` returned when every shard had an owner, and in two of three starts 85
shards moved about 150 ms after that. A drain waits for locks but not for key reservations, so a claim failed.

**Fix.** A shard that has never had an owner waits for its preferred server while that is alive, for at most 10 s of a
leader's term.

A speculation may fail at any change of owner, and its caller then runs it again. So the tests now try a free key three
times. A key that must be refused is still tried once.

**Wrong guesses.** The health policy reacting to the tests' injected delays, and a disk stall after the build. Ten runs
at a load average of 150 passed: a slow client starts after the move.
