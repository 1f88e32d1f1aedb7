-- One row through a unique index.
\set owner random(1, 20000)
SELECT * FROM owner WHERE email = :owner::int || '@example.com' \gset
\if :id != :owner
SELECT 'wrong answer'::int;
\endif
