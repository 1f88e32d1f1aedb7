-- The values of the history, as temporary functions of the row numbers. The planner inlines those in SQL.

-- Returns a deterministic, uniformly distributed integer in [0, upper_bound).
CREATE FUNCTION pg_temp.hash_key(key bigint, salt bigint, upper_bound bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN (hashint8extended(key, salt) & 9223372036854775807) % upper_bound;

-- Returns one of 64,000 words of three syllables.
CREATE FUNCTION pg_temp.generate_word(key bigint, salt bigint) RETURNS text
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    syllables constant text[] := '{al,ash,bar,bel,brook,bur,car,ches,dal,den,el,field,ford,gar,glen,ham,har,
        hol,ing,ken,lan,ley,lin,mar,mer,mont,nor,ock,pen,ran,ros,sel,stan,ter,ton,val,ver,wick,win,wood}';
    word_index constant integer := pg_temp.hash_key(key, salt, 64000);
BEGIN
    RETURN initcap(syllables[1 + word_index % 40] || syllables[1 + word_index / 40 % 40]
                   || syllables[1 + word_index / 1600]);
END $$;

CREATE FUNCTION pg_temp.generate_price(product_id bigint) RETURNS numeric
LANGUAGE sql IMMUTABLE
RETURN floor(2 * power(150, pg_temp.hash_key(product_id, 1, 10000) / 10000.0::float8))::integer + 0.99;

CREATE PROCEDURE pg_temp.insert_products() LANGUAGE sql AS $$
    INSERT INTO products (product_id, initial_stock, stock, price, category, name)
    SELECT product_id, 1000000000, 1000000000, pg_temp.generate_price(product_id),
           pg_temp.generate_word(pg_temp.hash_key(product_id, 2, 40), 3),
           pg_temp.generate_word(product_id, 4) || ' ' || pg_temp.generate_word(product_id, 5)
    FROM generate_series(1, 20000) AS product_id
$$;

CREATE FUNCTION pg_temp.generate_profile(customer_id bigint)
RETURNS TABLE (currency text, region text, email text, address text)
LANGUAGE sql IMMUTABLE AS $$
    SELECT ('{USD,USD,USD,CAD,GBP,EUR,EUR,EUR,EUR,AUD}'::text[])[1 + pg_temp.hash_key(customer_id, 6, 10)],
           ('{us-east,us-central,us-west,canada,uk,germany,france,spain,italy,australia}'::text[])
               [1 + pg_temp.hash_key(customer_id, 6, 10)],
           lower(pg_temp.generate_word(customer_id, 7)) || customer_id || '@example.com',
           (1 + pg_temp.hash_key(customer_id, 8, 2000)) || ' ' || pg_temp.generate_word(customer_id, 9)
               || ('{" Street"," Road"," Avenue"," Lane"," Drive"}'::text[])[1 + pg_temp.hash_key(customer_id, 10, 5)]
               || ', ' || pg_temp.generate_word(pg_temp.hash_key(customer_id, 11, 5000), 12)
               || ' ' || (10000 + pg_temp.hash_key(customer_id, 13, 90000))
$$;

CREATE FUNCTION pg_temp.generate_lines(order_id bigint)
RETURNS TABLE (line_number integer, quantity bigint, product_id bigint, unit_price numeric)
LANGUAGE sql IMMUTABLE AS $$
    SELECT line_number, 1 + pg_temp.hash_key(order_id, 20 + line_number, 3), product_id, pg_temp.generate_price(product_id)
    FROM (VALUES (1), (2), (3), (4), (5)) AS line_numbers (line_number),
         LATERAL (SELECT 1 + pg_temp.hash_key(order_id, 30 + line_number, 20000) AS product_id) AS product
    WHERE line_number <= 1 + pg_temp.hash_key(order_id, 14, 5)
$$;

-- time_index is the order's position in 2022-2026 (UTC), from 1 to order_count. 4% of orders have one refund.
CREATE FUNCTION pg_temp.generate_order(order_id bigint, time_index bigint, order_count bigint)
RETURNS TABLE (placed_at timestamptz, updated_at timestamptz, line_count bigint, status text, subtotal_amount numeric,
               tax_amount numeric, total_amount numeric, refunded_amount numeric, payment_reference text)
LANGUAGE sql STABLE AS $$
    SELECT placed_at,
           least(placed_at + pg_temp.hash_key(order_id, 40, 864000000000) * interval '1 microsecond',
                 timestamptz '2027-01-01 UTC'),
           line_count,
           CASE WHEN placed_at >= timestamptz '2026-12-30 UTC' THEN 'paid'
                WHEN placed_at >= timestamptz '2026-12-25 UTC' THEN 'shipped'
                WHEN pg_temp.hash_key(order_id, 41, 100) < 2 THEN 'cancelled'
                ELSE 'delivered' END,
           subtotal, round(subtotal * 0.08, 2), round(subtotal * 1.08, 2),
           CASE WHEN pg_temp.hash_key(order_id, 42, 100) < 4
                THEN round(subtotal * 1.08 * (10 + pg_temp.hash_key(order_id, 43, 81)) / 100, 2) ELSE 0 END,
           'pay_' || to_hex(pg_temp.hash_key(order_id, 44, 9223372036854775807))
    FROM (SELECT count(*) AS line_count, sum(quantity * unit_price) AS subtotal,
                 timestamptz '2022-01-01 UTC' + (time_index - 1 + pg_temp.hash_key(order_id, 46, 1000000) / 1e6::float8)
                     / order_count * interval '43824 hours' AS placed_at
          FROM pg_temp.generate_lines(order_id)) AS totals
$$;

CREATE FUNCTION pg_temp.generate_reason_code(order_id bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN 1 + pg_temp.hash_key(order_id, 47, 8);

-- Maps a uniform quantile in [0, 1) to a customer, with the distribution of the pgbench scripts.
CREATE FUNCTION pg_temp.choose_customer(quantile float8, customer_count bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE
RETURN 1 + floor(100 * power(1 + customer_count / 100.0::float8, quantile) - 100)::bigint * 2654435761 % customer_count;
