//! The customers' newest versions, which the page servers' stand-ins replay and the gateways' stand-ins increment.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use waterline_types::key::decode_first_int;
use waterline_types::{Lsn, Replaced, RowReader, ShardId, Value, Write};

/// The column that every increment raises by 1.
pub const COUNTER_POSITION: usize = 1;
const COUNTER_BITS: u32 = 28;

pub struct Customers {
    /// By customer id: the version's LSN above its counter.
    versions: Vec<AtomicU64>,
    /// By page server.
    applied_lsns: Vec<AtomicU64>,
}

pub struct CustomerVersion {
    pub lsn: Lsn,
    pub counter: i64,
    /// A position at which this version was the newest.
    pub valid_lsn: Lsn,
}

impl Customers {
    /// Every customer starts with a version at `lsn`.
    pub fn new(customer_count: u32, server_count: u8, lsn: Lsn) -> Self {
        Self {
            versions: (0..customer_count).map(|_| AtomicU64::new(lsn.0 << COUNTER_BITS)).collect(),
            applied_lsns: (0..server_count).map(|_| AtomicU64::new(lsn.0)).collect(),
        }
    }

    pub fn get_customer_count(&self) -> usize {
        self.versions.len()
    }

    pub fn get_server_count(&self) -> usize {
        self.applied_lsns.len()
    }

    pub fn get_owner_index(&self, shard: ShardId) -> usize {
        shard.to_index() % self.get_server_count()
    }

    pub fn get_applied_lsn(&self, server_index: usize) -> Lsn {
        Lsn(self.applied_lsns[server_index].load(Ordering::Acquire))
    }

    pub fn set_applied_lsn(&self, server_index: usize, lsn: Lsn) {
        self.applied_lsns[server_index].store(lsn.0, Ordering::Release);
    }

    pub fn read_version(&self, id: i64, shard: ShardId) -> CustomerVersion {
        let applied_lsn = self.get_applied_lsn(self.get_owner_index(shard));
        let version = self.versions[id as usize].load(Ordering::Relaxed);
        let lsn = Lsn(version >> COUNTER_BITS);
        CustomerVersion { lsn, counter: (version % (1 << COUNTER_BITS)) as i64, valid_lsn: applied_lsn.max(lsn) }
    }

    /// Fails unless `write` replaces the newest version and raises its counter by 1, as a correct rebase ensures.
    pub fn apply_write(&self, lsn: Lsn, write: Write<'_>) -> Result<()> {
        let id = decode_first_int(write.key).context("the customer's key is not an integer")?;
        let old = self.read_version(id, ShardId::for_key(write.key));
        let counter = write.row.and_then(|row| RowReader::new(row).nth(COUNTER_POSITION)).transpose()?;
        let expected = (Replaced::Version(old.lsn), Some(Value::Int(old.counter + 1)));
        let actual = (write.replaced, counter);
        ensure!(actual == expected, "LSN {lsn} writes {actual:?} to customer {id}; expected {expected:?}");
        self.versions[id as usize].store(lsn.0 << COUNTER_BITS | (old.counter + 1) as u64, Ordering::Relaxed);
        Ok(())
    }
}
