//! The commits of the reference workload's standard mix, without PostgreSQL.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waterline_columnar::View;
use waterline_columnar::manifest::Manifest;
use waterline_types::{
    Commit, KeyBuilder, Lsn, Record, Replaced, RowBuilder, SortOrder, TableId, Value, Write, WriteBatchBuilder,
};

/// Status updates and most refunds go to one of this many newest orders: four for each of 5,000 clients.
const RECENT_ORDER_COUNT: usize = 20_000;

#[derive(Clone, Copy)]
pub struct Tables {
    pub customers: TableId,
    pub orders: TableId,
    orders_by_customer: TableId,
    order_lines: TableId,
    refunds: TableId,
}

pub struct Workload {
    pub tables: Tables,
    pub customer_count: usize,
    pub order_count: usize,
    history_order_count: usize,
    lsn: Lsn,
    /// Of the customers that were not written since.
    history_lsn: Lsn,
    /// The LSN of each known row's live version, by id.
    order_lsns: HashMap<usize, Lsn>,
    customer_lsns: HashMap<usize, Lsn>,
    /// The old orders that are to be refunded.
    old_orders: Vec<usize>,
    random: SmallRng,
    writes: WriteBatchBuilder,
}

impl Workload {
    /// `manifest` must have a computed history that no transaction has changed.
    pub fn new(manifest: &Manifest) -> Result<Self> {
        let find_table = |name: &str| {
            let table = manifest.control.tables.values().find(|table| table.name == name);
            table.map(|table| table.id).with_context(|| format!("manifest {} has no table {name}", manifest.number))
        };
        let tables = Tables {
            customers: find_table("customers")?,
            orders: find_table("orders")?,
            orders_by_customer: find_table("orders_customer_id_index")?,
            order_lines: find_table("order_lines")?,
            refunds: find_table("refunds")?,
        };
        let [customers, orders] = [tables.customers, tables.orders].map(|table| manifest.tables.get(&table));
        let (customers, orders) = customers.zip(orders).context("the cluster has no history")?;
        let mut lsns = customers.get_data_files().values().flat_map(|file| [file.info.min_lsn, file.info.max_lsn]);
        let history_lsn = lsns.next().context("customers has no data file")?;
        ensure!(lsns.all(|lsn| lsn == history_lsn), "customers has changed since LSN {history_lsn}");
        Ok(Self {
            tables,
            customer_count: customers.get_live_row_count() as usize,
            order_count: orders.get_live_row_count() as usize,
            history_order_count: orders.get_live_row_count() as usize,
            lsn: manifest.watermark,
            history_lsn,
            order_lsns: HashMap::new(),
            customer_lsns: HashMap::new(),
            old_orders: Vec::new(),
            random: SmallRng::from_os_rng(),
            writes: WriteBatchBuilder::default(),
        })
    }

    /// Chooses `count` orders of the history for the next refunds, and reads their LSNs.
    pub async fn choose_old_orders(&mut self, view: &View, count: usize) -> Result<()> {
        self.old_orders = (0..count).map(|_| self.random.random_range(1..=self.history_order_count)).collect();
        for ids in self.old_orders.chunks(128) {
            let encode_key = |&id| KeyBuilder::new().push_int(id as i64, SortOrder::ASCENDING).to_bytes();
            let rows = view.get_rows(self.tables.orders, &Vec::from_iter(ids.iter().map(encode_key))).await?;
            for (&id, row) in ids.iter().zip(rows) {
                self.order_lsns.insert(id, row.with_context(|| format!("order {id} is missing"))?.lsn);
            }
        }
        Ok(())
    }

    pub fn generate_record(&mut self) -> (Lsn, Record) {
        self.lsn = self.lsn.next();
        let recent_count = (self.order_count - self.history_order_count).min(RECENT_ORDER_COUNT);
        let recent_order = self.order_count - self.random.random_range(0..recent_count.max(1));
        match self.random.random_range(0..100) {
            percentile if percentile < 70 || recent_count == 0 => self.place_order(),
            70..95 => self.write_order(recent_order),
            95..99 => self.refund_order(recent_order),
            _ => {
                let order = self.old_orders.pop().unwrap_or(recent_order);
                self.refund_order(order);
            }
        }
        (self.lsn, Record::Commit(Commit { writes: self.writes.finish(), ..Commit::default() }))
    }

    fn choose_customer(&mut self) -> usize {
        let rank = 100.0 * (1.0 + self.customer_count as f64 / 100.0).powf(self.random.random()) - 100.0;
        rank as usize * 1_327_217_609 % self.customer_count + 1
    }

    fn place_order(&mut self) {
        self.order_count += 1;
        let (order, customer) = (self.order_count, self.choose_customer());
        self.write_customer(customer);
        self.write_order(order);
        self.write_row(self.tables.orders_by_customer, &[customer, order], Replaced::Nothing, &[], &[]);
        for line in 1..=self.random.random_range(1..=5) {
            let [quantity, product, price] = [3, 20_000, 30_000].map(|limit| self.random.random_range(1..=limit));
            let numbers = [order as i64, line as i64, quantity, product, 0, price];
            self.write_row(self.tables.order_lines, &[order, line], Replaced::Nothing, &numbers, &[]);
        }
    }

    fn refund_order(&mut self, order: usize) {
        let (customer, id) = (self.choose_customer(), self.history_order_count + self.lsn.0 as usize);
        self.write_customer(customer);
        self.write_order(order);
        let numbers = [id as i64, order as i64, self.get_time(), 3, self.random.random_range(0..50_000)];
        self.write_row(self.tables.refunds, &[id], Replaced::Nothing, &numbers, &[]);
    }

    fn get_time(&self) -> i64 {
        1_700_000_000_000_000 + self.lsn.0 as i64 * 5
    }

    fn write_customer(&mut self, id: usize) {
        let replaced = Replaced::Version(self.customer_lsns.insert(id, self.lsn).unwrap_or(self.history_lsn));
        let numbers = [id as i64, self.random.random_range(0..500), self.random.random_range(0..9_000_000), 0];
        let (email, address) = (format!("customer{id}@example.com"), self.generate_address());
        self.write_row(
            self.tables.customers,
            &[id],
            replaced,
            &numbers,
            &[(4, "USD"), (5, "north"), (6, &email), (7, &address)],
        );
    }

    fn write_order(&mut self, id: usize) {
        let replaced = self.order_lsns.insert(id, self.lsn).map_or(Replaced::Nothing, Replaced::Version);
        let (customer, time, amount) = (self.choose_customer(), self.get_time(), self.random.random_range(0..200_000));
        let numbers = [id as i64, customer as i64, time, time, 3, amount, amount * 8 / 100, amount * 108 / 100, 0];
        let (address, reference) = (self.generate_address(), format!("pay_{:x}", self.random.random::<u64>()));
        let texts = [(5, "placed"), (10, "USD"), (11, "north"), (12, &address), (13, &reference)];
        self.write_row(self.tables.orders, &[id], replaced, &numbers, &texts);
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
