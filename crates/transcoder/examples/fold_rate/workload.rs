//! The log records of the reference workload's standard mix, without PostgreSQL.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waterline_types::record::CatalogChange;
use waterline_types::{
    Column, ColumnType, Commit, KeyBuilder, Lsn, Record, Replaced, RowBuilder, SortOrder, TableDescriptor, TableId,
    Value, Write, WriteBatchBuilder,
};

pub const CUSTOMERS: TableId = TableId(64);
pub const ORDERS: TableId = TableId(65);
const ORDERS_BY_CUSTOMER: TableId = TableId(66);
const ORDER_LINES: TableId = TableId(67);
const REFUNDS: TableId = TableId(68);
/// Status updates and most refunds go to one of this many newest orders: four for each of 5,000 clients.
const RECENT_ORDER_COUNT: usize = 20_000;

pub struct Workload {
    pub lsn: Lsn,
    /// The LSN of each row's live version, by id.
    pub order_lsns: Vec<Lsn>,
    pub customer_lsns: Vec<Lsn>,
    history_order_count: usize,
    random: SmallRng,
    writes: WriteBatchBuilder,
}

fn describe_table(id: TableId, column_codes: &str) -> CatalogChange {
    let get_type = |code| match code {
        'l' => ColumnType::Int64,
        'i' => ColumnType::Int32,
        'd' => ColumnType::Decimal { precision: 12, scale: 2 },
        't' => ColumnType::TimestampTz,
        _ => ColumnType::Text,
    };
    let columns = column_codes.char_indices().map(|(index, code)| Column::new(format!("c{index}"), get_type(code)));
    CatalogChange::PutTable(TableDescriptor { id, columns: columns.collect(), ..Default::default() })
}

impl Workload {
    pub fn new(history_order_count: usize) -> Self {
        let (order_lsns, customer_lsns, writes) = Default::default();
        let random = SmallRng::from_os_rng();
        Self { lsn: Lsn::ZERO, order_lsns, customer_lsns, history_order_count, random, writes }
    }

    pub fn is_loading(&self) -> bool {
        self.order_lsns.len() < self.history_order_count
    }

    pub fn generate_record(&mut self) -> Record {
        self.lsn = self.lsn.next();
        let mut commit = Commit::default();
        if self.lsn == Lsn(1) {
            let tables = [CUSTOMERS, ORDERS, ORDERS_BY_CUSTOMER, ORDER_LINES, REFUNDS].into_iter();
            let column_codes = ["liddssss", "llttisddddssss", "", "liiiid", "lltid"];
            commit.catalog_changes = tables.zip(column_codes).map(|(id, codes)| describe_table(id, codes)).collect();
        } else if self.customer_lsns.len() < self.history_order_count / 10 {
            self.write_customer(self.customer_lsns.len());
        } else if self.is_loading() {
            (0..10).for_each(|_| self.place_order(false));
        } else {
            let recent_order = self.order_lsns.len() - self.random.random_range(1..=RECENT_ORDER_COUNT);
            match self.random.random_range(0..100) {
                0..70 => self.place_order(true),
                70..95 => self.write_order(recent_order),
                95..99 => self.refund_order(recent_order),
                _ => {
                    let old_order = self.random.random_range(0..self.history_order_count);
                    self.refund_order(old_order);
                }
            }
        }
        Record::Commit(Commit { writes: self.writes.finish(), ..commit })
    }

    fn choose_customer(&mut self) -> usize {
        let count = self.customer_lsns.len();
        let rank = 100.0 * (1.0 + count as f64 / 100.0).powf(self.random.random()) - 100.0;
        rank as usize * 2_654_435_761 % count
    }

    fn place_order(&mut self, updates_customer: bool) {
        let (order, customer) = (self.order_lsns.len(), self.choose_customer());
        if updates_customer {
            self.write_customer(customer);
        }
        self.write_order(order);
        self.write_row(ORDERS_BY_CUSTOMER, &[customer, order], Replaced::Nothing, &[], &[]);
        for line in 1..=self.random.random_range(1..=5) {
            let [quantity, product, price] = [3, 20_000, 30_000].map(|limit| self.random.random_range(1..=limit));
            let numbers = [order as i64, line as i64, quantity, product, 0, price];
            self.write_row(ORDER_LINES, &[order, line], Replaced::Nothing, &numbers, &[]);
        }
    }

    fn refund_order(&mut self, order: usize) {
        let customer = self.choose_customer();
        self.write_customer(customer);
        self.write_order(order);
        let numbers = [self.lsn.0 as i64, order as i64, self.get_time(), 3, self.random.random_range(0..50_000)];
        self.write_row(REFUNDS, &[self.lsn.0 as usize], Replaced::Nothing, &numbers, &[]);
    }

    fn get_time(&self) -> i64 {
        1_700_000_000_000_000 + self.lsn.0 as i64 * 5
    }

    fn write_customer(&mut self, id: usize) {
        let replaced = replace_version(&mut self.customer_lsns, id, self.lsn);
        let numbers = [id as i64, self.random.random_range(0..500), self.random.random_range(0..9_000_000), 0];
        let (email, address) = (format!("customer{id}@example.com"), self.generate_address());
        self.write_row(CUSTOMERS, &[id], replaced, &numbers, &[(4, "USD"), (5, "north"), (6, &email), (7, &address)]);
    }

    fn write_order(&mut self, id: usize) {
        let replaced = replace_version(&mut self.order_lsns, id, self.lsn);
        let (customer, time, amount) = (self.choose_customer(), self.get_time(), self.random.random_range(0..200_000));
        let numbers = [id as i64, customer as i64, time, time, 3, amount, amount * 8 / 100, amount * 108 / 100, 0];
        let (address, reference) = (self.generate_address(), format!("pay_{:x}", self.random.random::<u64>()));
        let texts = [(5, "placed"), (10, "USD"), (11, "north"), (12, &address), (13, &reference)];
        self.write_row(ORDERS, &[id], replaced, &numbers, &texts);
    }

    fn generate_address(&mut self) -> String {
        let [number, street, town] = [9999, 64_000, 64_000].map(|limit| self.random.random_range(0..limit));
        format!("{number} Ashford{street:x} Street, Kenwood{town:x}, north")
    }

    /// `texts` have their column positions, and `numbers` fill the other columns.
    fn write_row(
        &mut self,
        table: TableId,
        ids: &[usize],
        replaced: Replaced,
        numbers: &[i64],
        texts: &[(usize, &str)],
    ) {
        let (mut key, mut row) = (KeyBuilder::new(), RowBuilder::new());
        ids.iter().for_each(|&id| _ = key.push_int(id as i64, SortOrder::ASCENDING));
        let mut values: Vec<Value> = numbers.iter().map(|&number| Value::Int(number)).collect();
        texts.iter().for_each(|&(position, text)| values.insert(position, Value::Bytes(text.as_bytes())));
        values.into_iter().for_each(|value| _ = row.push(value));
        self.writes.push(Write::new(table, key.as_bytes(), replaced, Some(row.as_bytes())));
    }
}

fn replace_version(lsns: &mut Vec<Lsn>, id: usize, lsn: Lsn) -> Replaced {
    if id == lsns.len() {
        lsns.push(lsn);
        return Replaced::Nothing;
    }
    Replaced::Version(std::mem::replace(&mut lsns[id], lsn))
}
