//! Arranges the rows in series, as compaction would leave them: the planner finds nothing to merge in a long history.

use waterline_columnar::sections::encode_delete_key;
use waterline_columnar::{FileName, RowLocation};
use waterline_types::{KeyBuilder, SortOrder};

use super::values::*;
use super::{AGING_DURATION_US, CART_REPETITION_COUNT, END_UNIX_US, Generator, Order};
use crate::series::{Column, Content, KeyFunction, Series};
use crate::specification::INDEX_NAME;

/// The level of each sorted run, with its share of the rows in 512ths. Four runs of one level would be merged.
const INDEX_RUNS: &[(u8, u64)] = &[
    (4, 128),
    (4, 128),
    (4, 128),
    (3, 32),
    (3, 32),
    (3, 32),
    (2, 8),
    (2, 8),
    (2, 8),
    (1, 2),
    (1, 2),
    (1, 2),
    (0, 1),
    (0, 1),
];
const REWRITE_RUNS: &[(u8, u64)] = &[(2, 128), (2, 128), (2, 128), (1, 48), (1, 48), (0, 16), (0, 16)];
const SINGLE_RUN: &[(u8, u64)] = &[(4, 512)];

/// The rows of a row group: `items` once for each of its blocks.
#[derive(Clone, Copy)]
struct Rows<T: 'static> {
    items: &'static [T],
    group_block_count: u64,
}

impl<T> Rows<T> {
    /// Returns the block and the item of a row.
    fn get_entry(&self, group: u64, row: usize) -> (u64, &'static T) {
        let (row, item_count) = (row as u32, self.items.len() as u32);
        (group * self.group_block_count + u64::from(row / item_count), &self.items[(row % item_count) as usize])
    }

    fn get_item(&self, row: usize) -> &'static T {
        self.get_entry(0, row).1
    }

    fn get_row_count(&self) -> usize {
        self.items.len() * self.group_block_count as usize
    }
}

/// An order of the customer whose orders are `customer_entries` of the run.
#[derive(Clone, Copy)]
struct IndexEntry {
    order: Order,
    customer_entries: (usize, usize),
}

#[derive(Clone, Copy, Default)]
struct CustomerTotals {
    order_count: u64,
    spent: u64,
    refunded: u64,
}

fn build_key_function<const N: usize>(get_ids: impl Fn(u64, usize) -> [u64; N] + Send + Sync + 'static) -> KeyFunction {
    Box::new(move |group, row, key: &mut KeyBuilder| {
        for id in get_ids(group, row) {
            key.push_int(id as i64, SortOrder::ASCENDING);
        }
    })
}

/// Returns the level and the items of each run that has any.
fn split_into_runs<T: Copy>(items: &[T], runs: &[(u8, u64)], get_hash: impl Fn(&T) -> u64) -> Vec<(u8, Vec<T>)> {
    let mut end = 0;
    let select_run = |&(level, share): &(u8, u64)| {
        end += share;
        (level, items.iter().copied().filter(|item| (end - share..end).contains(&(get_hash(item) % 512))).collect())
    };
    runs.iter().map(select_run).filter(|(_, items): &(u8, Vec<T>)| !items.is_empty()).collect()
}

impl Generator {
    /// The first series has the original version of every order.
    pub fn list_series(&'static self) -> Vec<Series> {
        let indexed_orders: Vec<_> = self.orders.iter().map(|order| (0, *order)).collect();
        let mut series = vec![self.build_orders(indexed_orders, None), self.build_lines(), self.build_customers()];
        series.extend(self.build_early_refunds());
        let index_runs = if self.parameters.is_aged { INDEX_RUNS } else { SINGLE_RUN };
        for (level, orders) in split_into_runs(&self.orders, index_runs, |order| hash_key(order.row.into(), 52)) {
            series.push(self.build_index_run(orders, level));
        }
        let rewrites: Vec<_> = (0..).zip(self.rewritten_orders.iter().copied()).collect();
        for (level, orders) in split_into_runs(&rewrites, REWRITE_RUNS, |(_, order)| hash_key(order.row.into(), 53)) {
            series.push(self.build_orders(orders, Some(level)));
        }
        series.extend((!rewrites.is_empty()).then(|| self.build_late_refunds()));
        series
    }

    /// Deletes the rewritten orders from `targets`, the files of the first series.
    pub fn build_deletes(&'static self, targets: Vec<FileName>) -> Option<Series> {
        let iter_positions = |block| self.rewritten_orders.iter().map(move |order| self.get_order_id(block, order) - 1);
        let positions: Vec<_> = (0..self.block_count / targets.len() as u64).flat_map(iter_positions).collect();
        let (key_targets, key_positions) = (targets.clone(), positions.clone());
        (!positions.is_empty()).then(|| Series {
            table_name: "orders",
            group_count: targets.len() as u64,
            group_row_count: positions.len(),
            write_key: Box::new(move |group, row, key| {
                let location = RowLocation { file: key_targets[group as usize].id, position: key_positions[row] };
                key.push_encoded(&encode_delete_key(location));
            }),
            content: Content::Deletes { positions, targets },
        })
    }

    fn repeat_items<T>(&self, items: Vec<T>) -> Rows<T> {
        Rows { group_block_count: self.count_group_blocks(items.len()), items: items.leak() }
    }

    fn build_series<T>(
        &self,
        table_name: &'static str,
        rows: Rows<T>,
        write_key: KeyFunction,
        content: Content,
    ) -> Series {
        let group_count = self.block_count / rows.group_block_count;
        Series { table_name, group_count, group_row_count: rows.get_row_count(), write_key, content }
    }

    /// With `rewrite_level`, each order comes with its index in `rewritten_orders`.
    fn build_orders(&'static self, orders: Vec<(u64, Order)>, rewrite_level: Option<u8>) -> Series {
        let mut rows = self.repeat_items(orders);
        if rewrite_level.is_none() {
            // A short history also gets several row groups.
            rows.group_block_count = 1;
        }
        let id_step = rows.group_block_count * self.block_order_count;
        let time_step = id_step * self.order_interval_us;
        let get_order = move |row| &rows.get_item(row).1;
        let get_key = move |row| u64::from(get_order(row).row);
        let get_block = move |group, row| rows.get_entry(group, row).0;
        let get_id = move |group, row| {
            let (block, (_, order)) = rows.get_entry(group, row);
            self.get_order_id(block, order)
        };
        let updated_at = match rewrite_level {
            None => Column::new_linear(time_step, move |row| self.get_updated_at(get_block(0, row), get_order(row))),
            Some(_) => Column::new_scattered(END_UNIX_US, END_UNIX_US + AGING_DURATION_US, move |group, row| {
                let (block, (index, order)) = rows.get_entry(group, row);
                self.get_late_refund_time(
                    self.get_customer_block(block, order) * self.rewritten_orders.len() as u64 + index,
                )
            }),
        };
        let get_refunded = move |order: &Order| order.early_refund + rewrite_level.map_or(0, |_| order.late_refund);
        let columns = vec![
            Column::new_linear(id_step, move |row| get_id(0, row)),
            Column::new_scattered(1, self.parameters.customer_count, move |group, row| {
                let (block, (_, order)) = rows.get_entry(group, row);
                self.get_customer_id(self.get_customer_block(block, order), order)
            }),
            Column::new_linear(time_step, move |row| self.get_placed_at(get_block(0, row), get_order(row))),
            updated_at,
            Column::new_integer(move |row| self.iter_lines(get_key(row)).count() as u64),
            Column::new_text(move |row| if hash_key(get_key(row), 41) % 100 < 2 { "cancelled" } else { "delivered" }),
            Column::new_integer(move |row| self.get_subtotal(get_key(row))),
            Column::new_integer(move |row| u64::from(get_order(row).total) - self.get_subtotal(get_key(row))),
            Column::new_integer(move |row| get_order(row).total.into()),
            Column::new_integer(move |row| get_refunded(get_order(row)).into()),
            Column::new_text(move |row| get_currency(get_order(row).customer_row.into())),
            Column::new_text(move |row| get_region(get_order(row).customer_row.into())),
            Column::new_text(move |row| generate_address(get_key(row))),
            Column::new_text(move |row| generate_payment_reference(get_key(row))),
        ];
        let content = Content::Rows { columns, level: rewrite_level.unwrap_or(0), is_rewrite: rewrite_level.is_some() };
        self.build_series("orders", rows, build_key_function(move |group, row| [get_id(group, row)]), content)
    }

    fn build_lines(&'static self) -> Series {
        let cart_count = self.get_cart_count();
        let lines: &[Line] = Vec::from_iter((0..cart_count).flat_map(Line::iter_cart)).leak();
        let columns = vec![
            Column::new_linear(cart_count, |row| lines[row].cart + 1),
            Column::new_integer(|row| lines[row].number),
            Column::new_integer(|row| lines[row].get_quantity()),
            Column::new_integer(|row| lines[row].get_product_id()),
            Column::new_integer(|_| 0),
            Column::new_integer(|row| lines[row].get_unit_price()),
        ];
        Series {
            table_name: "order_lines",
            group_count: self.block_count * CART_REPETITION_COUNT,
            group_row_count: lines.len(),
            write_key: build_key_function(move |group, row| {
                [group * cart_count + lines[row].cart + 1, lines[row].number]
            }),
            content: Content::Rows { columns, level: 0, is_rewrite: false },
        }
    }

    fn build_customers(&'static self) -> Series {
        let mut totals = vec![CustomerTotals::default(); self.block_customer_count as usize];
        for order in &self.orders {
            let totals = &mut totals[order.customer_row as usize];
            totals.order_count += 1;
            totals.spent += u64::from(order.total);
            totals.refunded += u64::from(order.early_refund + order.late_refund);
        }
        let rows = self.repeat_items(totals);
        let columns = vec![
            Column::new_integer(move |row| rows.get_item(row).order_count),
            Column::new_integer(move |row| rows.get_item(row).spent),
            Column::new_integer(move |row| rows.get_item(row).refunded),
            Column::new_text(|row| get_currency(row as u64 % self.block_customer_count)),
            Column::new_text(|row| get_region(row as u64 % self.block_customer_count)),
            Column::new_text(|row| generate_email(row as u64)),
            Column::new_text(|row| generate_address(row as u64)),
        ];
        self.build_numbered_series("customers", rows, 1, columns)
    }

    /// Adds a first column and a key of consecutive ids.
    fn build_numbered_series<T>(
        &self,
        table_name: &'static str,
        rows: Rows<T>,
        first_id: u64,
        mut columns: Vec<Column>,
    ) -> Series {
        let step = rows.get_row_count() as u64;
        columns.insert(0, Column::new_linear(step, move |row| first_id + row as u64));
        let write_key = build_key_function(move |group, row| [first_id + group * step + row as u64]);
        self.build_series(table_name, rows, write_key, Content::Rows { columns, level: 0, is_rewrite: false })
    }

    fn iter_early_refunds(&self) -> impl Iterator<Item = Order> {
        self.orders.iter().copied().filter(|order| order.early_refund > 0)
    }

    fn build_early_refunds(&'static self) -> Option<Series> {
        self.iter_early_refunds().next()?;
        let rows = self.repeat_items(self.iter_early_refunds().collect());
        let id_step = rows.group_block_count * self.block_order_count;
        let map_entry = move |get_value: fn(&Self, u64, &Order) -> u64| {
            move |row| get_value(self, rows.get_entry(0, row).0, rows.get_item(row))
        };
        let columns = vec![
            Column::new_linear(id_step, map_entry(Self::get_order_id)),
            Column::new_linear(id_step * self.order_interval_us, map_entry(Self::get_updated_at)),
            Column::new_integer(move |row| 1 + hash_key(rows.get_item(row).row.into(), 47) % 8),
            Column::new_integer(move |row| rows.get_item(row).early_refund.into()),
        ];
        Some(self.build_numbered_series("refunds", rows, 1, columns))
    }

    fn build_late_refunds(&'static self) -> Series {
        let rows = self.repeat_items(self.rewritten_orders.clone());
        let time_step = self.get_late_refund_time(rows.get_row_count() as u64) - END_UNIX_US;
        let columns = vec![
            Column::new_scattered(1, self.parameters.order_count, move |group, row| {
                let (customer_block, order) = rows.get_entry(group, row);
                self.get_order_id(self.get_order_block(customer_block, order), order)
            }),
            Column::new_linear(time_step, |row| self.get_late_refund_time(row as u64)),
            Column::new_integer(move |row| 1 + hash_key(rows.get_item(row).row.into(), 54) % 8),
            Column::new_integer(move |row| rows.get_item(row).late_refund.into()),
        ];
        let first_id = self.block_count * self.iter_early_refunds().count() as u64 + 1;
        self.build_numbered_series("refunds", rows, first_id, columns)
    }

    fn build_index_run(&'static self, mut orders: Vec<Order>, level: u8) -> Series {
        orders.sort_by_key(|order| (order.customer_row, order.block_offset, order.row));
        let mut entries = Vec::with_capacity(orders.len());
        for orders in orders.chunk_by(|left, right| left.customer_row == right.customer_row) {
            let customer_entries = (entries.len(), entries.len() + orders.len());
            entries.extend(orders.iter().map(|&order| IndexEntry { order, customer_entries }));
        }
        let rows = self.repeat_items(entries);
        let write_key = build_key_function(move |group, row| {
            let (block, &IndexEntry { customer_entries: (start, end), .. }) = rows.get_entry(group, row);
            // The orders whose block wraps around have the lowest ids.
            let entries = &rows.items[start..end];
            let rotation =
                entries.partition_point(|entry| block + u64::from(entry.order.block_offset) < self.block_count);
            let order = &entries[(row % rows.items.len() - start + rotation) % entries.len()].order;
            [self.get_customer_id(block, order), self.get_order_id(self.get_order_block(block, order), order)]
        });
        let content = Content::Rows { columns: Vec::new(), level, is_rewrite: false };
        self.build_series(INDEX_NAME, rows, write_key, content)
    }
}
