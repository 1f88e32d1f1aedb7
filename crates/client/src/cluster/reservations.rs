//! Lets a speculation insert keys that start with a fresh sequence value without a lock or a uniqueness check.
//!
//! When inserts into a table fall in a range that a sequence gave this client, the client *reserves* those keys at their
//! lock owners, under the id of a transaction that does nothing else. The first commit that *claims* a value may then
//! insert any keys that start with it, and the log accepts that commit only while the reserving transaction is undecided.
//!
//! **Invariant.** A value can be claimed only while no key that starts with it exists or is locked as absent. The keys that
//! exist or are locked at the reservation are excluded. A later lock on an absent key either excludes its value, in this
//! client, or revokes the reservation by logging its abort. So a paused client blocks nobody.
//!
//! If transaction blocks insert into the range, the reservation is *blocking* instead: see [`super::open_claims`].

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use waterline_protocol::page::{EndTransactions, RecallReservation, Reservation, ReserveKeys, ReservedKeys};
use waterline_types::key::decode_first_int;
use waterline_types::record::SequenceRange;
use waterline_types::{
    ControlState, Epoch, ErrorKind, KeyBuilder, KeyRange, Lsn, Record, Result, SHARD_COUNT, SessionId, ShardId,
    ShardSet, SortOrder, TableId, TransactionId, error,
};

use super::open_claims::OpenClaims;
use super::{Client, RangeScan, Slot, Target};
use crate::ScanOptions;
use crate::request::ScanSpec;

/// A reservation costs about as much as the checks of a few dozen inserts.
const MIN_VALUE_COUNT: u32 = 128;
const MAX_VALUE_COUNT: u32 = 1 << 17;
/// Fewer inserts into a table may have fallen in a range by chance.
const MIN_INSERT_COUNT: u32 = 4;
const MAX_RANGE_COUNT: usize = 256;
/// Longer than the life of a busy sequence's range.
const CLAIM_PERIOD: Duration = Duration::from_secs(10);
/// The time that the commit of the last claim has to reach the log.
const COMMIT_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum ValueState {
    Free,
    /// A commit inserts keys with this value without locks, or has done so.
    Claimed,
    /// Every insert with this value takes locks.
    Excluded,
}

#[derive(Default)]
struct TableReservation {
    insert_count: u32,
    holder: Option<TransactionId>,
    /// By shard. Empty unless values may be claimed.
    epochs: Vec<Epoch>,
    states: Vec<ValueState>,
    /// The position at which the existing keys were excluded.
    lsn: Lsn,
    /// Present if the reservation is, or will be, blocking.
    open_claims: Option<Arc<OpenClaims>>,
}

struct AllocatedRange {
    values: Range<i64>,
    tables: Vec<(TableId, TableReservation)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Claim {
    pub holder: TransactionId,
    pub shard_epoch: (ShardId, Epoch),
    pub reservation_lsn: Lsn,
    table: TableId,
    value: i64,
}

impl Claim {
    pub fn covers_key(&self, table: TableId, key: &[u8]) -> bool {
        self.table == table && decode_first_int(key) == Some(self.value)
    }

    /// Raises `reservation_lsn` to the position of `control`, unless files were attached to the claim's table in between.
    pub fn advance_position(&mut self, control: &ControlState) {
        if control.bulk.attachments.get(&self.table).is_none_or(|lsns| lsns.start <= self.reservation_lsn) {
            self.reservation_lsn = self.reservation_lsn.max(control.lsn);
        }
    }
}

pub(crate) struct Reservations {
    is_enabled: bool,
    /// Without lock recovery, a planned move of a shard would fail the open claims.
    may_block: bool,
    /// Newest first.
    ranges: Mutex<VecDeque<AllocatedRange>>,
}

impl Reservations {
    pub fn new(is_enabled: bool, may_block: bool) -> Self {
        Self { is_enabled, may_block, ranges: Mutex::default() }
    }

    /// Records consecutive values that the log has allocated to this client.
    pub fn add_range(&self, SequenceRange { first, count }: SequenceRange) {
        if self.is_enabled && count >= MIN_VALUE_COUNT {
            let count = count.min(MAX_VALUE_COUNT);
            let mut ranges = self.ranges.lock();
            ranges.truncate(MAX_RANGE_COUNT - 1);
            ranges.push_front(AllocatedRange { values: first..first.saturating_add(count.into()), tables: Vec::new() });
        }
    }

    /// Calls `update` with the reservation of `holder` and its first value, if this client still has it.
    fn update_reservation<T>(
        &self,
        holder: TransactionId,
        update: impl FnOnce(&mut TableReservation, i64) -> T,
    ) -> Option<T> {
        let mut ranges = self.ranges.lock();
        let (reservation, first_value) = ranges.iter_mut().find_map(|range| {
            let (_, reservation) = range.tables.iter_mut().find(|(_, each)| each.holder == Some(holder))?;
            Some((reservation, range.values.start))
        })?;
        Some(update(reservation, first_value))
    }

    /// Returns whether no commit has inserted or can insert `key` without a lock under the reservation of `holder`.
    pub fn try_exclude_key(&self, holder: TransactionId, key: &[u8]) -> bool {
        let exclude_key = |reservation: &mut TableReservation, first_value: i64| {
            let state = reservation.states.get_mut(decode_first_int(key)?.wrapping_sub(first_value) as usize)?;
            (*state != ValueState::Claimed).then(|| *state = ValueState::Excluded)
        };
        self.update_reservation(holder, exclude_key).flatten().is_some()
    }

    pub fn is_key_claimed(&self, table: TableId, key: &[u8]) -> bool {
        let get_state = |value: i64| {
            let ranges = self.ranges.lock();
            let range = ranges.iter().find(|range| range.values.contains(&value))?;
            let (_, reservation) = range.tables.iter().find(|&&(id, _)| id == table)?;
            reservation.states.get((value - range.values.start) as usize).copied()
        };
        decode_first_int(key).and_then(get_state) == Some(ValueState::Claimed)
    }

    /// The commit that made `claim` must be known to have failed.
    pub fn release_claim(&self, claim: &Claim) {
        self.update_reservation(claim.holder, |reservation, first_value| {
            reservation.states[(claim.value - first_value) as usize] = ValueState::Free;
        });
    }

    pub fn stop_claims(&self, holder: TransactionId) {
        self.update_reservation(holder, |reservation, _| reservation.epochs = Vec::new());
    }
}

impl Client {
    /// Claims the first value of `key` for a commit that follows at once.
    pub(crate) fn try_claim_key(&self, table: TableId, key: &[u8]) -> Option<Claim> {
        self.try_claim_value(None, table, key).map(|(claim, _)| claim)
    }

    /// Claims the first value of `key` for a transaction of `session` that stays open.
    pub(crate) fn try_claim_key_until_commit(
        &self,
        session: SessionId,
        table: TableId,
        key: &[u8],
    ) -> Option<(Claim, Arc<OpenClaims>)> {
        let (claim, open_claims) =
            self.0.reservations.may_block.then(|| self.try_claim_value(Some(session), table, key))??;
        Some((claim, open_claims?))
    }

    /// Claims the first value of `key`, if it is reserved and free. Reserves its range in the background if that is due.
    fn try_claim_value(
        &self,
        open_session: Option<SessionId>,
        table: TableId,
        key: &[u8],
    ) -> Option<(Claim, Option<Arc<OpenClaims>>)> {
        let value = decode_first_int(key)?;
        let mut ranges = self.0.reservations.ranges.lock();
        let AllocatedRange { values, tables } = ranges.iter_mut().find(|range| range.values.contains(&value))?;
        let index = tables.iter().position(|&(id, _)| id == table).unwrap_or_else(|| {
            tables.push((table, TableReservation::default()));
            tables.len() - 1
        });
        let reservation = &mut tables[index].1;
        reservation.insert_count = reservation.insert_count.saturating_add(1);
        if reservation.holder.is_none() && open_session.is_some() {
            reservation.open_claims.get_or_insert_default();
        }
        if reservation.insert_count == MIN_INSERT_COUNT {
            let mut slot = self.0.session.acquire_slot(0);
            let holder = self.0.session.begin_transaction(&mut slot);
            reservation.holder = Some(holder);
            reservation.states = vec![ValueState::Free; (values.end - values.start) as usize];
            let open_claims = reservation.open_claims.clone();
            self.0.runtime.spawn(self.clone().hold_reservation(slot, holder, table, values.clone(), open_claims));
        }
        // DDL may have attached files to the table, which fails the commit.
        let is_current = |session| {
            reservation.holder.map(|id| id.session) == Some(session)
                && self.0.router.get_schema_lsn() <= reservation.lsn
        };
        let open_claims = match open_session {
            Some(session) => Some(reservation.open_claims.clone().filter(|_| is_current(session))?),
            None => None,
        };
        let shard = ShardId::for_key(key);
        let epoch =
            *reservation.epochs.get(shard.to_index()).filter(|&&epoch| epoch == self.0.router.get_epoch(shard))?;
        let state = &mut reservation.states[(value - values.start) as usize];
        (*state == ValueState::Free).then(|| *state = ValueState::Claimed)?;
        let claim = Claim {
            holder: reservation.holder?,
            shard_epoch: (shard, epoch),
            reservation_lsn: reservation.lsn,
            table,
            value,
        };
        Some((claim, open_claims))
    }

    async fn hold_reservation(
        self,
        slot: Slot,
        holder: TransactionId,
        table: TableId,
        values: Range<i64>,
        open_claims: Option<Arc<OpenClaims>>,
    ) {
        let acquire_and_hold = async {
            match self.acquire_reservation(holder, table, values, open_claims.is_some()).await {
                Ok(()) => std::future::pending().await,
                Err(error) => tracing::debug!(%error, %table, "cannot reserve keys"),
            }
        };
        let conflicts = open_claims.as_ref().map(|_| self.0.router.conflict_resolver.register_transaction(holder));
        tokio::select! {
            biased;
            Some(()) = OptionFuture::from(conflicts.as_ref().map(|conflicts| conflicts.wait_for_conflict())) => {}
            _ = tokio::time::timeout(CLAIM_PERIOD, acquire_and_hold) => {}
        }
        self.0.reservations.stop_claims(holder);
        match &open_claims {
            Some(open_claims) => self.end_open_claims(holder, open_claims).await,
            None => tokio::time::sleep(COMMIT_PERIOD).await,
        }
        while self.revoke_reservation(holder).await.is_err_and(|error| error.kind == ErrorKind::Unavailable) {}
        if let Some(open_claims) = &open_claims {
            open_claims.record_revocation();
            // The transaction that has recalled the reservation must find its end before the range is reserved again.
            tokio::time::sleep(COMMIT_PERIOD).await;
        }
        self.0.reservations.update_reservation(holder, |reservation, _| *reservation = TableReservation::default());
        self.0.session.release_slot(slot);
    }

    async fn acquire_reservation(
        &self,
        holder: TransactionId,
        table: TableId,
        values: Range<i64>,
        is_blocking: bool,
    ) -> Result<()> {
        let [start, end] =
            [values.start, values.end].map(|value| KeyBuilder::new().push_int(value, SortOrder::ASCENDING).to_bytes());
        let range = KeyRange { start, end };
        let mut epochs = vec![Epoch::default(); SHARD_COUNT];
        let mut used_keys: Vec<Bytes> = Vec::new();
        let build_request = |shards: &ShardSet| ReserveKeys {
            transaction: holder,
            table,
            range: range.clone(),
            shards: *shards,
            is_blocking,
        };
        let accept_reply = |_: &ShardSet, reply: ReservedKeys| {
            reply.epochs.iter().for_each(|&(shard, epoch)| epochs[shard.to_index()] = epoch);
            used_keys.extend(reply.locked_keys);
            Ok(())
        };
        self.0.router.call_shards(ShardSet::ALL, Target::LockOwner, build_request, accept_reply).await?;
        // This position covers every lock that was released, and every reservation that ended, before this one began.
        let lsn = self.fetch_read_position().await?.lsn;
        let options =
            ScanOptions { columns: Some(Vec::new()), row_count_hint: Some(MIN_VALUE_COUNT), ..ScanOptions::default() };
        let mut scan = RangeScan::open(self.clone(), ScanSpec { table, range, lsn, options }).await?;
        while !scan.is_complete() {
            let mut rows = scan.read_batch().await?;
            used_keys.extend(std::iter::from_fn(|| rows.next_row().map(|row| Bytes::copy_from_slice(row.key))));
        }
        if used_keys.iter().all(|key| self.0.reservations.try_exclude_key(holder, key)) {
            self.0
                .reservations
                .update_reservation(holder, |reservation, _| (reservation.epochs, reservation.lsn) = (epochs, lsn));
        }
        Ok(())
    }

    /// Revokes `reservation`, or asks its client to end it. The owner of `shard` has named it.
    pub(crate) async fn end_reservation(
        &self,
        Reservation { holder, is_blocking }: Reservation,
        shard: ShardId,
    ) -> Result<()> {
        if !is_blocking {
            return self.revoke_reservation(holder).await;
        }
        let build_request = |_: &ShardSet| RecallReservation { holder };
        self.0.router.call_shards(ShardSet::from_iter([shard]), Target::LockOwner, build_request, |_, ()| Ok(())).await
    }

    /// Makes the owners drop those of `reservations` that the log has decided. Each was named by the owner of its shard.
    pub(crate) async fn end_decided_reservations(&self, reservations: &[(Reservation, ShardId)]) -> Result<()> {
        let control = self.fetch_control_state().await?;
        // The state of a deposed leader may predate the holder's session.
        let is_decided = |holder: &TransactionId| holder.session.0 <= control.lsn.0 && !control.is_undecided(*holder);
        let build_request = |shards: &ShardSet| {
            let reservations = reservations.iter().filter(|(_, shard)| shards.contains(*shard));
            let transactions = reservations.map(|(reservation, _)| reservation.holder).filter(is_decided).collect();
            EndTransactions { transactions, min_lsn: control.lsn }
        };
        let decided_reservations = reservations.iter().filter(|(reservation, _)| is_decided(&reservation.holder));
        let shards = decided_reservations.map(|&(_, shard)| shard).collect();
        self.0.router.call_shards(shards, Target::LockOwner, build_request, |_, ()| Ok(())).await
    }

    /// Returns once the log accepts no more commits under the reservation of `holder`, which may be another client's.
    async fn revoke_reservation(&self, holder: TransactionId) -> Result<()> {
        let reason = error!(SerializationFailure, "the reservation has ended");
        match self.0.log.submit(Record::Abort { transaction: holder, reason }).await {
            Err(error) if error.is_retryable() => Err(error),
            // The holder is decided, its session has ended, or its slot has a later outcome.
            _ => Ok(()),
        }
    }
}
