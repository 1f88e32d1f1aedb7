//! Locks the predicted keys of later calls.
//!
//! Such a lock is *tentative* until it is confirmed, if a call has asked for it by then, or else released.
//!
//! **Invariant.** A tentative lock only delays other transactions: neither deadlock detection nor NOWAIT counts it, and the
//! gateway ends it if the caller stalls. All of a transaction's tentative locks belong to its innermost savepoint.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use smallvec::SmallVec;
use waterline_protocol::page::{LockMode, LockTarget};
use waterline_types::{ErrorKind, Result, RowVersion, TableId};

use super::{KeyUse, Pipeline, PredictedKey};
use crate::request::{LockRequest, MAX_TENTATIVE_LOCK_COUNT, Reply, Request, expect_reply};
use crate::transaction::Transaction;
use crate::transaction::mode::{Access, Mode};
use crate::{Storage, WaitPolicy};

/// A statement with more inserted keys shares a round trip among those.
const MAX_CHECK_COUNT: usize = 8;
/// A shorter pipeline may gain more from the hand-over of a hot row.
const MAX_SPECULATIVE_CALL_COUNT: usize = 64;
/// Older locks are confirmed at the next call, so slow statements do not delay others for a whole window.
const MAX_LOCK_AGE: Duration = Duration::from_millis(100);

struct TentativeLock {
    /// In the order of the requests.
    index: usize,
    mode: LockMode,
    version: Option<RowVersion>,
    is_used: bool,
}

pub(super) struct TentativeLocks {
    /// The modes of a key ascend. The owner would not record a lock that an earlier one implies.
    by_key: HashMap<(TableId, Bytes), SmallVec<[TentativeLock; 1]>>,
    lock_count: usize,
    /// A confirmation has failed, so the unused locks may or may not be held.
    is_confirming: bool,
    first_request_number: u32,
    /// That of the first call for which nothing is predicted.
    end_call_number: u64,
    start_time: Instant,
}

impl TentativeLocks {
    pub fn are_due(&self, call_number: u64) -> bool {
        call_number >= self.end_call_number || self.start_time.elapsed() > MAX_LOCK_AGE
    }

    pub fn is_absent(&self, table: TableId, key: &Bytes) -> bool {
        self.by_key.get(&(table, key.clone())).is_some_and(|locks| locks[0].version.is_none())
    }

    fn find_lock(&mut self, table: TableId, key: &Bytes, mode: LockMode) -> Option<&mut TentativeLock> {
        self.by_key.get_mut(&(table, key.clone()))?.iter_mut().find(|lock| lock.mode == mode)
    }

    /// Returns false if the key has a lock of at least that mode.
    fn add_lock(&mut self, table: TableId, key: &Bytes, mode: LockMode) -> bool {
        let locks = self.by_key.entry((table, key.clone())).or_default();
        let is_new = locks.last().is_none_or(|lock| lock.mode < mode);
        locks.extend(is_new.then_some(TentativeLock { index: self.lock_count, mode, version: None, is_used: false }));
        self.lock_count += usize::from(is_new);
        is_new
    }
}

/// A key that the running call needs.
struct NeededKey {
    table: TableId,
    key: Bytes,
    mode: LockMode,
    key_use: KeyUse,
}

impl Pipeline {
    fn find_lock(&mut self, needed: &NeededKey) -> Option<&mut TentativeLock> {
        self.locks.as_mut()?.find_lock(needed.table, &needed.key, needed.mode)
    }

    pub fn has_tentative_locks(&self) -> bool {
        self.locks.is_some()
    }

    pub fn release_locks(&mut self, request_numbers: &RangeInclusive<u32>) {
        self.locks.take_if(|locks| request_numbers.contains(&locks.first_request_number));
    }
}

impl<S: Storage> Transaction<S> {
    /// Passes the pending checks and locks `targets` without waiting. A target stays locked if `is_kept` accepts whether it
    /// exists. Returns `None` if the caller has to make an ordinary request, which finds any duplicate or conflict again.
    #[inline]
    pub(in crate::transaction) async fn lock_in_pipeline(
        &mut self,
        targets: &[LockTarget],
        is_kept: impl Fn(bool) -> bool,
    ) -> Result<Option<Vec<Option<RowVersion>>>> {
        if self.pipeline.calls.is_empty() || self.pipeline.locks.as_ref().is_some_and(|locks| locks.is_confirming) {
            return Ok(None);
        }
        let Some(needed_keys) = self.list_needed_keys(targets) else { return Ok(None) };
        if !Box::pin(self.acquire_needed_locks(&needed_keys)).await? {
            return Ok(None);
        }
        let (pipeline, check_count) = (&mut self.pipeline, self.pending_checks.len());
        if needed_keys[..check_count]
            .iter()
            .any(|key| pipeline.find_lock(key).is_none_or(|lock| lock.version.is_some()))
        {
            return Ok(None);
        }
        let mut versions = Vec::new();
        for (index, needed) in needed_keys.iter().enumerate() {
            let lock = pipeline.find_lock(needed).expect("each needed key is locked");
            let is_used = index < check_count || is_kept(lock.version.is_some());
            if !self.storage.use_tentative_lock(lock.index, is_used) {
                return Ok(None);
            }
            lock.is_used |= is_used;
            versions.extend((index >= check_count).then(|| lock.version.clone()));
        }
        self.pending_checks.clear();
        Ok(Some(versions))
    }

    /// Returns the pending checks and then `targets`, if tentative locks can stand for them.
    fn list_needed_keys(&self, targets: &[LockTarget]) -> Option<SmallVec<[NeededKey; 2]>> {
        let is_possible = match self.mode {
            Mode::Pessimistic => true,
            Mode::Uncached { .. } => self.pipeline.calls.len() > MAX_SPECULATIVE_CALL_COUNT,
            _ => false,
        };
        if !is_possible || targets.len() > 1 || self.pending_checks.len() > MAX_CHECK_COUNT {
            return None;
        }
        let checks = self.pending_checks.iter().cloned();
        let checks = checks.map(|(table, key)| NeededKey {
            table,
            key,
            mode: LockMode::InsertOrDelete,
            key_use: KeyUse::Insert,
        });
        let targets = targets.iter().cloned();
        let targets = targets.map(|LockTarget { table, key, mode, .. }| NeededKey {
            table,
            key,
            mode,
            key_use: KeyUse::Lock(mode),
        });
        let keys: SmallVec<_> = checks.chain(targets).collect();
        let is_row_lock = |key: &NeededKey| key.mode != LockMode::Probe && self.pipeline.applies_to(key.table);
        (self.started_attempt.is_none() && keys.iter().all(is_row_lock)).then_some(keys)
    }

    /// Returns whether all `needed_keys` have tentative locks.
    async fn acquire_needed_locks(&mut self, needed_keys: &[NeededKey]) -> Result<bool> {
        let pipeline = &mut self.pipeline;
        let mut requested_keys = Vec::new();
        for needed in needed_keys {
            if pipeline.find_lock(needed).is_some() {
                pipeline.record_hit(needed.table, needed.key_use);
            } else {
                requested_keys.push((needed, PredictedKey { call_index: 0, key: needed.key.clone() }));
                let predicted_keys = pipeline.predict_keys(needed.table, &needed.key, needed.key_use);
                requested_keys.extend(predicted_keys.into_iter().map(|predicted| (needed, predicted)));
            }
        }
        let Some(last_index) = requested_keys.iter().map(|(_, predicted)| predicted.call_index).max() else {
            return Ok(true);
        };
        let first_index = pipeline.locks.as_ref().map_or(0, |locks| locks.lock_count);
        // A key without predictions is requested tentatively only because an ordinary request would end the others.
        if last_index == 0 && pipeline.locks.is_none() || first_index + requested_keys.len() > MAX_TENTATIVE_LOCK_COUNT
        {
            return Ok(false);
        }
        let locks = pipeline.locks.get_or_insert_with(|| TentativeLocks {
            by_key: HashMap::default(),
            lock_count: 0,
            is_confirming: false,
            first_request_number: self.request_number + 1,
            end_call_number: 0,
            start_time: Instant::now(),
        });
        locks.end_call_number = locks.end_call_number.max(pipeline.call_number + last_index as u64 + 1);
        let mut targets = Vec::new();
        for (NeededKey { table, mode, .. }, PredictedKey { key, .. }) in &requested_keys {
            if locks.add_lock(*table, key, *mode) {
                targets.push(LockTarget { table: *table, key: key.clone(), mode: *mode, returns_row: true });
            }
        }
        if !targets.is_empty() && !self.request_tentative_locks(targets, first_index).await? {
            return Ok(false);
        }
        for (needed, PredictedKey { call_index, key }) in requested_keys {
            let lock = self.pipeline.locks.as_mut().and_then(|locks| locks.find_lock(needed.table, &key, needed.mode));
            let version = lock.and_then(|lock| lock.version.clone());
            self.pipeline.record_row(call_index, needed.table, needed.key_use, &version);
        }
        Ok(needed_keys.iter().all(|needed| self.pipeline.find_lock(needed).is_some()))
    }

    /// Returns false at a conflict. `targets` must be in `pipeline.locks`, which cannot be used after a conflict or an error.
    async fn request_tentative_locks(&mut self, targets: Vec<LockTarget>, first_index: usize) -> Result<bool> {
        let build_request = |transaction: &mut Self| {
            let request = transaction.build_lock_request(targets.clone(), WaitPolicy::Tentative { first_index });
            Request::Lock(LockRequest { checks: Vec::new(), ..request })
        };
        let reply = match self.execute_request(Access::Pessimistic, build_request).await {
            Ok(reply) => reply,
            Err(error) => {
                let confirmation = self.confirm_tentative_locks().await;
                return if error.kind == ErrorKind::LockNotAvailable {
                    confirmation.map(|()| false)
                } else {
                    Err(error)
                };
            }
        };
        let (versions, applied_lsn) =
            expect_reply!(reply, Reply::Locked { versions, applied_lsn, .. } => (versions, applied_lsn));
        self.observe_lsn(applied_lsn);
        let locks = self.pipeline.locks.as_mut().expect("the targets were added");
        for (LockTarget { table, key, mode, .. }, version) in targets.into_iter().zip(versions) {
            locks.find_lock(table, &key, mode).expect("the target was added").version = version;
        }
        Ok(true)
    }

    /// Keeps the tentative locks that calls have asked for, and releases the others. Must precede any other lock request,
    /// and is repeated after a failure, because a late confirmation would release a key that was locked again.
    #[inline]
    pub async fn confirm_tentative_locks(&mut self) -> Result<()> {
        let Some(locks) = &mut self.pipeline.locks else { return Ok(()) };
        locks.is_confirming = true;
        let unused_locks = locks.by_key.iter().flat_map(|((table, key), locks)| {
            let modes = locks.iter().filter(|lock| !lock.is_used).map(|lock| lock.mode);
            modes.map(|mode| LockTarget { table: *table, key: key.clone(), mode, returns_row: false })
        });
        let unused_locks = unused_locks.collect();
        let request = Request::ConfirmLocks { last_request_number: self.request_number, unused_locks };
        Box::pin(self.execute_request(Access::Independent, |_| request)).await?;
        self.pipeline.locks = None;
        Ok(())
    }
}
