-- A checkout in the statements of an ORM. pgbench sends them, since an ORM's own CPU time would limit the rate.
\set customer random(10000000, 10099999)
\set product random(20000000, 20019999)
BEGIN;
SELECT id, email, order_count FROM shop_customer WHERE id = ':customer-0000-4000-8000-000000000000'::uuid LIMIT 21;
SELECT price, stock FROM shop_product WHERE id = ':product-0000-4000-8000-000000000000'::uuid LIMIT 21 FOR UPDATE \gset
INSERT INTO shop_order (customer_id, status, created_at)
VALUES (':customer-0000-4000-8000-000000000000'::uuid, 'new', now()) RETURNING id AS order_id \gset
INSERT INTO shop_item (order_id, product_id, price)
VALUES (':order_id'::uuid, ':product-0000-4000-8000-000000000000'::uuid, :price) RETURNING id;
\set new_stock :stock - 1
UPDATE shop_product SET stock = :new_stock WHERE id = ':product-0000-4000-8000-000000000000'::uuid;
UPDATE shop_order SET status = 'paid' WHERE id = ':order_id'::uuid;
COMMIT;
