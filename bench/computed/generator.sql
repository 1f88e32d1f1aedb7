-- The rows of the computed history, for DuckDB. It shares no code with bench/history/src/generator, whose files it checks.
-- Integer amounts are in cents, and integer times in microseconds since 1970. The caller sets the variables.

CREATE MACRO mix_bits(value, shift, factor) AS (xor(value, value >> shift) * factor::ubigint) & 4294967295::ubigint;
CREATE MACRO hash_key(key, salt) AS
    mix_bits(mix_bits(mix_bits((key * 64 + salt)::ubigint, 16, 2146121005), 15, 2221713035), 16, 1)::bigint;
CREATE MACRO to_money(cents) AS (cents::decimal(30, 0) * 0.01)::decimal(30, 2);
CREATE MACRO to_time(unix_us) AS make_timestamp(unix_us::bigint) AT TIME ZONE 'UTC';
CREATE MACRO get_price(product_id) AS 199 + product_id::bigint * 7919 % 298 * 100;
CREATE MACRO get_syllable(index) AS string_split('al ash bar bel brook bur car ches dal den el field ford gar glen ham har '
    || 'hol ing ken lan ley lin mar mer mont nor ock pen ran ros sel stan ter ton val ver wick win wood', ' ')[1 + index % 40];
CREATE MACRO get_word(hash) AS get_syllable(hash) || get_syllable(hash // 40) || get_syllable(hash // 1600);
CREATE MACRO capitalize(word) AS upper(word[1]) || word[2:];
CREATE MACRO get_address(key) AS (1 + hash_key(key, 8) % 2000) || ' ' || capitalize(get_word(hash_key(key, 9))) || ' '
    || ['Street', 'Road', 'Avenue', 'Lane', 'Drive'][1 + hash_key(key, 10) % 5] || ', '
    || capitalize(get_word(hash_key(hash_key(key, 11) % 5000, 12))) || ' ' || (10000 + hash_key(key, 13) % 90000);
CREATE MACRO get_currency(customer_row) AS
    ['USD', 'USD', 'USD', 'CAD', 'GBP', 'EUR', 'EUR', 'EUR', 'EUR', 'AUD'][1 + hash_key(customer_row, 6) % 10];
CREATE MACRO get_region(customer_row) AS ['us-east', 'us-central', 'us-west', 'canada', 'uk', 'germany', 'france', 'spain',
    'italy', 'australia'][1 + hash_key(customer_row, 6) % 10];

CREATE TABLE generated_products AS
SELECT product_id::integer AS product_id, 1000000000 AS initial_stock, 1000000000 AS stock,
       to_money(get_price(product_id)) AS price, capitalize(get_word(hash_key(hash_key(product_id, 2) % 40, 3))) AS category,
       capitalize(get_word(hash_key(product_id, 4))) || ' ' || capitalize(get_word(hash_key(product_id, 5))) AS name
FROM range(1, 20001) AS ids (product_id);

-- The lines of the order in row r of a block are those of cart r % cart_count.
CREATE VIEW cart_lines AS
SELECT cart, line_number, 1 + hash_key(cart, 20 + line_number) % 3 AS quantity,
       1 + hash_key(cart, 30 + line_number) % 20000 AS product_id, get_price(product_id) AS unit_price
FROM (SELECT cart, unnest(range(1, 2 + hash_key(cart, 14) % 5)) AS line_number
      FROM range(getvariable('cart_count')) AS carts (cart));

-- The first block of orders. A later one differs only in ids and times.
CREATE VIEW first_block AS
SELECT order_row, cart, line_count, subtotal, (subtotal * 108 + 50) // 100 AS total,
       if(hash_key(order_row, 42) % 100 < 4, total * (10 + hash_key(order_row, 43) % 81) // 100, 0) AS early_refund,
       if(getvariable('is_aged') AND hash_key(order_row, 48) % 100 < 2,
          (total - early_refund) * (10 + hash_key(order_row, 49) % 81) // 100, 0) AS late_refund,
       if(hash_key(order_row, 41) % 100 < 2, 'cancelled', 'delivered') AS status,
       hash_key(order_row, 51) // 2048 AS fraction,
       (fraction * fraction * fraction >> 42) * getvariable('block_customer_count') // 2097152 * 1327217609
           % getvariable('block_customer_count') AS customer_row,
       hash_key(order_row, 45) % getvariable('block_count') AS block_offset,
       epoch_us(timestamp '2022-01-01') + order_row * getvariable('order_interval_us')
           + hash_key(order_row, 46) % getvariable('order_interval_us') AS placed_us,
       placed_us + hash_key(order_row, 40) * 201 AS updated_us
FROM range(getvariable('block_order_count')) AS rows (order_row)
JOIN (SELECT cart, count(*) AS line_count, sum(quantity * unit_price)::bigint AS subtotal FROM cart_lines GROUP BY 1)
    ON cart = order_row % getvariable('cart_count');

-- The statements from here on take seconds.

CREATE TABLE block_orders AS
SELECT *, row_number() OVER (PARTITION BY early_refund > 0 ORDER BY order_row) AS early_refund_number,
       row_number() OVER (PARTITION BY late_refund > 0 ORDER BY order_row) AS late_refund_number
FROM first_block;

SET VARIABLE block_early_refund_count = (SELECT count(*) FROM block_orders WHERE early_refund > 0);
SET VARIABLE block_late_refund_count = (SELECT count(*) FROM block_orders WHERE late_refund > 0);
SET VARIABLE block_duration_us = getvariable('block_order_count') * getvariable('order_interval_us');
SET VARIABLE early_refund_count = getvariable('block_count') * getvariable('block_early_refund_count');
SET VARIABLE late_refund_count = getvariable('block_count') * getvariable('block_late_refund_count');

CREATE TABLE block_customers AS
SELECT customer_row, count(order_row) AS order_count, coalesce(sum(total), 0) AS spent,
       coalesce(sum(early_refund + late_refund), 0) AS refunded
FROM range(getvariable('block_customer_count')) AS rows (customer_row) LEFT JOIN block_orders USING (customer_row)
GROUP BY 1;

-- Each of these macros takes the name of a table whose column `id` selects orders or customers.
CREATE MACRO describe_orders(ids) AS TABLE
SELECT *, id AS order_id, (id - 1) // getvariable('block_order_count') AS block,
       (block - block_offset + getvariable('block_count')) % getvariable('block_count') AS customer_block,
       customer_block * getvariable('block_late_refund_count') + late_refund_number - 1 AS late_refund_index,
       to_time(epoch_us(timestamp '2027-01-01') + if(late_refund > 0, late_refund_index, NULL)
               * (28 * 86400000000 // getvariable('late_refund_count'))) AS late_refund_time,
       to_time(updated_us + block * getvariable('block_duration_us')) AS early_refund_time
FROM query_table(ids) JOIN block_orders ON order_row = (id - 1) % getvariable('block_order_count');

CREATE MACRO generate_orders(ids) AS TABLE
SELECT order_id, customer_block * getvariable('block_customer_count') + customer_row + 1 AS customer_id,
       to_time(placed_us + block * getvariable('block_duration_us')) AS placed_at,
       if(late_refund > 0, late_refund_time, early_refund_time) AS updated_at, line_count, status,
       to_money(subtotal) AS subtotal_amount, to_money(total - subtotal) AS tax_amount, to_money(total) AS total_amount,
       to_money(early_refund + late_refund) AS refunded_amount, get_currency(customer_row) AS currency,
       get_region(customer_row) AS region, get_address(order_row) AS shipping_address,
       printf('pay_%x', hash_key(order_row, 44) // 2 * 4294967296 + hash_key(order_row, 50)) AS payment_reference
FROM describe_orders(ids);

CREATE MACRO generate_lines(ids) AS TABLE
SELECT id AS order_id, line_number, quantity, product_id, false AS is_flash_sale, to_money(unit_price) AS unit_price
FROM query_table(ids) JOIN cart_lines ON cart = (id - 1) % getvariable('cart_count');

CREATE MACRO generate_refunds(ids) AS TABLE
SELECT block * getvariable('block_early_refund_count') + early_refund_number AS refund_id, order_id,
       early_refund_time AS refunded_at, 1 + hash_key(order_row, 47) % 8 AS reason_code, to_money(early_refund) AS amount
FROM describe_orders(ids) WHERE early_refund > 0
UNION ALL
SELECT getvariable('early_refund_count') + late_refund_index + 1, order_id, late_refund_time,
       1 + hash_key(order_row, 54) % 8, to_money(late_refund)
FROM describe_orders(ids) WHERE late_refund > 0;

CREATE MACRO generate_customers(ids) AS TABLE
SELECT id AS customer_id, order_count, to_money(spent) AS lifetime_spent, to_money(refunded) AS lifetime_refunded,
       get_currency(customer_row) AS currency, get_region(customer_row) AS region,
       get_word(hash_key(profile, 7)) || (100000000 + profile) || '@example.com' AS email, get_address(profile) AS address
FROM (SELECT id, (id - 1) % getvariable('profile_count') AS profile FROM query_table(ids))
JOIN block_customers ON customer_row = (id - 1) % getvariable('block_customer_count');

CREATE MACRO generate_index_entries(ids) AS TABLE
SELECT id AS customer_id,
       ((id - 1) // getvariable('block_customer_count') + block_offset) % getvariable('block_count')
           * getvariable('block_order_count') + order_row + 1 AS order_id
FROM query_table(ids) JOIN block_orders ON customer_row = (id - 1) % getvariable('block_customer_count');
