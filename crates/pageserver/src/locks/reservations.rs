//! Key ranges in which a client inserts without locks, and rows that it may increment without one.
//!
//! A reservation delays no grant. Each conflicting one names it, and the requester revokes or recalls it if necessary.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use foldhash::HashMap;
use smallvec::SmallVec;
use waterline_protocol::page::{Lock, LockMode, LockTarget, Reservation, ReserveKeys, ReservedKeys};
use waterline_types::{Lsn, Result, ShardSet, TableId, TransactionId, error};

use super::{Grant, LockTable, get_target_lock};
use crate::store::KeyHash;

/// Bounds the revocations that one writer makes.
const MAX_HOLDERS_PER_ROW: usize = 4;
/// Bounds the work of listing the locked keys of a range.
const MAX_ROW_LOCK_COUNT: usize = 32 * 1024;

#[derive(Default)]
pub(super) struct Reservations {
    /// By table and start key, the end key and the reservation. The ranges of a table are disjoint.
    ranges: HashMap<TableId, BTreeMap<Bytes, (Bytes, Reservation)>>,
    pub recalled_holders: BTreeSet<TransactionId>,
    /// By key hash.
    rows: HashMap<u64, SmallVec<[TransactionId; 1]>>,
}

pub(super) struct ReservedRange {
    pub table: TableId,
    start: Bytes,
    pub is_blocking: bool,
}

#[derive(Debug)]
pub struct ReservedTarget {
    pub index: u32,
    pub reservation: Reservation,
    /// The holder can only insert the key, so the reservation does not matter if the key exists.
    pub is_for_insert: bool,
}

impl Reservations {
    /// Returns the reservation of the last range that starts within `start_bound`, if that range ends above `key`.
    fn find_reservation(&self, table: TableId, key: &[u8], start_bound: Bound<&[u8]>) -> Option<Reservation> {
        let (_, (end, reservation)) =
            self.ranges.get(&table)?.range::<[u8], _>((Bound::Unbounded, start_bound)).next_back()?;
        (key < &end[..]).then_some(*reservation)
    }

    pub fn list_reserved_targets(&self, targets: &[LockTarget]) -> Vec<ReservedTarget> {
        let mut reserved_targets = Vec::new();
        for (index, LockTarget { table, key, mode, .. }) in (0..).zip(targets) {
            let reservation = self.find_reservation(*table, key, Bound::Included(key));
            reserved_targets.extend(reservation.map(|reservation| ReservedTarget {
                index,
                reservation,
                is_for_insert: true,
            }));
            if !self.rows.is_empty() && !mode.is_probe() && mode.conflicts_with(LockMode::Increment) {
                let holders = self.rows.get(&KeyHash::new(*table, key).0).into_iter().flatten();
                let reservations = holders.map(|&holder| Reservation { holder, is_blocking: false });
                reserved_targets.extend(reservations.map(|reservation| ReservedTarget {
                    index,
                    reservation,
                    is_for_insert: false,
                }));
            }
        }
        reserved_targets
    }

    pub fn remove_row(&mut self, key_hash: u64, holder: TransactionId) {
        if let Entry::Occupied(mut holders) = self.rows.entry(key_hash) {
            holders.get_mut().retain(|other| *other != holder);
            if holders.get().is_empty() {
                holders.remove();
            }
        }
    }

    pub fn remove_range(&mut self, holder: TransactionId, &ReservedRange { table, ref start, .. }: &ReservedRange) {
        self.recalled_holders.remove(&holder);
        let ranges = self.ranges.get_mut(&table).expect("a transaction's reservation is registered");
        ranges.remove(start);
        if ranges.is_empty() {
            self.ranges.remove(&table);
        }
    }
}

impl<T> LockTable<T> {
    /// Executes a request with `LockWait::Revocable`.
    pub(super) fn reserve_rows(&mut self, request: &Lock, shards: &ShardSet) -> Result<Grant> {
        let id = request.transaction;
        for row in (0..request.targets.len()).map(|index| get_target_lock(request, index)) {
            if self.has_row_conflict(id, &row)
                || self.row_queues.contains_key(&row.key_hash)
                || self.iter_range_conflicts(id, &row).next().is_some()
            {
                return Ok(Grant::default());
            }
            let holders = self.reservations.rows.entry(row.key_hash).or_default();
            if holders.len() == MAX_HOLDERS_PER_ROW {
                return Ok(Grant::default());
            }
            holders.push(id);
            self.transactions.entry(id).or_default().reserved_rows.push((row.shard, row.key_hash));
        }
        Ok(Grant { epochs: self.list_epochs(shards.iter())?, ..Grant::default() })
    }

    pub fn reserve_keys(&mut self, request: &ReserveKeys) -> Result<ReservedKeys> {
        let ReserveKeys { transaction: id, table, ref range, ref shards, is_blocking } = *request;
        // A late request is harmless, since every page server replays the abort record that ends a reservation.
        self.admit_request(id, 1, shards, Lsn::MAX)?;
        let overlap = self.reservations.find_reservation(table, &range.start, Bound::Excluded(&range.end));
        if overlap.is_some_and(|other| other.holder != id)
            || self.holders.len() > MAX_ROW_LOCK_COUNT
            || self.range_locks.get(&table).into_iter().flatten().any(|lock| lock.overlaps_range(range, shards))
        {
            return Err(error!(LockNotAvailable, "cannot reserve {range:?} in table {table}"));
        }
        let reservation = Reservation { holder: id, is_blocking };
        self.reservations
            .ranges
            .entry(table)
            .or_default()
            .insert(range.start.clone(), (range.end.clone(), reservation));
        self.transactions.entry(id).or_default().reservation =
            Some(Box::new(ReservedRange { table, start: range.start.clone(), is_blocking }));
        let rows = self.transactions.values().flat_map(|transaction| &transaction.rows);
        let locked_rows = rows.filter(|row| row.table == table && range.contains(&row.key));
        let locked_keys = locked_rows.map(|row| Bytes::copy_from_slice(&row.key)).collect();
        Ok(ReservedKeys { epochs: self.list_epochs(shards.iter())?, locked_keys })
    }
}
