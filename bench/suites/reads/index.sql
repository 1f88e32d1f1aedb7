-- Ten rows through a secondary index. The last one is checked.
\set owner random(1, 20000)
SELECT * FROM purchase WHERE owner_id = :owner \aset
\if :owner_id != :owner OR 1 + :id * 7919 % 20000 != :owner
SELECT 'wrong answer'::int;
\endif
