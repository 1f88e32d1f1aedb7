-- The sum over 100 consecutive keys.
\set first_id random(1, 199900)
\set last_id :first_id + 99
SELECT sum(total) FROM purchase WHERE id BETWEEN :first_id AND :last_id \gset
\if :sum != 4950
SELECT 'wrong answer'::int;
\endif
