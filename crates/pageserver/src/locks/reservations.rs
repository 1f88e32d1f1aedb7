//! Key ranges in which a client inserts without locks. See [`ReserveKeys`].
//!
//! A reservation blocks nothing. Each grant in its range names it, and the requester revokes it if necessary.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use foldhash::HashMap;
use waterline_protocol::page::{LockTarget, ReserveKeys, ReservedKeys};
use waterline_types::{Result, TableId, TransactionId, error};

use super::LockTable;

/// Bounds the work of listing the locked keys of a range.
const MAX_ROW_LOCK_COUNT: usize = 32 * 1024;

/// By table and start key, the end key and the holder. The ranges of a table are disjoint.
#[derive(Default)]
pub(super) struct Reservations(HashMap<TableId, BTreeMap<Bytes, (Bytes, TransactionId)>>);

impl Reservations {
    /// Returns the holder of the last range that starts within `start_bound`, if that range ends above `key`.
    fn find_holder(&self, table: TableId, key: &[u8], start_bound: Bound<&[u8]>) -> Option<TransactionId> {
        let (_, (end, holder)) = self.0.get(&table)?.range::<[u8], _>((Bound::Unbounded, start_bound)).next_back()?;
        (key < &end[..]).then_some(*holder)
    }

    pub fn list_reserved_targets(&self, targets: &[LockTarget]) -> Vec<(u32, TransactionId)> {
        let find_holder =
            |target: &LockTarget| self.find_holder(target.table, &target.key, Bound::Included(&target.key));
        (0..).zip(targets).filter_map(|(index, target)| Some((index, find_holder(target)?))).collect()
    }

    pub fn remove_range(&mut self, table: TableId, start: &Bytes) {
        let ranges = self.0.get_mut(&table).expect("a transaction's reservation is registered");
        ranges.remove(start);
        if ranges.is_empty() {
            self.0.remove(&table);
        }
    }
}

impl<T> LockTable<T> {
    pub fn reserve_keys(&mut self, request: &ReserveKeys) -> Result<ReservedKeys> {
        let ReserveKeys { transaction: id, table, ref range, ref shards } = *request;
        self.admit_request(id, 1, shards)?;
        let holder = self.reservations.find_holder(table, &range.start, Bound::Excluded(&range.end));
        if holder.is_some_and(|holder| holder != id)
            || self.holders.len() > MAX_ROW_LOCK_COUNT
            || self.range_locks.get(&table).into_iter().flatten().any(|lock| lock.overlaps_range(range, shards))
        {
            return Err(error!(LockNotAvailable, "cannot reserve {range:?} in table {table}"));
        }
        self.reservations.0.entry(table).or_default().insert(range.start.clone(), (range.end.clone(), id));
        self.transactions.entry(id).or_default().reservation = Some(Box::new((table, range.start.clone())));
        let rows = self.transactions.values().flat_map(|transaction| &transaction.rows);
        let locked_rows = rows.filter(|row| row.table == table && range.contains(&row.key));
        let locked_keys = locked_rows.map(|row| Bytes::copy_from_slice(&row.key)).collect();
        Ok(ReservedKeys { epochs: self.list_epochs(shards.iter())?, locked_keys })
    }
}
