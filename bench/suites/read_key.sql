-- pgbench's select-only script, with a check of the answer.
\set aid random(1, :account_count)
SELECT bid, abalance FROM pgbench_accounts WHERE aid = :aid \gset
\if :bid != 1 + (:aid - 1) / 100000
SELECT 'wrong answer'::int;
\endif
