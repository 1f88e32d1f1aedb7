//! Key ranges in which a client inserts without locks.
//!
//! A reservation delays no grant. Each conflicting one names it, and the requester revokes or recalls it if necessary.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use foldhash::HashMap;
use waterline_protocol::page::{LockTarget, Reservation, ReserveKeys, ReservedKeys};
use waterline_types::{Lsn, Result, TableId, TransactionId, error};

use super::LockTable;

/// Bounds the work of listing the locked keys of a range.
const MAX_ROW_LOCK_COUNT: usize = 32 * 1024;

#[derive(Default)]
pub(super) struct Reservations {
    /// By table and start key, the end key and the reservation. The ranges of a table are disjoint.
    ranges: HashMap<TableId, BTreeMap<Bytes, (Bytes, Reservation)>>,
    pub recalled_holders: BTreeSet<TransactionId>,
}

pub(super) struct ReservedRange {
    pub table: TableId,
    start: Bytes,
    pub is_blocking: bool,
}

impl Reservations {
    /// Returns the reservation of the last range that starts within `start_bound`, if that range ends above `key`.
    fn find_reservation(&self, table: TableId, key: &[u8], start_bound: Bound<&[u8]>) -> Option<Reservation> {
        let (_, (end, reservation)) =
            self.ranges.get(&table)?.range::<[u8], _>((Bound::Unbounded, start_bound)).next_back()?;
        (key < &end[..]).then_some(*reservation)
    }

    /// Returns each with its index. The holder can only insert the key, so the reservation does not matter if the key exists.
    pub fn list_reserved_targets(&self, targets: &[LockTarget]) -> Vec<(u32, Reservation)> {
        let find_reservation = |(index, LockTarget { table, key, .. }): (u32, &LockTarget)| {
            Some((index, self.find_reservation(*table, key, Bound::Included(key))?))
        };
        (0..).zip(targets).filter_map(find_reservation).collect()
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
