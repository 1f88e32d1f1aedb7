-- Procedures that load independent ranges of the history, after generators.sql and one of the *_keys.sql files.
--
-- An order's slot is a permutation of its number, and gives the quantile of its customer. A customer's orders then have
-- consecutive slots, so its totals are computed without reading any table.

CREATE PROCEDURE pg_temp.insert_orders(first_number bigint, last_number bigint, order_count bigint, customer_count bigint)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO order_lines (order_id, line_number, quantity, product_id, is_flash_sale, unit_price)
    SELECT order_id, line_number, quantity, product_id, false, unit_price
    FROM (SELECT number, get_order_id(number) AS order_id FROM generate_series(first_number, last_number) AS number
          OFFSET 0) AS numbers,
         pg_temp.generate_lines(number);

    INSERT INTO orders (order_id, customer_id, placed_at, updated_at, line_count, status, subtotal_amount, tax_amount,
                        total_amount, refunded_amount, currency, region, shipping_address, payment_reference)
    SELECT get_order_id(number), get_customer_id(customer_number), placed_at, updated_at, line_count, status,
           subtotal_amount, tax_amount, total_amount, refunded_amount, currency, region, address, payment_reference
    FROM (SELECT number, pg_temp.choose_customer((number - 1) * 2654435761 % order_count / order_count::float8,
                                                 customer_count) AS customer_number
          FROM generate_series(first_number, last_number) AS number OFFSET 0) AS numbers,
         pg_temp.generate_order(number, get_time_index(number), order_count),
         pg_temp.generate_profile(customer_number);

    INSERT INTO refunds (refund_id, order_id, refunded_at, reason_code, amount)
    SELECT get_order_id(number), get_order_id(number), updated_at, pg_temp.generate_reason_code(number), refunded_amount
    FROM generate_series(first_number, last_number) AS number,
         pg_temp.generate_order(number, get_time_index(number), order_count)
    WHERE refunded_amount > 0;
END $$;

-- The inverses are those of 2654435761, modulo order_count and customer_count.
CREATE PROCEDURE pg_temp.insert_customers(first_number bigint, last_number bigint, p_order_count bigint,
                                          customer_count bigint, order_inverse bigint, customer_inverse bigint)
LANGUAGE plpgsql AS $$
DECLARE
    slot_scale constant float8 := p_order_count / ln(1 + customer_count / 100.0::float8);
BEGIN
    INSERT INTO customers (customer_id, order_count, lifetime_spent, lifetime_refunded, currency, region, email, address)
    SELECT get_customer_id(number), order_count, coalesce(spent, 0), coalesce(refunded, 0), currency, region,
           get_email(number, email), address
    FROM (SELECT number, ((number - 1) * customer_inverse % customer_count)::float8 AS rank
          FROM generate_series(first_number, last_number) AS number OFFSET 0) AS numbers,
         pg_temp.generate_profile(number),
         LATERAL (SELECT count(*) AS order_count, sum(total_amount) AS spent, sum(refunded_amount) AS refunded
                  -- The bounds are rounded outward, and the filter decides as insert_orders does.
                  FROM (SELECT 1 + slot * order_inverse % p_order_count AS order_number
                        FROM generate_series(floor(slot_scale * ln(1 + rank / 100))::bigint,
                                             ceil(slot_scale * ln(1 + (rank + 1) / 100))::bigint) AS slot
                        WHERE slot < p_order_count
                          AND pg_temp.choose_customer(slot / p_order_count::float8, customer_count) = number
                        OFFSET 0) AS order_numbers,
                       pg_temp.generate_order(order_number, 1, p_order_count)) AS totals;
END $$;
