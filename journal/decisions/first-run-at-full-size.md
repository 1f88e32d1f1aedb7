# The first run at full size

**Questions.** One machine has no disk for 500 million resident customers, and cannot offer the burst. Does the cluster hold the daily peak and the burst on 48 billion aged orders?
Do row blocks remove the refunds' p99 of seconds, and key indexes the fold's lag? What do lock-free commits gain where round trips cost 2 to 4 ms? What binds first?
A rehearsal on a quarter of the machines, with a fifth of the customers, comes first.
