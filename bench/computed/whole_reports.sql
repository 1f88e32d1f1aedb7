-- The expected results of workload/reports.sql on all orders, in time independent of their number.
-- It needs generator.sql, and the tables of checks.py: the new rows, and the touched rows before and after the run.

-- Returns how many blocks have `first_us`, a time in the first block, before `bound`.
CREATE OR REPLACE MACRO count_blocks_before(first_us, bound) AS least(getvariable('block_count'),
    greatest(0, (epoch_us(bound) - first_us + getvariable('block_duration_us') - 1) // getvariable('block_duration_us')));

-- The blocks from first_block up to end_block have the order of order_row in the period that starts at placed_at.
CREATE OR REPLACE MACRO split_orders(period) AS TABLE
SELECT *, count_blocks_before(placed_us, placed_at) AS first_block, count_blocks_before(placed_us, placed_at + period) AS end_block
FROM block_orders, range(timestamptz '2022-01-01', timestamptz '2027-01-01', period) AS periods (placed_at)
WHERE end_block > first_block;

CREATE OR REPLACE TABLE changed_orders AS
SELECT *, 1 AS weight FROM current_orders UNION ALL SELECT *, -1 FROM generate_orders(old_order_ids);

CREATE OR REPLACE TABLE monthly_totals AS
SELECT placed_at, get_currency(customer_row) AS currency, get_region(customer_row) AS region, status,
       sum(end_block - first_block) AS order_count, to_money(sum((end_block - first_block) * total)) AS gross_revenue,
       to_money(sum((end_block - first_block) * (total - early_refund - late_refund))) AS net_revenue
FROM split_orders(interval 1 month) GROUP BY ALL
UNION ALL
SELECT date_trunc('month', placed_at), currency, region, status, sum(weight), sum(weight * total_amount),
       sum(weight * (total_amount - refunded_amount))
FROM changed_orders GROUP BY ALL;

-- 1.
SELECT placed_at, currency, sum(order_count), sum(gross_revenue), sum(net_revenue)
FROM monthly_totals WHERE status <> 'cancelled' GROUP BY ALL HAVING sum(order_count) > 0 ORDER BY 1, 2;

-- 2.
SELECT region, status, sum(order_count), sum(net_revenue)
FROM monthly_totals WHERE placed_at >= timestamptz '2024-10-01' AND placed_at < timestamptz '2025-01-01'
GROUP BY ALL HAVING sum(order_count) > 0 ORDER BY 1, 2;

-- 3.
SELECT date_trunc('year', placed_at), category, currency, sum(weight * quantity), sum(weight * quantity * unit_price)
FROM (SELECT placed_at, get_currency(customer_row) AS currency, status, end_block - first_block AS weight, product_id, quantity,
             to_money(unit_price) AS unit_price
      FROM split_orders(interval 1 year) JOIN cart_lines USING (cart)
      UNION ALL
      SELECT placed_at, currency, status, weight, product_id, quantity, unit_price
      FROM changed_orders JOIN (FROM new_lines UNION ALL FROM generate_lines(old_order_ids)) USING (order_id))
JOIN generated_products USING (product_id)
WHERE status <> 'cancelled' GROUP BY ALL HAVING sum(weight * quantity) > 0 ORDER BY 1, 2, 3;

-- 4. The untouched candidates are enough rows of all blocks to leave 100 customers.
SELECT customer_id, order_count, net_revenue
FROM (SELECT customer_id, order_count, lifetime_spent - lifetime_refunded AS net_revenue FROM current_customers
      UNION ALL
      SELECT block * getvariable('block_customer_count') + customer_row + 1 AS customer_id, order_count, to_money(spent - refunded)
      FROM (FROM block_customers QUALIFY (rank() OVER (ORDER BY spent - refunded DESC) - 1) * getvariable('block_count')
                                         < 100 + (SELECT count(*) FROM current_customers)),
           range(getvariable('block_count')) AS blocks (block)
      WHERE customer_id NOT IN (SELECT customer_id FROM current_customers))
WHERE order_count > 0 ORDER BY 3 DESC, 1 LIMIT 100;

-- 5. An early refund is in its order's year or in the next one.
WITH yearly_orders AS (
    SELECT *, get_currency(customer_row) AS currency, placed_at + interval 1 year AS next_year,
           greatest(first_block, count_blocks_before(updated_us, next_year)) AS next_year_block
    FROM split_orders(interval 1 year))
SELECT date_trunc('year', placed_at), date_trunc('year', refunded_at), currency, sum(weight), sum(weight * amount)
FROM (SELECT placed_at, placed_at AS refunded_at, currency, next_year_block - first_block AS weight, to_money(early_refund) AS amount
      FROM yearly_orders WHERE early_refund > 0
      UNION ALL
      SELECT placed_at, next_year, currency, end_block - next_year_block, to_money(early_refund)
      FROM yearly_orders WHERE early_refund > 0
      UNION ALL
      SELECT placed_at, timestamptz '2027-01-01', currency, end_block - first_block, to_money(late_refund)
      FROM yearly_orders WHERE late_refund > 0
      UNION ALL
      SELECT placed_at, refunded_at, currency, 1, amount FROM new_refunds JOIN current_orders USING (order_id))
WHERE weight > 0 GROUP BY ALL ORDER BY 1, 2, 3;
