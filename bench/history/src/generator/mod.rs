//! The rows of the history. `bench/computed/generator.sql` defines the same rows a second time.
//!
//! Orders and customers are each divided into `block_count` blocks of consecutive ids. The same row of every block has
//! the same values, apart from ids and times. The order in row r of block b belongs to a customer of block
//! b - offset(r), modulo `block_count`. That function is invertible, which gives the index and the customers' totals.
//!
//! Invariant: the statements of `workload/invariants.sql` return 0.

mod tables;
mod values;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use self::values::{Line, hash_key};
use crate::series::find_greatest_divisor;

/// The rows of a full row group of the product's writer.
const MAX_GROUP_ROW_COUNT: u64 = 1 << 20;
const MIN_BLOCK_COUNT: u64 = 8;
const MIN_BLOCK_ORDER_COUNT: u64 = 1000;
const MAX_ORDER_COUNT: u64 = 1_000_000_000_000;
/// The carts repeat this often in a block, so that the lines of one repetition fit in a row group.
const CART_REPETITION_COUNT: u64 = 4;
/// 2022-01-01 and 2027-01-01.
const START_UNIX_US: u64 = 1_640_995_200_000_000;
const END_UNIX_US: u64 = 1_798_761_600_000_000;
const AGING_DURATION_US: u64 = 28 * 86_400_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parameters {
    pub order_count: u64,
    pub customer_count: u64,
    /// Adds 28 days of late refunds, which rewrite 2% of the orders, and divides the index into overlapping runs.
    pub is_aged: bool,
}

impl Parameters {
    pub fn choose_block_count(self) -> Result<u64> {
        let Self { order_count, customer_count, .. } = self;
        ensure!(
            (1..=order_count).contains(&customer_count) && order_count <= MAX_ORDER_COUNT,
            "expected 1 <= customer_count {customer_count} <= order_count {order_count} <= {MAX_ORDER_COUNT}"
        );
        let min_count = order_count.div_ceil(MAX_GROUP_ROW_COUNT).max(MIN_BLOCK_COUNT);
        let max_count = (2 * min_count).min(order_count / MIN_BLOCK_ORDER_COUNT);
        let is_valid = |count: &u64| {
            customer_count.is_multiple_of(*count) && order_count.is_multiple_of(CART_REPETITION_COUNT * count)
        };
        (min_count..=max_count).find(is_valid).with_context(|| {
            format!(
                "no number from {min_count} to {} divides both customer_count {customer_count} and a quarter of \
                 order_count {order_count} into blocks of at least {MIN_BLOCK_ORDER_COUNT} orders; choose rounder numbers",
                2 * min_count
            )
        })
    }
}

/// What the orders in one row of all blocks have in common.
#[derive(Clone, Copy)]
struct Order {
    row: u32,
    customer_row: u32,
    block_offset: u32,
    total: u32,
    /// Refunded within ten days.
    early_refund: u32,
    late_refund: u32,
}

pub struct Generator {
    parameters: Parameters,
    block_count: u64,
    block_order_count: u64,
    block_customer_count: u64,
    order_interval_us: u64,
    orders: Vec<Order>,
    /// The orders with a late refund.
    rewritten_orders: Vec<Order>,
}

impl Generator {
    pub fn new(parameters: Parameters) -> Result<Self> {
        let block_count = parameters.choose_block_count()?;
        let mut generator = Self {
            parameters,
            block_count,
            block_order_count: parameters.order_count / block_count,
            block_customer_count: parameters.customer_count / block_count,
            order_interval_us: (END_UNIX_US - START_UNIX_US) / parameters.order_count,
            orders: Vec::new(),
            rewritten_orders: Vec::new(),
        };
        generator.orders = (0..generator.block_order_count).map(|row| generator.generate_order(row)).collect();
        generator.rewritten_orders = generator.orders.iter().copied().filter(|order| order.late_refund > 0).collect();
        Ok(generator)
    }

    fn generate_order(&self, row: u64) -> Order {
        let total = (self.get_subtotal(row) * 108 + 50) / 100;
        let draw_refund = |is_refunded: bool, balance: u64, salt| match is_refunded {
            true => balance * (10 + hash_key(row, salt) % 81) / 100,
            false => 0,
        };
        let early_refund = draw_refund(hash_key(row, 42) % 100 < 4, total, 43);
        let is_rewritten = self.parameters.is_aged && hash_key(row, 48) % 100 < 2;
        // The cube of a uniform fraction gives the busiest 1% of the customers 22% of the orders.
        let fraction = hash_key(row, 51) >> 11;
        let rank = ((fraction.pow(3) >> 42) * self.block_customer_count) >> 21;
        Order {
            row: row as u32,
            customer_row: (rank * 1_327_217_609 % self.block_customer_count) as u32,
            block_offset: (hash_key(row, 45) % self.block_count) as u32,
            total: total as u32,
            early_refund: early_refund as u32,
            late_refund: draw_refund(is_rewritten, total - early_refund, 49) as u32,
        }
    }

    fn get_cart_count(&self) -> u64 {
        self.block_order_count / CART_REPETITION_COUNT
    }

    fn iter_lines(&self, row: u64) -> impl Iterator<Item = Line> {
        Line::iter_cart(row % self.get_cart_count())
    }

    fn get_subtotal(&self, row: u64) -> u64 {
        self.iter_lines(row).map(|line| line.get_quantity() * line.get_unit_price()).sum()
    }

    /// Returns how many blocks of `row_count` rows make up a row group.
    fn count_group_blocks(&self, row_count: usize) -> u64 {
        find_greatest_divisor(self.block_count, MAX_GROUP_ROW_COUNT / row_count as u64)
    }

    /// `block` must be below twice the number of blocks.
    fn wrap_block(&self, block: u64) -> u64 {
        if block < self.block_count { block } else { block - self.block_count }
    }

    fn get_customer_block(&self, order_block: u64, order: &Order) -> u64 {
        self.wrap_block(order_block + self.block_count - u64::from(order.block_offset))
    }

    /// The inverse of `get_customer_block`.
    fn get_order_block(&self, customer_block: u64, order: &Order) -> u64 {
        self.wrap_block(customer_block + u64::from(order.block_offset))
    }

    fn get_order_id(&self, block: u64, order: &Order) -> u64 {
        block * self.block_order_count + u64::from(order.row) + 1
    }

    fn get_customer_id(&self, customer_block: u64, order: &Order) -> u64 {
        customer_block * self.block_customer_count + u64::from(order.customer_row) + 1
    }

    fn get_placed_at(&self, block: u64, order: &Order) -> u64 {
        let jitter_us = hash_key(order.row.into(), 46) % self.order_interval_us;
        START_UNIX_US + (self.get_order_id(block, order) - 1) * self.order_interval_us + jitter_us
    }

    /// Also the time of the early refund.
    fn get_updated_at(&self, block: u64, order: &Order) -> u64 {
        self.get_placed_at(block, order) + hash_key(order.row.into(), 40) * 201
    }

    /// Late refunds are ordered by the customer's block, and then by the index in `rewritten_orders`.
    fn get_late_refund_time(&self, refund_index: u64) -> u64 {
        END_UNIX_US + refund_index * (AGING_DURATION_US / (self.block_count * self.rewritten_orders.len() as u64))
    }
}
