-- TABLESAMPLE
SELECT count(*) FROM shop TABLESAMPLE BERNOULLI (0);
-- ordering values of type jsonb
SELECT id FROM buyers ORDER BY profile;
-- comparing values of type integer[]
SELECT DISTINCT tags FROM plans;
-- ICU collation
SELECT max(name) FROM (SELECT name || '' AS name FROM accounts);
-- nondeterministic collation
SELECT count(DISTINCT login) FROM accounts;
-- the value "NaN" in column "reading"
SELECT sum(reading) FROM gauges;
-- the result value infinity
SELECT ends FROM plans;
-- the result value NaN
SELECT 'NaN'::numeric;
-- the function ln(numeric)
SELECT ln(factor) FROM rates;
-- the function nvl(integer, integer)
SELECT nvl(shop, 0) FROM fines;
-- the input syntax "01/02/2024"
SELECT id FROM tickets WHERE opened > '01/02/2024';
-- correlated subquery
SELECT (SELECT sum(id) FROM fines) FROM shop;
-- EXCLUDE
SELECT sum(id) OVER (ROWS 1 PRECEDING EXCLUDE CURRENT ROW) FROM shop;
-- RANGE frame that excludes the current row
SELECT count(*) OVER (ORDER BY valid_to RANGE BETWEEN '2 days' PRECEDING AND '1 day' PRECEDING) FROM prices;
-- string_agg with different orders
SELECT string_agg(city, '' ORDER BY id), string_agg(city, '' ORDER BY city) FROM shop;
-- the function trunc(unknown)
SELECT trunc('1');
-- a key that is computed from the others
SELECT CASE WHEN true THEN shop.id ELSE id END FROM (SELECT shop::bigint AS id FROM fines) AS fined RIGHT JOIN shop USING (id)
GROUP BY CUBE (id, shop.id);
