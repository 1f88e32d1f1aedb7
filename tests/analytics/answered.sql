-- Types
SELECT count(*) FROM accounts WHERE state = 'open';
SELECT name FROM accounts WHERE name <> 'b' ORDER BY name COLLATE "C";
SELECT count(*) FROM gauges WHERE level < 0;
SELECT id FROM gauges ORDER BY level DESC LIMIT 1;
SELECT 2.5::float8::int, 3.5::float8::int, 2.5::int, (-0.7::real)::bigint, 'abcdef'::varchar(3), 1e23::float8::text;
SELECT count(*) FILTER (WHERE factor = 1.0), count(*) FILTER (WHERE factor > 1.0), max(factor), avg(factor) FROM rates;
SELECT round(2 / 3.0, 4), 2 / 3.0, 7 / 2, -2 ^ 2.0, 1_000 % 7;
SELECT count(*) FILTER (WHERE amount = '1.004'), count(*) FILTER (WHERE amount > '1.006'), avg(amount), avg(id) FROM prices;
SELECT coalesce(amount, 0), sum(CASE WHEN id > 1 THEN amount ELSE 0 END) OVER (ORDER BY id) FROM prices ORDER BY id;
SELECT count(*) FROM buyers WHERE id = '80000000-0000-0000-0000-000000000001' AND secret = '\x6162';
SELECT count(*) FROM buyers WHERE profile = '{"pets":["cat"],"age":30,"tier":"gold"}' AND profile @> '{"age": 30}';
SELECT profile ->> 'tier', (profile ->> 'age')::numeric + 1, profile #>> '{pets,0}', id::text FROM buyers;
SELECT progress, tags FROM plans WHERE ends > '2021-01-01' AND email = 'A@example.com' AND progress >= 'shipped' AND starts < now();

-- Dates and times
SELECT count(*) FROM tickets WHERE opened + interval '36 hours' > timestamp '2024-03-11 06:00';
SELECT to_char(opened, 'YYYY-MM'), count(*) FROM tickets GROUP BY 1 ORDER BY 1;
SELECT id FROM prices WHERE valid_to > now() ORDER BY valid_to;
SELECT id FROM prices WHERE valid_to = '9999-12-31';
SELECT count(*) FROM shipments WHERE shipped - placed > interval '7 days';
SELECT extract(day FROM shipped - placed), extract(epoch FROM shipped - placed), extract(second FROM shipped) FROM shipments ORDER BY id;
SELECT avg(shipped - placed), percentile_cont(0.5) WITHIN GROUP (ORDER BY shipped - placed) FROM shipments;
SELECT (placed AT TIME ZONE 'America/New_York')::text, (placed::timestamptz AT TIME ZONE 'Asia/Tokyo')::text FROM shipments;
SELECT month::date, count(id) FROM generate_series(date '2024-01-01', '2024-03-01', '1 month') AS month
LEFT JOIN tickets ON date_trunc('month', opened) = month GROUP BY month ORDER BY month;
SELECT generate_series(1, 3) * 2 AS even;
SELECT count(*) FROM tickets WHERE opened < current_date - 7 AND age(opened) > '1 year';

-- Joins and set operations
SELECT day, sold, refunded FROM sales FULL JOIN refunds USING (day) ORDER BY refunded;
SELECT * FROM sales NATURAL RIGHT JOIN refunds ORDER BY day;
SELECT * FROM charged EXCEPT ALL SELECT * FROM billed;
TABLE charged INTERSECT ALL TABLE charged UNION ALL SELECT '7' ORDER BY 1;

-- Subqueries
SELECT count(*) FROM shop WHERE EXISTS (SELECT 1 FROM fines WHERE fines.shop = shop.id);
SELECT count(*) FROM shop WHERE EXISTS (SELECT sum(amount) FROM fines WHERE fines.shop = shop.id HAVING true);
SELECT id, (SELECT count(*) FROM fines WHERE shop < id), (id NOT IN (SELECT shop FROM fines))::text FROM shop ORDER BY id;
SELECT city, amount FROM shop LEFT JOIN LATERAL (SELECT * FROM fines WHERE shop = id ORDER BY amount DESC LIMIT 1) ON true ORDER BY id;
SELECT city FROM (SELECT * FROM shop ORDER BY id DESC) AS ordered;
SELECT city, row_number() OVER () FROM (SELECT city FROM shop ORDER BY id DESC) AS ordered LIMIT 2;
SELECT string_agg(city, ',') FROM (SELECT * FROM shop ORDER BY city) AS ordered;
SELECT * FROM (SELECT count(*) FROM shop) AS total WHERE 1 = 0;
WITH chosen AS (SELECT id FROM shop LIMIT 1) SELECT count(*) FROM chosen JOIN chosen AS again USING (id);
WITH RECURSIVE powers(n) AS (SELECT 1.5 UNION ALL SELECT n * 1.5 FROM powers) SELECT * FROM powers LIMIT 4;

-- Conditions and groups
SELECT count(*) FILTER (WHERE (shop, amount) <> (1, 1)), count(*) FILTER (WHERE (shop, amount) < (3, 9)) FROM fines;
SELECT count(*) FROM fines WHERE amount <> 0 AND 10 / amount > 1;
SELECT id, city, sum(amount) FROM shop JOIN fines ON shop = id GROUP BY id ORDER BY id;
SELECT shop, grouping(shop), count(*) FROM fines WHERE amount > 100 GROUP BY ROLLUP (shop);
SELECT lag(amount, 1, 0.125) OVER (ORDER BY id), lag(id, 1, -id) OVER (ORDER BY id) FROM prices ORDER BY id;
SELECT min(nullif(id, 1)) OVER (ORDER BY id) FROM shop ORDER BY 1 DESC NULLS LAST;
SELECT count(*) FROM fines AS a JOIN fines AS b ON a.amount IS NOT DISTINCT FROM b.amount WHERE a.shop = b.shop;
SELECT a::text FROM (SELECT DISTINCT ON (1) coalesce(n, n) AS a, coalesce(1.25, 2.5) AS b FROM generate_series(5, 1, -2) AS n
WHERE coalesce(n, 0) = n) AS numbers ORDER BY b, numbers.a;
SELECT 0 FROM (SELECT * FROM shop ORDER BY id) AS ordered ORDER BY 1 FETCH FIRST 1 ROW WITH TIES;
SELECT id, factor::text FROM (SELECT id, factor, factor AS copy FROM rates UNION ALL SELECT 2, amount, amount + 1 FROM prices
ORDER BY 3 DESC, 1 NULLS FIRST, 2 DESC OFFSET 1) AS operands ORDER BY 1, 2;
SELECT id, city FROM (SELECT id, 0::float8, city FROM shop UNION ALL SELECT 5, amount::float8, amount::text FROM fines
ORDER BY 1 DESC, 3, 2 DESC FETCH FIRST 2 ROWS WITH TIES) AS operands ORDER BY 1, 2;
SELECT id, city FROM shop GROUP BY GROUPING SETS (id, city) HAVING (2, city) IN (SELECT n % 3, coalesce('Oslo', 'Lima')
FROM (SELECT coalesce(count(DISTINCT amount), 3) FROM fines GROUP BY shop
EXCEPT ALL SELECT coalesce(count(DISTINCT city), 3) FROM shop GROUP BY id
ORDER BY 1 DESC NULLS LAST FETCH FIRST 2 ROWS WITH TIES) AS counts(n) WHERE id = n OR true) ORDER BY 1;
