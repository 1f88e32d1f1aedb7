//! Row locks, and inserts whose uniqueness checks are deferred until the next lock request, snapshot or commit.

use std::ops::RangeInclusive;

use bytes::Bytes;
use waterline_protocol::page::{LockMode, LockTarget, get_commit_lock_table};
use waterline_types::{Direction, Error, KeyRange, Lsn, Replaced, Result, RowVersion, TableId, error};

use super::Transaction;
use super::mode::{Access, Mode};
use super::provisional_locks::LockUse;
use crate::lock_slots::SlotNumber;
use crate::request::{LockRequest, NUMBERS_PER_LOCK_REQUEST, Reply, Request, expect_reply};
use crate::{CommandId, Row, Storage, WaitPolicy};

const MAX_TARGETS_PER_REQUEST: usize = 16 * 1024;
const MAX_CACHED_LOCKS: usize = 16 * 1024;
const MAX_CACHED_ROW_BYTES: usize = 4096;

/// The key behind a `UniqueViolation` error.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub table: TableId,
    pub key: Bytes,
}

/// A lock under which no other transaction can change the row.
#[derive(serde::Serialize, serde::Deserialize)]
pub(super) struct HeldLock {
    pub mode: LockMode,
    pub version: Option<RowVersion>,
    pub request_number: u32,
    slot: Option<SlotNumber>,
}

/// The result of locking `keys`, as far as it needs no request.
pub(super) struct LockPlan<'a> {
    table: TableId,
    keys: &'a [Bytes],
    mode: LockMode,
    rows: Vec<Option<Row>>,
    /// For each target of the request, the index of its key and whether the transaction has written that.
    row_indexes: Vec<(usize, bool)>,
}

impl<S: Storage> Transaction<S> {
    /// Buffers an insert. If `key` exists, this or a later call fails with `UniqueViolation`, at the latest `commit`.
    pub async fn insert<B: AsRef<[u8]>>(&mut self, table: TableId, key: B, row: B, command: CommandId) -> Result<()> {
        let key = key.as_ref();
        let is_present = match self.writes.get(table, key, CommandId::MAX)? {
            Some(write) => Some(write.row.is_some()),
            None if self.new_tables.contains(&table) => Some(false),
            None if self.held_locks.is_empty() => None,
            None => self
                .get_held_lock(table, &Bytes::copy_from_slice(key), LockMode::InsertOrDelete)
                .map(|lock| lock.version.is_some()),
        };
        if is_present == Some(true) {
            self.check_inserts().await?;
            self.passed_check_count = self.check_count;
            return Err(self.report_violation(Violation { table, key: Bytes::copy_from_slice(key) }));
        }
        self.write(table, key, Replaced::Nothing, Some(row.as_ref()), command)?;
        if is_present.is_none() {
            self.pending_checks.push((table, Bytes::copy_from_slice(key)));
            self.check_count += 1;
            self.start_due_checks().await?;
        }
        Ok(())
    }

    /// Sets how long the checks of later inserts wait for another writer of their key. `policy` is `Block` or `Timeout`.
    /// If it changes, the pending checks run first, under the policy of their own inserts.
    #[inline]
    pub async fn set_check_wait_policy(&mut self, policy: WaitPolicy) -> Result<()> {
        if policy != self.check_wait_policy {
            Box::pin(self.check_inserts()).await?;
            self.check_wait_policy = policy;
        }
        Ok(())
    }

    pub fn can_checks_time_out(&self) -> bool {
        self.has_pending_checks() && self.check_wait_policy != WaitPolicy::Block
    }

    pub fn has_pending_checks(&self) -> bool {
        !self.pending_checks.is_empty()
    }

    /// Returns the number of inserts so far, in all transactions, that needed a check.
    pub fn get_check_count(&self) -> u64 {
        self.check_count
    }

    /// Returns what `get_check_count` did just before the insert behind the last `UniqueViolation`.
    pub fn get_passed_check_count(&self) -> u64 {
        self.passed_check_count
    }

    /// Locks the inserted keys and verifies that they were absent.
    ///
    /// A check that has failed is reported again without a request. Its request may have left locks on later keys, so
    /// a wait for its own key could deadlock.
    pub async fn check_inserts(&mut self) -> Result<()> {
        let first_number = self.check_count - self.pending_checks.len() as u64;
        if let Some(check_index) = self.failed_check_number.and_then(|number| number.checked_sub(first_number)) {
            return Err(self.report_failed_check(check_index as usize, Lsn::ZERO));
        }
        if self.has_pending_checks() {
            self.prepare_access(Access::Positioned).await?;
        }
        if self.has_pending_checks() {
            self.request_locks(Vec::new(), WaitPolicy::Block, false).await?;
        }
        Ok(())
    }

    /// Returns the first duplicate key, in insertion order, behind the last `UniqueViolation`.
    pub fn take_violation(&mut self) -> Option<Violation> {
        self.violation.take()
    }

    pub(super) fn report_violation(&mut self, violation: Violation) -> Error {
        let error = error!(UniqueViolation, "table {} already has the key {:?}", violation.table, violation.key);
        self.violation = Some(violation);
        error
    }

    /// Locks `key` and returns its newest version, which may be an own write. An absent key stays locked against
    /// inserts unless `requires_row` is set.
    pub async fn lock(
        &mut self,
        table: TableId,
        key: &Bytes,
        mode: LockMode,
        wait_policy: WaitPolicy,
        requires_row: bool,
    ) -> Result<Option<Row>> {
        let rows = self.lock_many(table, std::slice::from_ref(key), mode, wait_policy, requires_row).await?;
        Ok(rows.into_iter().next().flatten())
    }

    /// Waits for the writers of `key` and returns its newest version. Only an absent key stays locked.
    pub async fn lock_if_absent(
        &mut self,
        table: TableId,
        key: &Bytes,
        wait_policy: WaitPolicy,
    ) -> Result<Option<Row>> {
        let mode = LockMode::ForNoKeyUpdate;
        let needs_no_request = self.new_tables.contains(&table)
            || self.get_held_lock(table, key, mode).is_some()
            || self.writes.get(table, key, CommandId::MAX)?.is_some();
        if needs_no_request {
            return self.lock(table, key, mode, wait_policy, false).await;
        }
        self.validate_speculation().await?;
        self.end_attempt().await?;
        let targets = vec![LockTarget { table, key: key.clone(), mode, returns_row: true }];
        let request = LockRequest { requires_absence: true, ..self.build_lock_request(targets, wait_policy) };
        let reply = self.execute_request(Access::Pessimistic, |_| Request::Lock(request)).await?;
        Ok(self.accept_lock_reply(reply, None).await?.pop().flatten().map(Row::from))
    }

    /// Locks `keys` in no particular order, with at most one request. `requires_row` takes effect only if all the
    /// requested keys are absent.
    pub async fn lock_many(
        &mut self,
        table: TableId,
        keys: &[Bytes],
        mode: LockMode,
        wait_policy: WaitPolicy,
        requires_row: bool,
    ) -> Result<Vec<Option<Row>>> {
        let (plan, targets) = self.plan_locks(table, keys, mode, LockUse::Claim)?;
        if targets.is_empty() {
            return Ok(plan.rows);
        }
        // A request for a revoked lock may wait.
        if self.lock_upgrades.is_some() && targets.iter().any(|target| self.is_lock_revoked(target)) {
            Box::pin(self.flush_announcements()).await?;
        }
        let speculative_versions = match &targets[..] {
            // A probe holds nothing, so it must follow the checks as a read does.
            _ if mode.is_probe() => self.check_inserts().await.map(|()| None)?,
            [target] if self.try_defer_announcement(table, &target.key, mode) => {
                Some(vec![self.get_locked_version(table, &target.key).cloned()])
            }
            [target] => self.lock_speculatively(target, wait_policy, requires_row).await?,
            _ => None,
        };
        let versions = match speculative_versions {
            Some(versions) => versions,
            None => self.request_locks(targets, wait_policy, requires_row).await?,
        };
        Ok(self.complete_locks(plan, versions, None, requires_row))
    }

    /// Also returns the targets that need a request.
    #[inline]
    pub(super) fn plan_locks<'a>(
        &mut self,
        table: TableId,
        keys: &'a [Bytes],
        mode: LockMode,
        lock_use: LockUse,
    ) -> Result<(LockPlan<'a>, Vec<LockTarget>)> {
        let mut rows = vec![None; keys.len()];
        let (mut targets, mut row_indexes) = (Vec::new(), Vec::new());
        for (index, key) in keys.iter().enumerate() {
            self.convert_increment(table, key);
            let own_write = self.writes.get(table, key, CommandId::MAX)?;
            let held_lock = self.find_cached_lock(table, key, mode, lock_use);
            // An insert holds the strongest lock, and any other write at least `NoKeyUpdate`.
            let is_locked_by_write = own_write
                .as_ref()
                .is_some_and(|write| LockMode::NoKeyUpdate.implies_mode(mode) || write.replaced == Replaced::Nothing);
            if held_lock.is_none() && !is_locked_by_write && !self.new_tables.contains(&table) {
                targets.push(LockTarget { table, key: key.clone(), mode, returns_row: true });
                row_indexes.push((index, own_write.is_some()));
            }
            rows[index] = match own_write {
                Some(write) => write.into_row(),
                None => held_lock.and_then(|lock| lock.version.clone()).map(Row::from),
            };
        }
        Ok((LockPlan { table, keys, mode, rows, row_indexes }, targets))
    }

    /// `versions` are those of the targets of `plan`. Their locks are provisional if `first_slot` is set.
    #[inline]
    pub(super) fn complete_locks(
        &mut self,
        plan: LockPlan<'_>,
        versions: Vec<Option<RowVersion>>,
        first_slot: Option<SlotNumber>,
        requires_row: bool,
    ) -> Vec<Option<Row>> {
        let LockPlan { table, keys, mode, mut rows, row_indexes } = plan;
        for (((index, is_own_write), version), offset) in row_indexes.into_iter().zip(versions).zip(0..) {
            if version.is_some() || !requires_row {
                self.cache_lock(table, &keys[index], mode, &version, first_slot.map(|slot| slot + offset));
            }
            if !is_own_write {
                rows[index] = version.map(Row::from);
            }
        }
        rows
    }

    /// Takes commit locks on the written keys, which conflict with the read ranges of other SERIALIZABLE commits.
    pub(super) async fn lock_written_keys(&mut self, tables: &[TableId]) -> Result<()> {
        let mut targets = Vec::new();
        for &table in tables {
            let mut remaining_range = (!self.new_tables.contains(&table)).then_some(KeyRange::ALL);
            while let Some(range) = remaining_range.take() {
                let mut cursor = self.writes.open_cursor(table, &range, Direction::Forward)?;
                while let Some(written) = cursor.next_key(0)? {
                    let key = Bytes::copy_from_slice(written.key);
                    if targets.len() == MAX_TARGETS_PER_REQUEST {
                        remaining_range = Some(KeyRange { start: key, ..KeyRange::ALL });
                        break;
                    }
                    let table = get_commit_lock_table(table);
                    targets.push(LockTarget { table, key, mode: LockMode::NoKeyUpdate, returns_row: false });
                }
                if targets.len() == MAX_TARGETS_PER_REQUEST {
                    self.request_locks(std::mem::take(&mut targets), WaitPolicy::Block, false).await?;
                }
            }
        }
        if !targets.is_empty() {
            self.request_locks(targets, WaitPolicy::Block, false).await?;
        }
        Ok(())
    }

    /// Waits for the writers of `tables` to end, and blocks later ones until this transaction ends. The transactions
    /// of the clients named in `exempt_clients` are ignored.
    pub async fn lock_tables(&mut self, tables: Vec<TableId>, exempt_clients: Vec<String>) -> Result<()> {
        self.validate_speculation().await?;
        self.check_inserts().await?;
        self.request_number += 1;
        let request = Request::LockTables { tables, request_number: self.request_number, exempt_clients };
        let reply = self.execute_request(Access::Pessimistic, |_| request).await?;
        self.observe_position(expect_reply!(reply, Reply::Position(position) => position));
        Ok(())
    }

    /// Returns the number of the last lock request. The numbers that a call adds identify the locks that it took.
    pub fn get_request_number(&self) -> u32 {
        self.request_number
    }

    /// Returns the number of lock requests so far, in all transactions, that waited for another transaction.
    pub fn get_lock_wait_count(&self) -> u64 {
        self.lock_wait_count
    }

    /// Releases the locks that the requests with these numbers took. The locked keys must have no writes.
    pub async fn release_locks(&mut self, request_numbers: RangeInclusive<u32>) -> Result<()> {
        if request_numbers.is_empty() {
            return Ok(());
        }
        self.prefetched_range = None;
        self.lock_upgrades.take_if(|batch| request_numbers.contains(&batch.request_number));
        self.locked_versions.take_if(|batch| batch.request_number >= *request_numbers.start());
        self.exclusive_locks.release_locks(|request_number| request_numbers.contains(&request_number));
        self.held_locks.retain(|_, lock| !request_numbers.contains(&lock.request_number));
        self.execute_request(Access::Independent, |_| Request::Release(request_numbers)).await.map(drop)
    }

    pub(super) fn get_locked_version(&self, table: TableId, key: &Bytes) -> Option<&RowVersion> {
        self.find_cached_lock(table, key, LockMode::Share, LockUse::Peek)?.version.as_ref()
    }

    /// Claims the lock if it is provisional.
    pub(super) fn get_held_lock(&self, table: TableId, key: &Bytes, mode: LockMode) -> Option<&HeldLock> {
        self.find_cached_lock(table, key, mode, LockUse::Claim)
    }

    pub(super) fn find_cached_lock(
        &self,
        table: TableId,
        key: &Bytes,
        mode: LockMode,
        lock_use: LockUse,
    ) -> Option<&HeldLock> {
        if self.held_locks.is_empty() {
            return None;
        }
        let lock = self.held_locks.get(&(table, key.clone()));
        lock.filter(|lock| lock.mode.implies_mode(mode) && self.check_slot(lock.slot, lock_use))
    }

    fn is_lock_revoked(&self, target: &LockTarget) -> bool {
        let lock = self.held_locks.get(&(target.table, target.key.clone()));
        lock.is_some_and(|lock| !self.check_slot(lock.slot, LockUse::Claim))
    }

    /// Frees capacity, so that the next `lock_count` locks do not displace each other and have to be requested again.
    pub fn reserve_cached_locks(&mut self, lock_count: usize) {
        if self.held_locks.len() + lock_count > MAX_CACHED_LOCKS {
            self.held_locks.clear();
        }
    }

    /// Makes the next lock reach its owner even if a held one implies it, so that it can be released separately.
    pub fn clear_cached_locks(&mut self) {
        self.held_locks.clear();
    }

    /// Returns a number that grows whenever the transaction locks an existing row against its writers, and is 0 until then.
    pub fn get_row_lock_count(&self) -> u64 {
        self.row_lock_count
    }

    /// Must be called for each existing row that is locked.
    #[inline]
    pub(super) fn record_row_lock(&mut self, table: TableId, key: &[u8], mode: LockMode) {
        self.row_lock_count += u64::from(mode >= LockMode::Share);
        if mode >= LockMode::ForUpdate {
            self.exclusive_locks.record_lock(table, key, self.request_number);
        }
    }

    fn cache_lock(
        &mut self,
        table: TableId,
        key: &Bytes,
        mode: LockMode,
        version: &Option<RowVersion>,
        slot: Option<SlotNumber>,
    ) {
        if version.is_some() {
            self.record_row_lock(table, key, mode);
        }
        if mode <= LockMode::KeyShare
            || version.as_ref().is_some_and(|version| version.row.len() > MAX_CACHED_ROW_BYTES)
        {
            return;
        }
        self.reserve_cached_locks(1);
        let lock = HeldLock { mode, version: version.clone(), request_number: self.request_number, slot };
        self.held_locks.insert((table, key.clone()), lock);
    }

    /// The pending checks stay pending until the reply shows that they passed.
    pub(super) fn build_lock_request(&mut self, targets: Vec<LockTarget>, wait_policy: WaitPolicy) -> LockRequest {
        let request_number = self.request_number + 1;
        self.request_number += NUMBERS_PER_LOCK_REQUEST;
        let checks = self.pending_checks.clone();
        LockRequest {
            request_number,
            indexed_tables: self.list_indexed_tables(),
            checks,
            targets,
            wait_policy,
            check_wait_policy: self.check_wait_policy,
            requires_row: false,
            requires_absence: false,
            accepts_hand_over: false,
            is_speculative: self.is_speculating(),
            min_lsn: self.newest_known_lsn,
            has_read_position: matches!(self.mode, Mode::Uncached { has_read_position: true }),
            slot_range: None,
            first_check_number: self
                .wait_positions
                .as_ref()
                .map(|_| self.check_count - self.pending_checks.len() as u64),
        }
    }

    /// Later snapshots see the duplicate, which exists at `applied_lsn`.
    pub(super) fn report_failed_check(&mut self, check_index: usize, applied_lsn: Lsn) -> Error {
        self.observe_lsn(applied_lsn);
        self.passed_check_count = self.check_count - (self.pending_checks.len() - check_index) as u64;
        self.failed_check_number = Some(self.passed_check_count);
        let (table, key) = self.pending_checks[check_index].clone();
        self.report_violation(Violation { table, key })
    }

    pub(super) async fn request_locks(
        &mut self,
        targets: Vec<LockTarget>,
        wait_policy: WaitPolicy,
        requires_row: bool,
    ) -> Result<Vec<Option<RowVersion>>> {
        self.end_attempt().await?;
        let table = targets.first().map(|target| target.table);
        let speculative_targets = self.is_speculating().then(|| targets.clone());
        let reply = self.send_target_request(Access::Positioned, targets, wait_policy, requires_row).await?;
        match (reply, speculative_targets) {
            (Reply::SpeculativeWaitExpired(elapsed), Some(targets)) => {
                self.resume_expired_wait(targets, wait_policy.reduce_timeout(elapsed), requires_row).await
            }
            (reply, _) => self.accept_lock_reply(reply, table).await,
        }
    }

    /// Ends the speculation, and repeats the request whose reply was `SpeculativeWaitExpired`.
    pub(super) async fn resume_expired_wait(
        &mut self,
        targets: Vec<LockTarget>,
        wait_policy: WaitPolicy,
        requires_row: bool,
    ) -> Result<Vec<Option<RowVersion>>> {
        self.lock_wait_count += 1;
        let reply = self.send_target_request(Access::Pessimistic, targets, wait_policy, requires_row).await?;
        self.accept_lock_reply(reply, None).await
    }

    async fn send_target_request(
        &mut self,
        access: Access,
        targets: Vec<LockTarget>,
        wait_policy: WaitPolicy,
        requires_row: bool,
    ) -> Result<Reply> {
        let build_request = |transaction: &mut Self| {
            Request::Lock(transaction.build_target_request(targets, wait_policy, requires_row))
        };
        self.execute_request(access, build_request).await
    }

    pub(super) fn build_target_request(
        &mut self,
        targets: Vec<LockTarget>,
        wait_policy: WaitPolicy,
        requires_row: bool,
    ) -> LockRequest {
        let accepts_hand_over = self.is_speculating()
            && !self.is_statement_speculation
            && matches!(wait_policy, WaitPolicy::Block | WaitPolicy::WhileKeyIsStable(None))
            && matches!(&targets[..], [target] if self.hand_over_backoffs.try_use(target.table));
        LockRequest { requires_row, accepts_hand_over, ..self.build_lock_request(targets, wait_policy) }
    }

    /// `target_table` must be set if the request accepted a hand-over.
    pub(super) async fn accept_lock_reply(
        &mut self,
        reply: Reply,
        target_table: Option<TableId>,
    ) -> Result<Vec<Option<RowVersion>>> {
        if let Reply::Violation { check_index, applied_lsn } = reply {
            return Err(self.report_failed_check(check_index, applied_lsn));
        }
        if self.has_early_values() {
            Box::pin(self.check_early_values()).await?;
        }
        if let Reply::KeyInTransition(lsn) = reply {
            self.pending_checks.clear();
            self.observe_lsn(lsn);
            self.validate_speculation().await?;
            return Err(error!(KeyInTransition, "another transaction is inserting or deleting the key"));
        }
        let Reply::Locked { versions, applied_lsn, has_waited } = reply else {
            return Err(error!(Internal, "unexpected reply {reply:?}"));
        };
        self.pending_checks.clear();
        self.observe_lsn(applied_lsn);
        self.lock_wait_count += u64::from(has_waited);
        if let [Some(RowVersion { lsn: Lsn::MAX, .. })] = versions[..] {
            let table = target_table.filter(|_| self.is_speculating()).expect("only a speculation accepts a hand-over");
            let validation = self.is_reading_cache().then(|| self.take_validation());
            self.mode = Mode::Dependent { table, validation };
        }
        Ok(versions)
    }
}
