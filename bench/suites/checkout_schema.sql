-- A shop as an ORM declares it: UUID keys, deferred foreign keys with indexes, and triggers.
CREATE TABLE shop_customer (id uuid PRIMARY KEY, email text NOT NULL UNIQUE, order_count int NOT NULL);
CREATE TABLE shop_product (
    id uuid PRIMARY KEY, price numeric(10,2) NOT NULL, stock int NOT NULL CHECK (stock >= 0), updated_at timestamptz
);
CREATE TABLE shop_order (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    customer_id uuid NOT NULL REFERENCES shop_customer DEFERRABLE INITIALLY DEFERRED,
    status text NOT NULL,
    created_at timestamptz NOT NULL
);
CREATE INDEX ON shop_order (customer_id);
CREATE TABLE shop_item (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    order_id uuid NOT NULL REFERENCES shop_order DEFERRABLE INITIALLY DEFERRED,
    product_id uuid NOT NULL REFERENCES shop_product DEFERRABLE INITIALLY DEFERRED,
    price numeric(10,2) NOT NULL
);
CREATE INDEX ON shop_item (order_id);
CREATE INDEX ON shop_item (product_id);

CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON shop_product FOR EACH ROW EXECUTE FUNCTION set_updated_at();
CREATE FUNCTION count_order() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN UPDATE shop_customer SET order_count = order_count + 1 WHERE id = NEW.customer_id; RETURN NULL; END $$;
CREATE TRIGGER count_order AFTER INSERT ON shop_order FOR EACH ROW EXECUTE FUNCTION count_order();

-- pgbench can write these keys as literals.
INSERT INTO shop_customer
SELECT (n || '-0000-4000-8000-000000000000')::uuid, n || '@example.com', 0 FROM generate_series(10000000, 10099999) AS n;
INSERT INTO shop_product
SELECT (n || '-0000-4000-8000-000000000000')::uuid, 1 + n % 100, 1000000 FROM generate_series(20000000, 20019999) AS n;
ANALYZE shop_customer, shop_product;
