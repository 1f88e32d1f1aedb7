//! Records the locks that this client's transactions hold, so that a shard's new owner can recover them.
//!
//! **Invariant.** A transaction relies only on grants that `record_grant` has accepted, and that accepts none of an epoch
//! whose end is known. A report is built after that point, so it has every lock that a recoverable transaction relies on.
//! A lock is removed before its release is sent, so either the report omits it or the release goes to the new owner.
//! A report also omits revoked provisional locks, which other transactions may hold by then.

use std::ops::RangeInclusive;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;
use waterline_protocol::page::{
    EpochChange, HeldLocks, HeldRow, LockConflict, LockTarget, RecoverLocks, RecoveredLocks, Resolution, ShardEpochs,
    ValidateReads,
};
use waterline_types::control::Layout;
use waterline_types::key::hash_table_key_to_u64;
use waterline_types::{Epoch, NodeName, Result, SHARD_COUNT, SessionId, ShardId, ShardSet, TransactionId, error};

/// About 150,000 rows with short keys. A transaction that exceeds either limit is not recoverable.
const MAX_TRANSACTION_BYTES: usize = 8 << 20;
const MAX_TOTAL_BYTES: usize = 64 << 20;
/// The capacity that a slot keeps for its next transaction.
const RETAINED_ROW_COUNT: usize = 16;

#[derive(Clone, Default)]
struct ShardState {
    owner: Option<NodeName>,
    /// The epoch in the newest known layout.
    current_epoch: Epoch,
    /// The last epoch whose owner has answered a report.
    reported_epoch: Epoch,
    /// The locks that were granted from this epoch on are held under `reported_epoch`.
    first_valid_epoch: Epoch,
}

struct RecordedRow {
    shard: ShardId,
    /// That of the grant.
    epoch: Epoch,
    is_provisional: bool,
    row: HeldRow,
}

/// A key hash, and the requests whose provisional locks on that key are revoked.
type Revocation = (u64, RangeInclusive<u32>);

#[derive(Default)]
struct SlotLocks {
    transaction: Option<TransactionId>,
    is_recoverable: bool,
    is_reported: bool,
    /// In the order of their request numbers.
    rows: Vec<RecordedRow>,
    /// A revocation can precede the record of its grant, so it removes no row.
    revocations: Vec<Revocation>,
    ranges: Vec<(ShardEpochs, ValidateReads)>,
    byte_count: usize,
}

fn get_row_bytes(RecordedRow { row, .. }: &RecordedRow) -> usize {
    size_of::<RecordedRow>() + if row.key.spilled() { row.key.len() } else { 0 }
}

fn get_range_bytes((epochs, request): &(ShardEpochs, ValidateReads)) -> usize {
    let key_bytes: usize = request.ranges.iter().map(|(_, range)| range.start.len() + range.end.len()).sum();
    size_of_val(&epochs[..]) + size_of_val(&request.ranges[..]) + key_bytes
}

impl SlotLocks {
    fn discard_locks(&mut self) {
        (self.is_recoverable, self.byte_count, self.ranges) = (false, 0, Vec::new());
        self.revocations = Vec::new();
        self.rows.clear();
        self.rows.shrink_to(RETAINED_ROW_COUNT);
    }

    fn select_locks(&self, is_selected: impl Fn(ShardId, Epoch) -> bool) -> Option<HeldLocks> {
        let mut revoked_requests = HashMap::<u64, Vec<_>>::default();
        self.revocations
            .iter()
            .for_each(|(key_hash, numbers)| revoked_requests.entry(*key_hash).or_default().push(numbers));
        let is_revoked = |row: &HeldRow| {
            let requests = revoked_requests.get(&hash_table_key_to_u64(row.table, &row.key));
            requests.into_iter().flatten().any(|numbers| numbers.contains(&row.request_number))
        };
        let rows = self.rows.iter().filter(|each| is_selected(each.shard, each.epoch));
        let rows = rows.filter(|each| !(each.is_provisional && is_revoked(&each.row)));
        let rows: Vec<_> = rows.map(|each| each.row.clone()).collect();
        let select_shards = |(epochs, request): &(ShardEpochs, ValidateReads)| {
            let epochs = epochs.iter().filter(|(shard, epoch)| is_selected(*shard, *epoch));
            let shards: ShardSet = epochs.map(|&(shard, _)| shard).collect();
            (!shards.is_empty()).then(|| ValidateReads { shards, ..request.clone() })
        };
        let ranges: Vec<_> = self.ranges.iter().filter_map(select_shards).collect();
        let transaction = self.transaction.filter(|_| !rows.is_empty() || !ranges.is_empty())?;
        Some(HeldLocks { transaction, rows, ranges })
    }
}

#[derive(Default)]
struct State {
    /// By shard. Empty until the first layout.
    shards: Vec<ShardState>,
    /// By slot index.
    slots: Vec<SlotLocks>,
    byte_count: usize,
    /// The reported transactions that have ended.
    ended_transactions: Vec<TransactionId>,
}

impl State {
    fn get_locks(&mut self, id: TransactionId) -> Option<&mut SlotLocks> {
        self.slots.get_mut(id.slot as usize).filter(|locks| locks.transaction == Some(id) && locks.is_recoverable)
    }

    /// Does nothing unless the transaction is recoverable. Enforces the limits.
    fn update_locks(&mut self, id: TransactionId, update: impl FnOnce(&mut SlotLocks)) {
        let total_bytes = self.byte_count;
        let Some(locks) = self.get_locks(id) else { return };
        let other_bytes = total_bytes - locks.byte_count;
        update(locks);
        if locks.byte_count > MAX_TRANSACTION_BYTES.min(MAX_TOTAL_BYTES - other_bytes) {
            locks.discard_locks();
        }
        self.byte_count = other_bytes + locks.byte_count;
    }
}

/// What has become of the locks that were granted under an epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LockStatus {
    /// They are held under this epoch, the newest known.
    Held(Epoch),
    /// They were held until the last change of owner, and the new owner has not answered yet.
    Recovering,
    Lost,
}

#[derive(Default)]
pub(crate) struct LockRegistry {
    /// If false, no transaction is recoverable.
    is_enabled: bool,
    state: Mutex<State>,
    /// Notified when an epoch begins or its owner answers.
    pub epoch_changed: Notify,
    pub transaction_ended: Notify,
}

impl LockRegistry {
    pub fn new(is_enabled: bool) -> Self {
        Self { is_enabled, ..Self::default() }
    }

    /// Fails with a retryable error unless `epochs` are current and their owner has answered the report.
    fn record_grant(&self, id: TransactionId, epochs: &ShardEpochs, update: impl FnOnce(&mut SlotLocks)) -> Result<()> {
        let mut state = self.state.lock();
        for &(shard, epoch) in epochs {
            let is_current = |known: &ShardState| (known.current_epoch, known.reported_epoch) == (epoch, epoch);
            if !state.shards.get(shard.to_index()).is_some_and(is_current) {
                return Err(error!(WrongNode, "epoch {epoch} of shard {shard} is not the client's current one"));
            }
        }
        if state.slots.len() <= id.slot as usize {
            state.slots.resize_with(id.slot as usize + 1, SlotLocks::default);
        }
        let locks = &mut state.slots[id.slot as usize];
        // A background request can complete after its transaction has ended.
        if locks.transaction.is_none_or(|last| last.sequence < id.sequence) {
            (locks.transaction, locks.is_recoverable) = (Some(id), self.is_enabled);
        }
        state.update_locks(id, update);
        Ok(())
    }

    pub fn record_rows<'a>(
        &self,
        id: TransactionId,
        request_number: u32,
        is_provisional: bool,
        epochs: &ShardEpochs,
        targets: impl Iterator<Item = (ShardId, &'a LockTarget)>,
    ) -> Result<()> {
        self.record_grant(id, epochs, |locks| {
            let (old_count, rows) = (locks.rows.len(), &mut locks.rows);
            let index = rows.partition_point(|each| each.row.request_number <= request_number);
            for (shard, LockTarget { table, key, mode, .. }) in targets.filter(|(_, target)| !target.mode.is_probe()) {
                let Ok(epoch_index) = epochs.binary_search_by_key(&shard, |&(shard, _)| shard) else {
                    return locks.discard_locks();
                };
                let row = HeldRow { table: *table, key: key[..].into(), mode: *mode, request_number };
                rows.push(RecordedRow { shard, epoch: epochs[epoch_index].1, is_provisional, row });
            }
            locks.byte_count += rows[old_count..].iter().map(get_row_bytes).sum::<usize>();
            rows[index..].rotate_left(old_count - index);
        })
    }

    pub fn record_ranges(&self, request: ValidateReads, epochs: &ShardEpochs) -> Result<()> {
        self.record_grant(request.transaction, epochs, |locks| {
            let entry = (epochs.clone(), request);
            locks.byte_count += get_range_bytes(&entry);
            locks.ranges.push(entry);
        })
    }

    /// A new owner does not know the order of a chain of hand-overs, so only the first link is recoverable.
    pub fn record_hand_over(&self, id: TransactionId, epochs: &ShardEpochs) -> Result<()> {
        self.record_grant(id, epochs, SlotLocks::discard_locks)
    }

    /// Must precede the sending of `resolutions`.
    pub fn record_revocations(&self, resolutions: &[(LockConflict, Resolution)]) {
        for (conflict, resolution) in resolutions {
            let Resolution::Revoked(numbers) = resolution else { continue };
            let result = self.record_grant(conflict.holder, &ShardEpochs::new(), |locks| {
                locks.revocations.push((conflict.key_hash, numbers.clone()));
                locks.byte_count += size_of::<Revocation>();
            });
            result.expect("only an epoch can fail the record");
        }
    }

    pub fn remove_requests(&self, id: TransactionId, numbers: &RangeInclusive<u32>) {
        self.state.lock().update_locks(id, |SlotLocks { rows, ranges, byte_count, .. }| {
            let start = rows.partition_point(|each| each.row.request_number < *numbers.start());
            let count = rows[start..].partition_point(|each| each.row.request_number <= *numbers.end());
            *byte_count -= rows.drain(start..start + count).map(|row| get_row_bytes(&row)).sum::<usize>();
            let released_ranges = ranges.extract_if(.., |(_, request)| numbers.contains(&request.request_number));
            *byte_count -= released_ranges.map(|entry| get_range_bytes(&entry)).sum::<usize>();
        });
    }

    /// `id` must be decided, or never be submitted.
    pub fn end_transaction(&self, id: TransactionId) {
        let State { slots, byte_count, ended_transactions, .. } = &mut *self.state.lock();
        if slots.len() <= id.slot as usize {
            slots.resize_with(id.slot as usize + 1, SlotLocks::default);
        }
        let locks = &mut slots[id.slot as usize];
        *byte_count -= locks.byte_count;
        locks.discard_locks();
        let recorded_id = locks.transaction.replace(id);
        if std::mem::take(&mut locks.is_reported) {
            ended_transactions.extend(recorded_id);
            self.transaction_ended.notify_one();
        }
    }

    pub fn count_locks(&self) -> usize {
        self.state.lock().slots.iter().map(|locks| locks.rows.len() + locks.ranges.len()).sum()
    }

    pub fn take_ended_transactions(&self) -> Vec<TransactionId> {
        std::mem::take(&mut self.state.lock().ended_transactions)
    }

    /// `holders` are the transactions whose locks in `shard` were granted under `epoch`.
    pub fn get_status(
        &self,
        mut holders: impl Iterator<Item = TransactionId>,
        shard: ShardId,
        epoch: Epoch,
    ) -> LockStatus {
        let mut state = self.state.lock();
        let ShardState { current_epoch, reported_epoch, first_valid_epoch, .. } = state.shards[shard.to_index()];
        if epoch >= current_epoch {
            LockStatus::Held(epoch)
        } else if epoch < first_valid_epoch || !holders.all(|id| state.get_locks(id).is_some()) {
            LockStatus::Lost
        } else if reported_epoch == current_epoch {
            LockStatus::Held(current_epoch)
        } else {
            LockStatus::Recovering
        }
    }

    /// Releases must already be routed by `layout`.
    pub fn install_layout(&self, layout: &Layout, session: SessionId) {
        let mut state = self.state.lock();
        state.shards.resize(SHARD_COUNT, ShardState::default());
        for (shard, placement) in state.shards.iter_mut().zip(&layout.shards) {
            shard.owner = placement.owner.as_ref().map(|process| process.node.clone());
            shard.current_epoch = placement.epoch;
            // An owner awaits no report from a session that was opened in its epoch.
            if shard.reported_epoch < placement.epoch && placement.epoch.0 < session.0 {
                (shard.reported_epoch, shard.first_valid_epoch) = (placement.epoch, placement.epoch);
            }
        }
        self.epoch_changed.notify_waiters();
    }

    /// Returns `None` if `owner` has answered a report for the current epoch of each of its shards.
    pub fn build_report(&self, session: SessionId, owner: &NodeName) -> Option<RecoverLocks> {
        let State { shards, slots, .. } = &mut *self.state.lock();
        let is_due =
            |state: &ShardState| state.owner.as_ref() == Some(owner) && state.reported_epoch < state.current_epoch;
        let build_change = |(shard, state): (ShardId, &ShardState)| {
            is_due(state).then_some(EpochChange {
                shard,
                previous_epoch: state.reported_epoch,
                epoch: state.current_epoch,
            })
        };
        let changes: Vec<_> = ShardId::iter_all().zip(&*shards).filter_map(build_change).collect();
        if changes.is_empty() {
            return None;
        }
        let is_selected = |shard: ShardId, epoch| {
            let state = &shards[shard.to_index()];
            is_due(state) && epoch >= state.first_valid_epoch
        };
        let mut transactions = Vec::new();
        for locks in slots {
            if locks.transaction.is_some_and(|id| id.session != session) {
                locks.is_recoverable = false;
            } else if let Some(selected_locks) = locks.select_locks(is_selected) {
                locks.is_reported = true;
                transactions.push(selected_locks);
            }
        }
        Some(RecoverLocks { session, changes, transactions })
    }

    pub fn apply_reply(&self, reply: &RecoveredLocks) {
        let mut state = self.state.lock();
        for &(shard, epoch) in &reply.epochs {
            let shard_state = &mut state.shards[shard.to_index()];
            // A report for a later epoch may already have named `reported_epoch` as its predecessor, and is then refused.
            if epoch > shard_state.reported_epoch {
                shard_state.reported_epoch = epoch;
                if !reply.recovered_shards.contains(shard) {
                    shard_state.first_valid_epoch = epoch;
                }
            }
        }
        self.epoch_changed.notify_waiters();
    }
}
