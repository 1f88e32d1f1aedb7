-- Each view lists the violations of one property, and is empty if the property holds. Times are in microseconds.

CREATE OR REPLACE TEMPORARY MACRO get_skew(machine, other_machine) AS
CASE WHEN machine = other_machine THEN 0 ELSE getvariable('clock_skew') END;

-- Outcomes

CREATE OR REPLACE TEMPORARY VIEW violation_lost_write AS
FROM requests ANTI JOIN final_receipts USING (session, sequence) WHERE is_write AND outcome_name = 'acknowledged';

CREATE OR REPLACE TEMPORARY VIEW violation_duplicate_write AS
SELECT session, sequence, count(*) AS receipt_count FROM final_receipts GROUP BY ALL HAVING receipt_count > 1;

CREATE OR REPLACE TEMPORARY VIEW violation_refused_or_unsent_write AS
FROM final_receipts ANTI JOIN (FROM requests WHERE is_write AND outcome_name <> 'refused') USING (session, sequence);

CREATE OR REPLACE TEMPORARY VIEW violation_reply_differs_from_commit AS
FROM requests AS o JOIN final_receipts AS r USING (session, sequence)
WHERE (outcome_name = 'acknowledged' OR o.customer_id + o.order_id + o.product_id <> 0)
  AND (o.customer_id, o.customer_version, o.order_id, o.order_version, o.product_id, o.product_version, o.amount)
   <> (r.customer_id, r.customer_version, r.order_id, r.order_version, r.product_id, r.product_version, r.amount);

-- P0001 is the refund of 0 percent. A deadlock is impossible, because the transactions lock in one order.
CREATE OR REPLACE TEMPORARY VIEW violation_undocumented_error AS
FROM errors
WHERE (client <> 'analytics' OR code = 'unexpected')
  AND NOT regexp_full_match(code, '08...|57P0[1235]|40001|53100|58000|58030|P0001|timeout|claimed|conflict')
  AND NOT (client = 'postgres' AND code = '72000');

-- The roles whose faults explain each error. A fault of the client's own compute node explains those with 'compute'.
CREATE OR REPLACE TEMPORARY TABLE error_causes AS FROM (VALUES
    ('0800[036]|57P0[125]', ['compute']),
    ('08001|08007|57P03|40001|58000|72000', ['compute', 'log', 'pageserver']),
    ('58030', ['object-store']),
    ('53100', ['disk-budget']),
    ('analytics', ['log', 'pageserver', 'transcoder', 'metadata', 'query', 'object-store'])
) AS error_causes (code_pattern, roles);

-- Only a local run records its faults. A `node_name` can also be a role, which stands for each of its nodes.
CREATE OR REPLACE TEMPORARY VIEW violation_error_without_cause AS
SELECT e.* FROM errors AS e
JOIN error_causes ON regexp_full_match(CASE client WHEN 'analytics' THEN client ELSE code END, code_pattern)
WHERE EXISTS (FROM faults)
  AND NOT ((code = '72000' OR client = 'analytics') AND e.end_time - e.start_time > getvariable('retention'))
  -- The position of an attachment may be nearly stale when it is made.
  AND NOT (client = 'analytics' AND message LIKE '%position N is stale%')
  AND NOT EXISTS (
      FROM faults AS f
      WHERE f.start_time <= e.end_time AND e.start_time <= f.end_time
        AND list_contains(roles, regexp_replace(node_name, '-\d+$', ''))
        AND (node_name NOT LIKE 'compute-%' OR node_name = 'compute-' || compute_index));

-- The faults were repaired before the end of the record, and yet a compute node commits nothing in its last 30 s.
CREATE OR REPLACE TEMPORARY VIEW violation_compute_node_did_not_recover AS
SELECT machine, compute_index FROM requests
JOIN (SELECT machine, max(start_time) AS stop_time FROM operations GROUP BY ALL) USING (machine)
GROUP BY ALL HAVING NOT bool_or(is_write AND outcome_name = 'acknowledged' AND end_time > stop_time - 30e6);

-- Constraints and definitions

CREATE OR REPLACE TEMPORARY VIEW violation_key_inserted_twice AS
SELECT amount AS coupon_id FROM commits WHERE kind_name = 'claim_coupon' GROUP BY ALL HAVING count(*) > 1;

-- A claim that failed with 23505 has the negated coupon as its amount. No claim that began before its end committed.
CREATE OR REPLACE TEMPORARY VIEW violation_false_duplicate AS
FROM (FROM requests WHERE kind_name = 'claim_coupon' AND amount < 0) AS o
ANTI JOIN (FROM commits WHERE kind_name = 'claim_coupon') AS c
    ON c.amount = -o.amount AND c.start_time < o.end_time + get_skew(c.machine, o.machine);

CREATE OR REPLACE TEMPORARY VIEW violation_write_skew AS
SELECT amount FROM commits WHERE kind_name = 'advance_counter' GROUP BY ALL HAVING count(*) > 1;

-- Also counts the values of transactions that rolled back.
CREATE OR REPLACE TEMPORARY VIEW violation_sequence_value_issued_twice AS
SELECT order_id FROM requests WHERE new_order_count = 1 AND order_id <> 0 GROUP BY ALL HAVING count(*) > 1;

CREATE OR REPLACE TEMPORARY VIEW violation_stale_definition AS FROM definitions WHERE actual IS DISTINCT FROM expected;

-- Rows

CREATE OR REPLACE TEMPORARY VIEW violation_lost_update AS FROM states WHERE version <> write_count;

CREATE OR REPLACE TEMPORARY VIEW violation_uncommitted_read AS
FROM observations AS o LEFT JOIN states AS s USING (table_name, id, version)
WHERE o.checksum IS DISTINCT FROM CASE WHEN version = 0 THEN 0 ELSE s.checksum END;

-- An operation saw an older version than one that had been returned before it began. `clock` is one machine, or -1
-- for the comparison of all machines.
CREATE OR REPLACE TEMPORARY VIEW violation_stale_read AS
WITH timed AS (
    SELECT *, machine AS clock, start_time AS earliest_time FROM observations
    UNION ALL
    SELECT *, -1, start_time - getvariable('clock_skew') FROM observations
    WHERE (SELECT count(DISTINCT machine) FROM operations) > 1
), returned AS (
    SELECT clock, table_name, id, end_time,
           max(durable_version) OVER (PARTITION BY clock, table_name, id ORDER BY end_time) AS returned_version
    FROM timed
)
SELECT o.*, returned_version, r.end_time AS returned_time
FROM timed AS o ASOF JOIN returned AS r
    ON r.clock = o.clock AND r.table_name = o.table_name AND r.id = o.id AND r.end_time < o.earliest_time
WHERE o.version < returned_version;

-- One statement saw a transaction's write of an order without its write of the customer, or the reverse.
CREATE OR REPLACE TEMPORARY VIEW violation_fractured_read AS
FROM requests AS o JOIN commits AS c USING (order_id, customer_id)
WHERE o.kind_name = 'read_order'
  AND (c.order_version <= o.order_version) <> (c.customer_version <= o.customer_version);

CREATE OR REPLACE TEMPORARY VIEW violation_index_differs_from_table AS
FROM requests AS o
LEFT JOIN states AS s ON s.table_name = 'customer' AND s.id = o.customer_id AND s.version = o.customer_version
WHERE kind_name = 'count_orders' AND o.customer_id <> 0
  AND o.amount <> coalesce(s.order_count, 0) + (SELECT orders_per_customer FROM final_parameters);

-- toggle_cart did not see the write of the previous holder of the customer's lock.
CREATE OR REPLACE TEMPORARY VIEW violation_stale_read_after_lock AS
FROM states WHERE table_name = 'customer' AND item_count NOT IN (0, 1);

CREATE OR REPLACE TEMPORARY VIEW violation_final_row_differs_from_replay AS
WITH stored AS (
    SELECT 'customer' AS table_name, customer_id AS id, version, checksum, balance * 100 AS amount FROM final_customers
    UNION ALL SELECT 'order', order_id, version, checksum, refunded_amount * 100 FROM final_orders
    UNION ALL SELECT 'product', product_id, version, checksum, 0 FROM final_products
), replayed AS (
    SELECT table_name, id, version, checksum,
           CASE table_name WHEN 'customer' THEN total_amount - refunded_amount
                           WHEN 'order' THEN refunded_amount ELSE 0 END AS amount
    FROM states SEMI JOIN (SELECT table_name, id, max(version) AS version FROM states GROUP BY ALL)
        USING (table_name, id, version)
)
FROM stored AS s FULL JOIN replayed AS r USING (table_name, id)
WHERE (s.version, s.checksum, s.amount)
      IS DISTINCT FROM (coalesce(r.version, 0), coalesce(r.checksum, 0), coalesce(r.amount, 0));

-- No transaction changes an address, but each update copies it, also from a cached, cold or handed-over row.
CREATE OR REPLACE TEMPORARY VIEW violation_untouched_column_changed AS
SELECT 'customer' AS table_name, customer_id AS id FROM final_customers WHERE address <> md5(customer_id::text)
UNION ALL
SELECT 'order', order_id FROM final_orders, final_parameters
WHERE address <> md5((CASE WHEN order_id <= customer_count * orders_per_customer THEN order_id ELSE customer_id END)::text);

-- Snapshots

CREATE OR REPLACE TEMPORARY VIEW snapshot_headers AS SELECT * EXCLUDE (receipts, totals) FROM ranked_snapshots;

-- A snapshot's receipts of one session are not all of that session's commits up to some sequence number.
CREATE OR REPLACE TEMPORARY VIEW violation_snapshot_has_gap AS
FROM snapshot_sessions
ANTI JOIN (SELECT session, sequence, count(*) OVER prefix AS commit_count, sum(sequence) OVER prefix AS sequence_sum,
                  sum(amount) OVER prefix AS amount_sum
           FROM commits WINDOW prefix AS (PARTITION BY session ORDER BY sequence ROWS UNBOUNDED PRECEDING))
    USING (session, sequence, commit_count, sequence_sum, amount_sum)
JOIN (SELECT rank, reader, engine, lsn FROM snapshot_headers) USING (rank);

-- A snapshot has a part of a transaction, or counts a row twice. A NULL aggregate is not predicted.
CREATE OR REPLACE TEMPORARY VIEW violation_snapshot_totals_differ AS
SELECT rank, reader, engine, lsn, name, s.aggregates AS actual, e.aggregates AS expected
FROM expected_totals AS e
LEFT JOIN (SELECT rank, unnest(totals, recursive := true) FROM ranked_snapshots) AS s USING (rank, name)
JOIN snapshot_headers USING (rank)
WHERE actual IS NULL OR list_bool_or([actual[i] <> expected[i] FOR i IN range(1, 5)]);

CREATE OR REPLACE TEMPORARY VIEW violation_snapshots_diverge AS
FROM snapshot_sessions AS earlier
LEFT JOIN snapshot_sessions AS later ON later.rank = earlier.rank + 1 AND later.session = earlier.session
WHERE earlier.rank < (SELECT max(rank) FROM ranked_snapshots) AND coalesce(later.sequence, 0) < earlier.sequence;

-- A snapshot has a transaction, but not the one that wrote a version that it read or replaced.
CREATE OR REPLACE TEMPORARY VIEW violation_snapshot_lacks_dependency AS
FROM accesses AS a
JOIN states AS s ON s.table_name = a.table_name AND s.id = a.id AND s.version = a.version - a.is_write::integer
WHERE s.first_rank > a.first_rank;

-- A snapshot has a transaction, but not one that was acknowledged before that one began.
CREATE OR REPLACE TEMPORARY VIEW violation_commit_order_contradicts_time AS
FROM commit_spans AS present JOIN commit_spans AS absent ON absent.first_rank > present.first_rank
WHERE absent.first_acknowledgement_time < present.last_start_time - get_skew(absent.machine, present.machine);

-- How long before the start of each snapshot the first commit that it lacks was acknowledged, at least.
CREATE OR REPLACE TEMPORARY VIEW snapshot_lags AS
SELECT s.*, max(start_time - first_acknowledgement_time - get_skew(c.machine, s.machine)) AS lag
FROM snapshot_headers AS s JOIN commit_spans AS c ON first_rank > rank GROUP BY ALL;

CREATE OR REPLACE TEMPORARY VIEW violation_stale_snapshot AS
FROM snapshot_lags WHERE lag > 0 AND (engine <> 'duckdb' OR reader = 'final');

CREATE OR REPLACE TEMPORARY VIEW violation_stale_catalog AS
FROM snapshot_lags WHERE engine = 'duckdb' AND lag > getvariable('max_staleness');

CREATE OR REPLACE TEMPORARY VIEW violation_snapshot_goes_back AS
FROM snapshot_headers AS a JOIN snapshot_headers AS b ON b.commit_count < a.commit_count
WHERE b.lsn >= a.lsn OR (b.engine <> 'duckdb' AND a.end_time < b.start_time - get_skew(a.machine, b.machine));
