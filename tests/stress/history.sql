-- Derives the history from the clients' records (`operations`, `snapshots`) and the final receipts.

CREATE OR REPLACE TEMPORARY TABLE kinds AS FROM (VALUES
    (0, 'place_order',  ['customer', 'order'],            1, 0, 0),
    (1, 'flash_sale',   ['customer', 'order', 'product'], 1, 0, 0),
    (2, 'update_order', ['order'],                        0, 0, 0),
    (3, 'refund',       ['customer', 'order'],            0, 1, 0),
    (4, 'change_price', ['product'],                      0, 0, 0),
    (5, 'toggle_cart',  ['customer'],                     0, 0, 1),
    (6, 'read_order',   [],                               0, 0, 0),
    (7, 'count_orders', [],                               0, 0, 0),
    (8, 'claim_coupon',    ['coupon'],                    0, 0, 0),
    (9, 'advance_counter', ['counter'],                   0, 0, 0),
    (10, 'load_events',    ['event'],                     0, 0, 0)
) AS kinds (kind, kind_name, written_tables, new_order_count, refund_count, toggle_count);

CREATE OR REPLACE TEMPORARY VIEW requests AS
SELECT *, ['acknowledged', 'refused', 'unknown'][outcome + 1] AS outcome_name, len(written_tables) > 0 AS is_write
FROM operations JOIN kinds USING (kind);

-- Snapshots that are prefixes of one order are sorted by their size.
CREATE OR REPLACE TEMPORARY TABLE ranked_snapshots AS
SELECT row_number() OVER (ORDER BY commit_count, start_time) AS rank, *
FROM (SELECT *, coalesce(list_sum([receipt[2] FOR receipt IN receipts]), 0) AS commit_count FROM snapshots);

CREATE OR REPLACE TEMPORARY TABLE snapshot_sessions AS
SELECT rank, receipt[1] AS session, receipt[2] AS commit_count, receipt[3] AS sequence, receipt[4] AS sequence_sum,
       receipt[5] AS amount_sum
FROM (SELECT rank, unnest(receipts) AS receipt FROM ranked_snapshots);

-- Every committed transaction, with the rank of the first snapshot that contains it.
CREATE OR REPLACE TEMPORARY TABLE commits AS
SELECT r.*, machine, token, kind, kind_name, outcome_name, start_time, end_time, new_order_count, refund_count,
       toggle_count, coalesce(s.rank, 1 << 30) AS first_rank
FROM (SELECT * EXCLUDE (receipt_id) FROM final_receipts) AS r
JOIN requests USING (session, sequence)
ASOF LEFT JOIN (SELECT session, sequence, min(rank) AS rank FROM snapshot_sessions GROUP BY ALL) AS s
    ON s.session = r.session AND s.sequence >= r.sequence;

-- Every row that a committed transaction read or wrote.
CREATE OR REPLACE TEMPORARY TABLE accesses AS
SELECT table_name, id, version, session, sequence, token, first_rank, amount, new_order_count, refund_count,
       toggle_count, list_contains(written_tables, table_name) AS is_write
FROM (SELECT 'customer' AS table_name, customer_id AS id, customer_version AS version, * FROM commits
      UNION ALL SELECT 'order', order_id, order_version, * FROM commits
      UNION ALL SELECT 'product', product_id, product_version, * FROM commits)
JOIN (SELECT kind, written_tables FROM kinds) USING (kind)
WHERE id <> 0;

-- The state of each row after each write, by replay. Version 0 has the checksum 0, and is not listed.
CREATE OR REPLACE TEMPORARY TABLE states AS
SELECT table_name, id, version, session, sequence, first_rank, row_number() OVER replay AS write_count,
       (sum(token) OVER replay)::bigint AS checksum,
       (sum(new_order_count) OVER replay)::bigint AS order_count,
       (sum(amount * new_order_count) OVER replay)::bigint AS total_amount,
       (sum(amount * refund_count) OVER replay)::bigint AS refunded_amount,
       (sum(amount * toggle_count) OVER replay)::bigint AS item_count
FROM accesses WHERE is_write
WINDOW replay AS (PARTITION BY table_name, id ORDER BY version ROWS UNBOUNDED PRECEDING);

-- Every row in a reply, also of transactions that then failed. For a write, the state that it replaced.
CREATE OR REPLACE TEMPORARY TABLE observations AS
SELECT table_name, id, version - is_written::integer AS version, checksum - token * is_written::integer AS checksum,
       CASE WHEN outcome_name = 'acknowledged' THEN version ELSE version - is_written::integer END AS durable_version,
       machine, session, sequence, kind_name, start_time, end_time
FROM (SELECT *, list_contains(written_tables, table_name) AS is_written
      FROM (SELECT 'customer' AS table_name, customer_id AS id, customer_version AS version,
                   customer_checksum AS checksum, * FROM requests
            UNION ALL SELECT 'order', order_id, order_version, order_checksum, * FROM requests
            UNION ALL SELECT 'product', product_id, product_version, product_checksum, * FROM requests))
WHERE id <> 0;

-- The time span of the commits that each snapshot is the first to contain, by the clock of each client machine.
CREATE OR REPLACE TEMPORARY TABLE commit_spans AS
SELECT machine, first_rank, max(start_time) AS last_start_time,
       min(end_time) FILTER (outcome_name = 'acknowledged') AS first_acknowledgement_time
FROM commits GROUP BY ALL;

-- What `snapshots.TOTALS` must be in each snapshot: the loaded rows plus the commits that the snapshot contains.
CREATE OR REPLACE TEMPORARY TABLE expected_totals AS
WITH changes AS (
    SELECT first_rank, unnest([
        {name: 'customers', aggregates: [0, count_if(customer_id <> 0), sum(token * sign(customer_id)),
                                         sum(amount * (new_order_count - refund_count))]},
        {name: 'products', aggregates: [0, count_if(is_product_write), sum(token * is_product_write::integer), 0]},
        {name: 'orders', aggregates: [sum(new_order_count), sum(token * sign(order_id)), sum(amount * new_order_count),
                                      sum(amount * refund_count)]},
        {name: 'order_lines', aggregates: [NULL, sum(amount * new_order_count), 0, 0]},
        {name: 'refunds', aggregates: [sum(refund_count), sum(amount * refund_count), sum(order_id * refund_count), 0]},
        {name: 'cart_items', aggregates: [sum(amount * toggle_count), sum(customer_id * amount * toggle_count), 0, 0]},
        {name: 'coupons', aggregates: [count_if(kind_name = 'claim_coupon'),
                                       sum(token * (kind_name = 'claim_coupon')::integer), 0, 0]},
        {name: 'events', aggregates: [sum(amount * (kind_name = 'load_events')::integer),
                                      sum(token * (amount * (kind_name = 'load_events')::integer)), 0, 0]}
    ], recursive := true)
    FROM commits
    JOIN (SELECT kind, list_contains(written_tables, 'product') AS is_product_write FROM kinds) USING (kind)
    GROUP BY first_rank
    UNION ALL
    SELECT 0, unnest([
        {name: 'customers', aggregates: [customer_count, 0, 0, 0]},
        {name: 'products', aggregates: [product_count, 0, 0, 0]},
        {name: 'orders', aggregates: [order_count, 0, order_count * 10000, 0]},
        {name: 'order_lines', aggregates: [NULL, order_count * 10000, 0, 0]},
        {name: 'refunds', aggregates: [0, 0, 0, 0]},
        {name: 'cart_items', aggregates: [0, 0, 0, 0]},
        {name: 'coupons', aggregates: [0, 0, 0, 0]},
        {name: 'events', aggregates: [0, 0, 0, 0]}
    ], recursive := true)
    FROM (SELECT *, customer_count::bigint * orders_per_customer AS order_count FROM final_parameters)
)
SELECT rank, name, [sum(aggregates[1]), sum(aggregates[2]), sum(aggregates[3]), sum(aggregates[4])] AS aggregates
FROM ranked_snapshots JOIN changes ON first_rank <= rank GROUP BY ALL;
