//! One simulated client. Its distributions are those of the scripts in `workload/function/`.

use std::collections::VecDeque;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use waterline_types::{ErrorKind, Result};

use crate::transactions::{Cart, OrderSystem, PRODUCT_COUNT};

const RECENT_ORDER_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    Standard,
    Returns,
    FlashSale,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    PlaceOrder,
    UpdateStatus,
    RecentRefund,
    OldRefund,
}

impl Kind {
    pub fn get_script_name(self) -> &'static str {
        match self {
            Self::PlaceOrder => "place_order",
            Self::UpdateStatus => "update_status",
            Self::RecentRefund => "refund",
            Self::OldRefund => "old_refund",
        }
    }
}

pub struct SimulatedClient {
    pub system: OrderSystem,
    pub random: SmallRng,
    pub rerun_count: u64,
    mix: Mix,
    order_count: i64,
    customer_count: i64,
    recent_orders: VecDeque<i64>,
}

impl SimulatedClient {
    pub fn new(system: OrderSystem, mix: Mix, order_count: i64, customer_count: i64, seed: u64) -> Self {
        Self {
            system,
            random: SmallRng::seed_from_u64(seed),
            rerun_count: 0,
            mix,
            order_count,
            customer_count,
            recent_orders: VecDeque::new(),
        }
    }

    pub fn choose_kind(&mut self) -> Kind {
        match (self.mix, self.random.random_range(0..100)) {
            _ if self.recent_orders.is_empty() => Kind::PlaceOrder,
            (Mix::Standard | Mix::Returns, 0..25) => Kind::UpdateStatus,
            (Mix::Standard, 25..29) => Kind::RecentRefund,
            (Mix::Standard, 29) | (Mix::Returns, 25..35) => Kind::OldRefund,
            _ => Kind::PlaceOrder,
        }
    }

    fn generate_cart(&mut self) -> Cart {
        let customer_count = self.customer_count;
        let rank = (100.0 * (1.0 + customer_count as f64 / 100.0).powf(self.random.random()) - 100.0) as i64;
        let is_flash_sale = self.mix == Mix::FlashSale;
        let first_product_id = match is_flash_sale {
            true => {
                self.random.sample(Zipf::new(PRODUCT_COUNT as f64, 1.1).expect("the parameters are positive")) as i64
            }
            false => self.random.random_range(1..=PRODUCT_COUNT),
        };
        Cart {
            customer_id: 1 + rank * 1_327_217_609 % customer_count,
            first_product_id,
            line_count: self.random.random_range(1..=5),
            seed: self.random.random_range(0..i64::MAX),
            is_flash_sale,
        }
    }

    /// Like a compute node, runs the transaction on the row cache first, and again with locks if that fails.
    pub async fn run_transaction(&mut self, kind: Kind) -> Result<()> {
        let arguments_random = self.random.clone();
        if self.system.transaction.begin_speculation().is_some() {
            match self.run_attempt(kind).await {
                Err(error) if error.kind == ErrorKind::SerializationFailure => {
                    self.system.transaction.rollback().await?
                }
                result => return result,
            }
            self.random = arguments_random;
            self.rerun_count += 1;
        }
        self.run_attempt(kind).await
    }

    async fn run_attempt(&mut self, kind: Kind) -> Result<()> {
        let order_id = match kind {
            Kind::PlaceOrder => {
                let cart = self.generate_cart();
                self.recent_orders.push_front(self.system.place_order(cart).await?);
                self.recent_orders.truncate(RECENT_ORDER_COUNT);
                return Ok(());
            }
            Kind::OldRefund => self.random.random_range(1..=self.order_count),
            _ => self.recent_orders[self.random.random_range(0..self.recent_orders.len())],
        };
        match kind {
            Kind::UpdateStatus => self.system.update_status(order_id).await,
            _ => {
                self.system
                    .refund_order(order_id, self.random.random_range(10..=90), self.random.random_range(1..=8))
                    .await
            }
        }
    }
}
