-- An owner's five newest purchases. The last one is checked.
\set owner random(1, 20000)
SELECT o.email, p.total FROM owner o JOIN purchase p ON p.owner_id = o.id WHERE o.id = :owner ORDER BY p.id DESC LIMIT 5 \aset
\if :total * 7919 % 100 != (:owner - 1) % 100
SELECT 'wrong answer'::int;
\endif
