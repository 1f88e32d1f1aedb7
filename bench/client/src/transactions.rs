//! The transactions of `workload/functions.sql` on the tables of `workload/schema.sql`. Amounts are in cents.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use smallvec::SmallVec;
use waterline_client::{Channel, LockMode, Origin, Row, Snapshot, Transaction, WaitPolicy};
use waterline_types::increment::ColumnChange;
use waterline_types::record::SequenceDefinition;
use waterline_types::{
    ColumnMask, ControlState, KeyBuilder, Lsn, Record, Replaced, Result, RowBuilder, RowReader, SequenceId, SortOrder,
    TableId, Value, error,
};

pub const PRODUCT_COUNT: i64 = 20_000;

/// New orders and refunds take their ids from a reserved sequence, far above those that PostgreSQL allocates.
const ID_SEQUENCE: SequenceId = SequenceId(63);
const ID_DEFINITION: SequenceDefinition =
    SequenceDefinition { start: 1 << 39, increment: 1, min_value: 1, max_value: i64::MAX, is_cyclic: false };
const IDS_PER_ALLOCATION: u32 = 4096;
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

mod customers {
    pub const ORDER_COUNT: usize = 1;
    pub const LIFETIME_SPENT: usize = 2;
    pub const LIFETIME_REFUNDED: usize = 3;
    pub const CURRENCY: usize = 4;
    pub const REGION: usize = 5;
    pub const ADDRESS: usize = 7;
}

mod products {
    pub const STOCK: usize = 2;
    pub const PRICE: usize = 3;
}

mod orders {
    pub const CUSTOMER_ID: usize = 1;
    pub const UPDATED_AT: usize = 3;
    pub const STATUS: usize = 5;
    pub const TOTAL_AMOUNT: usize = 8;
    pub const REFUNDED_AMOUNT: usize = 9;
}

#[derive(Clone, Copy)]
pub struct Tables {
    schema_lsn: Lsn,
    customers: TableId,
    products: TableId,
    orders: TableId,
    orders_by_customer: TableId,
    order_lines: TableId,
    refunds: TableId,
}

impl Tables {
    pub fn find_in(state: &ControlState) -> Result<Self> {
        let find_table = |name: &str| {
            let table = state.tables.values().find(|table| table.name == name && table.namespace == "public");
            table.map(|table| table.id).ok_or_else(|| error!(InvalidInput, "{name} is missing: load workload/ first"))
        };
        Ok(Self {
            schema_lsn: state.schema_lsn,
            customers: find_table("customers")?,
            products: find_table("products")?,
            orders: find_table("orders")?,
            orders_by_customer: find_table("orders_customer_id_index")?,
            order_lines: find_table("order_lines")?,
            refunds: find_table("refunds")?,
        })
    }
}

#[derive(Clone, Copy)]
pub struct Cart {
    pub customer_id: i64,
    pub first_product_id: i64,
    pub line_count: i64,
    pub seed: i64,
    pub is_flash_sale: bool,
}

type Values<'a> = SmallVec<[Value<'a>; 14]>;

fn encode_key(components: &[i64]) -> Bytes {
    let mut key = KeyBuilder::new();
    components.iter().fold(&mut key, |key, &component| key.push_int(component, SortOrder::ASCENDING)).to_bytes()
}

fn encode_row(values: &[Value<'_>]) -> Bytes {
    let mut row = RowBuilder::new();
    values.iter().fold(&mut row, |row, &value| row.push(value)).to_bytes()
}

fn decode_row(row: &Row) -> Result<Values<'_>> {
    RowReader::new(&row.row).collect()
}

fn get_int(values: &[Value<'_>], column: usize) -> Result<i64> {
    match values.get(column) {
        Some(&Value::Int(value)) => Ok(value),
        value => Err(error!(InvalidInput, "column {column} is {value:?}, expected an integer")),
    }
}

fn add_int(values: &mut [Value<'_>], column: usize, increment: i64) -> Result<()> {
    values[column] = Value::Int(get_int(values, column)? + increment);
    Ok(())
}

fn compute_percentage(amount: i64, percent: i64) -> i64 {
    (amount * percent + 50) / 100
}

fn get_current_time() -> Value<'static> {
    Value::Int(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64)
}

/// The clients of a session share one range of ids, as the backends of a compute node do.
pub type FreeIds = std::sync::Arc<tokio::sync::Mutex<std::ops::Range<i64>>>;

pub struct OrderSystem {
    pub transaction: Transaction<Channel>,
    tables: Tables,
    free_ids: FreeIds,
    uses_increments: bool,
}

impl OrderSystem {
    pub fn new(transaction: Transaction<Channel>, tables: Tables, free_ids: FreeIds, uses_increments: bool) -> Self {
        Self { transaction, tables, free_ids, uses_increments }
    }

    async fn allocate_id(&mut self) -> Result<i64> {
        let mut free_ids = self.free_ids.lock().await;
        if free_ids.is_empty() {
            let record = Record::AllocateSequence {
                sequence: ID_SEQUENCE,
                definition: ID_DEFINITION,
                count: IDS_PER_ALLOCATION,
            };
            let range = self.transaction.submit_record(record).await?.sequence_range;
            *free_ids = range.map_or(0..0, |range| range.first..range.first + i64::from(range.count));
        }
        free_ids.next().ok_or_else(|| error!(Internal, "the log allocated no ids"))
    }

    async fn lock_row(&mut self, table: TableId, id: i64) -> Result<Row> {
        let row =
            self.transaction.lock(table, &encode_key(&[id]), LockMode::NoKeyUpdate, WaitPolicy::Block, true).await?;
        row.ok_or_else(|| error!(InvalidInput, "table {table} has no row {id}"))
    }

    /// Adds each delta to its column, which must not become negative.
    async fn add_to_columns(&mut self, table: TableId, id: i64, deltas: &[(usize, i64)]) -> Result<()> {
        let key = encode_key(&[id]);
        let add_deltas = |row: &Row| -> Result<Bytes> {
            let mut values = decode_row(row)?;
            deltas.iter().try_for_each(|&(column, delta)| add_int(&mut values, column, delta))?;
            Ok(encode_row(&values))
        };
        if self.uses_increments
            && let Some(row) = self.transaction.read_for_increment(table, &key, ColumnMask::for_columns([]))?
        {
            let describe_change =
                |&(column, delta)| (column as u16, ColumnChange::Add { delta, min: 0, max: i64::MAX });
            let changes = deltas.iter().map(describe_change).collect();
            if self.transaction.try_increment(
                (table, &key, row.origin),
                &add_deltas(&row)?,
                changes,
                LOCK_TIMEOUT,
                0,
            )? {
                return Ok(());
            }
        }
        let row = self.lock_row(table, id).await?;
        self.transaction.update(table, key, row.origin, Some(add_deltas(&row)?), 0)
    }

    /// A waiter that needs a committed row stalls a hot row's chain, so a second attempt accepts a hand-over too.
    async fn allow_hand_over(&mut self) -> Result<()> {
        if self.transaction.is_speculating() { Ok(()) } else { self.transaction.speculate_without_cache().await }
    }

    fn update_row(&mut self, table: TableId, id: i64, origin: Origin, values: &[Value<'_>]) -> Result<()> {
        self.transaction.update(table, encode_key(&[id]), origin, Some(encode_row(values)), 0)
    }

    async fn insert_row(&mut self, table: TableId, key: &[i64], values: &[Value<'_>]) -> Result<()> {
        self.transaction.insert(table, encode_key(key), encode_row(values), 0).await
    }

    async fn commit(&mut self) -> Result<()> {
        self.transaction.commit(self.tables.schema_lsn).await.map(drop)
    }

    /// Inserts the cart's lines and returns their subtotal.
    async fn insert_lines(&mut self, order_id: i64, cart: Cart) -> Result<i64> {
        let snapshot = Snapshot::at(match self.transaction.is_speculating() {
            true => self.transaction.get_newest_known_lsn(),
            false => self.transaction.fetch_read_position().await?.lsn,
        });
        let get_product_id = |index| 1 + (cart.first_product_id - 1 + index * (cart.seed % 19_999 + 1)) % PRODUCT_COUNT;
        let keys: SmallVec<[Bytes; 5]> =
            (0..cart.line_count).map(|index| encode_key(&[get_product_id(index)])).collect();
        let mut subtotal = 0;
        let columns = ColumnMask::for_columns([products::PRICE]);
        let products = self.transaction.get_columns(self.tables.products, &keys, columns, snapshot).await?;
        for (line_number, product) in (1..).zip(products) {
            let product_id = get_product_id(line_number - 1);
            let product = product.ok_or_else(|| error!(InvalidInput, "product {product_id} does not exist"))?;
            let price = get_int(&decode_row(&product)?, products::PRICE)?;
            let quantity = 1 + (cart.seed >> (8 * line_number)) % 3;
            let is_flash_sale = i64::from(cart.is_flash_sale && line_number == 1);
            let line = [order_id, line_number, quantity, product_id, is_flash_sale, price].map(Value::Int);
            self.insert_row(self.tables.order_lines, &[order_id, line_number], &line).await?;
            subtotal += quantity * price;
        }
        Ok(subtotal)
    }

    pub async fn place_order(&mut self, cart: Cart) -> Result<i64> {
        let (tables, order_id) = (self.tables, self.allocate_id().await?);
        let subtotal = self.insert_lines(order_id, cart).await?;
        let (tax, now) = (compute_percentage(subtotal, 8), get_current_time());

        let columns = ColumnMask::for_columns([customers::CURRENCY, customers::REGION, customers::ADDRESS]);
        let snapshot = Snapshot::at(self.transaction.get_newest_known_lsn());
        let keys = [encode_key(&[cart.customer_id])];
        let customer_row = self.transaction.get_columns(tables.customers, &keys, columns, snapshot).await?.remove(0);
        let customer_row =
            customer_row.ok_or_else(|| error!(InvalidInput, "customer {} does not exist", cart.customer_id))?;
        let customer = decode_row(&customer_row)?;
        let payment_reference = format!("pay_{:x}", cart.seed);
        let mut order = Values::from_slice(&[Value::Int(order_id), Value::Int(cart.customer_id), now, now]);
        order.extend([Value::Int(cart.line_count), Value::Bytes(b"placed")]);
        order.extend([subtotal, tax, subtotal + tax, 0].map(Value::Int));
        order.extend([customers::CURRENCY, customers::REGION, customers::ADDRESS].map(|column| customer[column]));
        order.push(Value::Bytes(payment_reference.as_bytes()));
        self.insert_row(tables.orders, &[order_id], &order).await?;
        let index_key = encode_key(&[cart.customer_id, order_id]);
        self.transaction.write(tables.orders_by_customer, index_key, Replaced::Nothing, Some(Bytes::new()), 0)?;
        if !cart.is_flash_sale {
            self.allow_hand_over().await?;
        }
        let deltas = [(customers::ORDER_COUNT, 1), (customers::LIFETIME_SPENT, subtotal + tax)];
        self.add_to_columns(tables.customers, cart.customer_id, &deltas).await?;
        if cart.is_flash_sale {
            self.allow_hand_over().await?;
            let deltas = [(products::STOCK, -(1 + (cart.seed >> 8) % 3))];
            self.add_to_columns(tables.products, cart.first_product_id, &deltas).await?;
        }
        self.commit().await.map(|()| order_id)
    }

    pub async fn update_status(&mut self, order_id: i64) -> Result<()> {
        let order_row = self.lock_row(self.tables.orders, order_id).await?;
        let mut order = decode_row(&order_row)?;
        order[orders::STATUS] = Value::Bytes(match order[orders::STATUS] {
            Value::Bytes(b"placed") => b"paid",
            Value::Bytes(b"paid") => b"shipped",
            _ => b"delivered",
        });
        order[orders::UPDATED_AT] = get_current_time();
        self.update_row(self.tables.orders, order_id, order_row.origin, &order)?;
        self.commit().await
    }

    pub async fn refund_order(&mut self, order_id: i64, percent: i64, reason_code: i64) -> Result<()> {
        let (tables, refund_id, now) = (self.tables, self.allocate_id().await?, get_current_time());
        let order_row = self.lock_row(tables.orders, order_id).await?;
        let mut order = decode_row(&order_row)?;
        let balance = get_int(&order, orders::TOTAL_AMOUNT)? - get_int(&order, orders::REFUNDED_AMOUNT)?;
        let amount = compute_percentage(balance, percent);
        add_int(&mut order, orders::REFUNDED_AMOUNT, amount)?;
        order[orders::UPDATED_AT] = now;
        self.update_row(tables.orders, order_id, order_row.origin, &order)?;
        let refund = [Value::Int(refund_id), Value::Int(order_id), now, Value::Int(reason_code), Value::Int(amount)];
        self.insert_row(tables.refunds, &[refund_id], &refund).await?;
        let customer_id = get_int(&order, orders::CUSTOMER_ID)?;
        self.add_to_columns(tables.customers, customer_id, &[(customers::LIFETIME_REFUNDED, amount)]).await?;
        self.commit().await
    }
}
