//! The commits of the standard mix, with the rows, cached reads and increments that a compute node submits for them.

use std::io::Write as _;
use std::sync::Arc;
use std::time::SystemTime;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waterline_protocol::marks::{Conditions, MAX_MARK_WAIT_MS, RowLock, SubmitConditional};
use waterline_protocol::page::LockMode;
use waterline_types::increment::{ColumnChange, Increment};
use waterline_types::key::hash_table_key;
use waterline_types::record::CatalogChange;
use waterline_types::validation_set::{CachedRead, CachedReads};
use waterline_types::{
    ColumnMask, Commit, Epoch, KeyBuilder, Lsn, Replaced, RowBuilder, ShardId, SortOrder, TableDescriptor, TableId,
    TransactionId, ValidationSet, Value, Write, WriteBatchBuilder,
};

use crate::customers::{COUNTER_POSITION, Customers};

/// Has the lowest id, so its write is the first of a commit.
pub const CUSTOMERS: TableId = TableId(20_000);
const PRODUCTS: TableId = TableId(20_001);
const ORDERS: TableId = TableId(20_002);
const ORDERS_BY_CUSTOMER: TableId = TableId(20_003);
const ORDER_LINES: TableId = TableId(20_004);
const REFUNDS: TableId = TableId(20_005);
const PRODUCT_COUNT: i64 = 20_000;
const FIRST_ORDER_ID: i64 = 48_000_000_000;
/// A prime that scatters the frequent customers over the ids.
const CUSTOMER_MULTIPLIER: i64 = 1_000_000_007;
const MARKETS: [[&str; 2]; 3] = [["EUR", "europe"], ["USD", "americas"], ["GBP", "europe"]];

pub fn list_table_creations() -> Vec<CatalogChange> {
    let describe_table = |id| TableDescriptor { id: TableId(id), name: format!("t{id}"), ..TableDescriptor::default() };
    (CUSTOMERS.0..=REFUNDS.0).map(describe_table).map(CatalogChange::PutTable).collect()
}

pub struct Generator {
    customers: Arc<Customers>,
    schema_lsn: Lsn,
    random: SmallRng,
    last_id: i64,
    id_step: i64,
    row: RowBuilder,
    text: Vec<u8>,
}

/// A commit that is being built. Its writes must be added in the order of their tables and keys.
struct Draft {
    commit: Commit,
    writes: WriteBatchBuilder,
    validation_set: Box<ValidationSet>,
    reads: CachedReads,
    cache_lsn: Lsn,
    is_lock_free: bool,
    conditions: Conditions,
}

fn encode_key(components: &[i64]) -> KeyBuilder {
    let mut key = KeyBuilder::new();
    components.iter().for_each(|&component| _ = key.push_int(component, SortOrder::ASCENDING));
    key
}

impl Draft {
    fn add_read(&mut self, table: TableId, id: i64, columns: ColumnMask) {
        let key_hash = hash_table_key(table, encode_key(&[id]).as_bytes());
        self.reads.rows.push(CachedRead { table, key_hash, columns, valid_lsn: self.cache_lsn });
    }

    fn add_write(&mut self, table: TableId, key: &[i64], replaced: Replaced, row: &[u8]) {
        let key = encode_key(key);
        self.writes.push(Write::new(table, key.as_bytes(), replaced, Some(row)));
        if !self.commit.tables.contains(&table) {
            self.commit.tables.push(table);
        }
        if replaced != Replaced::Nothing {
            let mode = if table == CUSTOMERS { LockMode::Increment } else { LockMode::NoKeyUpdate };
            self.conditions.locks.push(RowLock { table, key_hash: hash_table_key(table, key.as_bytes()), mode });
        }
        // An inserted key has a reservation.
        let (lock_epoch, is_deferred) =
            ((ShardId::for_key(key.as_bytes()), Epoch(0)), self.is_lock_free && replaced != Replaced::Nothing);
        if !is_deferred && !self.commit.lock_epochs.contains(&lock_epoch) {
            self.commit.lock_epochs.push(lock_epoch);
        }
    }
}

impl Generator {
    pub fn new(customers: Arc<Customers>, schema_lsn: Lsn, seed: u64, gateway_index: u32, gateway_count: u32) -> Self {
        Self {
            customers,
            schema_lsn,
            random: SmallRng::seed_from_u64(seed << 32 | u64::from(gateway_index)),
            last_id: FIRST_ORDER_ID + i64::from(gateway_index),
            id_step: gateway_count.into(),
            row: RowBuilder::new(),
            text: Vec::new(),
        }
    }

    /// 70% place an order, 25% update an order's status, and 5% refund one. `cache_lsn` is the row cache's position.
    /// The conditions have the locks of the updated rows, also if the commit is not to be lock-free.
    pub fn generate_commit(
        &mut self,
        transaction: TransactionId,
        cache_lsn: Lsn,
        is_lock_free: bool,
    ) -> SubmitConditional {
        let schema_lsn = self.schema_lsn;
        let mut draft = Draft {
            commit: Commit { transaction, schema_lsn, ..Commit::default() },
            writes: WriteBatchBuilder::with_capacity(512),
            validation_set: Box::new(ValidationSet { can_renew_epochs: true, ..ValidationSet::default() }),
            reads: CachedReads { schema_lsn, ..CachedReads::default() },
            cache_lsn,
            is_lock_free,
            conditions: Conditions { max_wait_ms: MAX_MARK_WAIT_MS, ..Conditions::default() },
        };
        let customer_id = self.choose_customer();
        match self.random.random_range(0..100) {
            0..70 => self.place_order(&mut draft, customer_id),
            70..95 => _ = self.update_order(&mut draft, customer_id),
            _ => self.refund_order(&mut draft, customer_id),
        }
        draft.validation_set.cached_reads = Some(draft.reads);
        let commit =
            Commit { writes: draft.writes.finish(), validation_set: Some(draft.validation_set), ..draft.commit };
        SubmitConditional { commit, conditions: draft.conditions, is_first_attempt: true }
    }

    /// The distribution is that of `workload/function/place_order.sql`.
    fn choose_customer(&mut self) -> i64 {
        let customer_count = self.customers.get_customer_count() as i64;
        let rank = 100.0 * (1.0 + customer_count as f64 / 100.0).powf(self.random.random()) - 100.0;
        rank as i64 * CUSTOMER_MULTIPLIER % customer_count
    }

    fn allocate_id(&mut self) -> i64 {
        self.last_id += self.id_step;
        self.last_id
    }

    fn begin_row(&mut self, numbers: &[i64]) {
        self.row.clear();
        self.push_numbers(numbers);
    }

    fn push_numbers(&mut self, numbers: &[i64]) {
        numbers.iter().for_each(|&number| _ = self.row.push(Value::Int(number)));
    }

    fn push_text(&mut self, text: std::fmt::Arguments<'_>) {
        self.text.clear();
        self.text.write_fmt(text).expect("a vector accepts every write");
        self.row.push(Value::Bytes(&self.text));
    }

    fn push_location(&mut self, customer_id: i64) {
        MARKETS[customer_id as usize % MARKETS.len()]
            .iter()
            .for_each(|text| _ = self.row.push(Value::Bytes(text.as_bytes())));
        self.push_text(format_args!("{} Nettlefield Road, Town {}", customer_id % 997, customer_id % 4999));
    }

    fn increment_customer(&mut self, draft: &mut Draft, id: i64, amount: i64) {
        let version = self.customers.read_version(id, ShardId::for_key(encode_key(&[id]).as_bytes()));
        self.begin_row(&[id, version.counter + 1, version.counter * 9000 + amount, id % 9000]);
        self.push_location(id);
        self.push_text(format_args!("customer{id}@example.com"));
        draft.add_write(CUSTOMERS, &[id], Replaced::Version(version.lsn), self.row.as_bytes());
        let positions = [COUNTER_POSITION, COUNTER_POSITION + 1];
        let changes = positions.into_iter().zip([1, amount]);
        let changes =
            changes.map(|(position, delta)| (position as u16, ColumnChange::Add { delta, min: 0, max: i64::MAX }));
        let increment = Increment { write_index: 0, valid_lsn: version.valid_lsn, changes: changes.collect() };
        draft.validation_set.increments.push(increment);
        draft.validation_set.changed_columns.push(ColumnMask::for_updated_columns(positions));
    }

    fn build_order_row(&mut self, id: i64, customer_id: i64, line_count: i64, subtotal: i64, status: &str) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
        self.begin_row(&[id, customer_id, now, now, line_count]);
        self.row.push(Value::Bytes(status.as_bytes()));
        self.push_numbers(&[subtotal, subtotal * 8 / 100, subtotal + subtotal * 8 / 100, 0]);
        self.push_location(customer_id);
        let payment_id = self.random.random::<u64>();
        self.push_text(format_args!("pay_{payment_id:x}"));
    }

    fn place_order(&mut self, draft: &mut Draft, customer_id: i64) {
        let (id, line_count) = (self.allocate_id(), self.random.random_range(1..=5));
        let subtotal = line_count * self.random.random_range(500..20_000);
        draft.add_read(CUSTOMERS, customer_id, ColumnMask::for_columns(4..7));
        self.increment_customer(draft, customer_id, subtotal);
        self.build_order_row(id, customer_id, line_count, subtotal, "placed");
        draft.add_write(ORDERS, &[id], Replaced::Nothing, self.row.as_bytes());
        draft.add_write(ORDERS_BY_CUSTOMER, &[customer_id, id], Replaced::Nothing, &[]);
        for line_number in 1..=line_count {
            let (product_id, quantity) = (self.random.random_range(1..=PRODUCT_COUNT), self.random.random_range(1..=3));
            draft.add_read(PRODUCTS, product_id, ColumnMask::for_columns([3]));
            self.begin_row(&[id, line_number, quantity, product_id, 0, 500 + product_id * 7919 % 19_500]);
            draft.add_write(ORDER_LINES, &[id, line_number], Replaced::Nothing, self.row.as_bytes());
        }
    }

    /// Replaces a recent order, and returns its id.
    fn update_order(&mut self, draft: &mut Draft, customer_id: i64) -> i64 {
        let age = self.random.random_range(0..20_000) * self.id_step;
        let (line_count, subtotal) = (self.random.random_range(1..=5), self.random.random_range(500..100_000));
        let (id, replaced) = (self.last_id - age, Lsn(draft.cache_lsn.0.saturating_sub(age as u64).max(1)));
        self.build_order_row(id, customer_id, line_count, subtotal, "paid");
        if draft.is_lock_free {
            draft.add_read(ORDERS, id, ColumnMask::ALL);
        }
        draft.add_write(ORDERS, &[id], Replaced::Version(replaced), self.row.as_bytes());
        draft.validation_set.changed_columns.push(ColumnMask::for_updated_columns([3, 5]));
        id
    }

    fn refund_order(&mut self, draft: &mut Draft, customer_id: i64) {
        let amount = self.random.random_range(100..50_000);
        self.increment_customer(draft, customer_id, amount);
        let (order_id, id) = (self.update_order(draft, customer_id), self.allocate_id());
        self.begin_row(&[id, order_id, draft.cache_lsn.0 as i64 + (1 << 50), amount % 8, amount]);
        draft.add_write(REFUNDS, &[id], Replaced::Nothing, self.row.as_bytes());
    }
}
