//! Resolves the conflicts that lock owners report for the provisional locks of this client. See [`waterline_transaction::lock_slots`].

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::sync::Notify;
use waterline_protocol::page::{LockConflict, LockWait, PageRequest, PollLockConflicts, Resolution};
use waterline_protocol::transport::Peer;
use waterline_transaction::lock_slots::{LockSlots, SlotNumber};
use waterline_types::key::hash_table_key_to_u64;
use waterline_types::{SessionId, TransactionId};

use super::{LockRegistry, Session};
use crate::fast_path::FastPath;
use crate::request::{LockRequest, NUMBERS_PER_LOCK_ATTEMPT};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

struct ProvisionalRequest {
    request_numbers: RangeInclusive<u32>,
    slots: LockSlots,
    first_slot_number: SlotNumber,
    /// One for each slot.
    key_hashes: Vec<u64>,
}

impl ProvisionalRequest {
    fn iter_slots(&self) -> impl Iterator<Item = (SlotNumber, u64)> {
        (self.first_slot_number..).zip(self.key_hashes.iter().copied())
    }

    fn has_revocable_slot(&self) -> bool {
        self.iter_slots().any(|(number, _)| self.slots.is_revocable(number))
    }

    fn try_revoke_key(&self, key_hash: u64) -> bool {
        self.iter_slots().all(|(number, hash)| hash != key_hash || self.slots.try_revoke(number))
    }
}

/// `requests` has every unreleased provisional request of a transaction from `min_number` on, in order.
#[derive(Default)]
struct RequestHistory {
    requests: VecDeque<ProvisionalRequest>,
    min_number: u32,
    max_number: u32,
    /// Only a blocking reservation waits for this.
    has_conflict: Option<Arc<Notify>>,
}

#[derive(Default)]
pub(crate) struct ConflictResolver {
    histories: Mutex<HashMap<TransactionId, Arc<Mutex<RequestHistory>>>>,
    /// The newest session that has requested a provisional lock.
    session: Mutex<Option<SessionId>>,
    /// A `watch` channel would wake the tasks in a random order, which a simulation cannot repeat.
    session_changed: Notify,
}

impl ConflictResolver {
    pub fn register_transaction(self: &Arc<Self>, id: TransactionId) -> ProvisionalRequests {
        let mut session = self.session.lock();
        if *session < Some(id.session) {
            *session = Some(id.session);
            self.session_changed.notify_waiters();
        }
        drop(session);
        let history = self.histories.lock().entry(id).or_default().clone();
        ProvisionalRequests { resolver: self.clone(), id, history }
    }

    fn resolve_conflict(&self, conflict: LockConflict) -> Resolution {
        let Some(history) = self.histories.lock().get(&conflict.holder).cloned() else { return Resolution::Confirmed };
        let history = history.lock();
        history.has_conflict.iter().for_each(|notification| notification.notify_one());
        let mut requests =
            history.requests.iter().filter(|request| request.key_hashes.contains(&conflict.key_hash)).peekable();
        if requests.peek().is_none() || !requests.all(|request| request.try_revoke_key(conflict.key_hash)) {
            return Resolution::Confirmed;
        }
        FastPath::LockRevocation.count_use();
        Resolution::Revoked(history.min_number..=history.max_number)
    }

    /// Resolves the conflicts that `owner` reports. Sends nothing before the client's first provisional request.
    pub async fn serve_owner(self: Arc<Self>, owner: Arc<Peer<PageRequest>>, session: Arc<Session>) {
        let session_changed = self.session_changed.notified();
        if self.session.lock().is_none() {
            session_changed.await;
        }
        loop {
            self.poll_conflicts(&owner, &session.lock_registry).await;
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns when a call fails or the session is replaced.
    async fn poll_conflicts(&self, owner: &Peer<PageRequest>, registry: &LockRegistry) {
        let mut session_changed = std::pin::pin!(self.session_changed.notified());
        let session = *self.session.lock();
        let Some(session) = session else { return };
        let mut request = PollLockConflicts { session, resolutions: Vec::new() };
        loop {
            let reply = tokio::select! {
                biased;
                () = &mut session_changed => return,
                reply = owner.call(&request) => reply,
            };
            let Ok(conflicts) = reply else { return };
            request.resolutions =
                conflicts.into_iter().map(|conflict| (conflict, self.resolve_conflict(conflict))).collect();
            registry.record_revocations(&request.resolutions);
        }
    }
}

/// Makes the provisional locks of one transaction revocable until it is dropped.
pub(crate) struct ProvisionalRequests {
    resolver: Arc<ConflictResolver>,
    id: TransactionId,
    history: Arc<Mutex<RequestHistory>>,
}

impl ProvisionalRequests {
    /// Returns once an owner reports a conflict with the transaction.
    pub async fn wait_for_conflict(&self) {
        let has_conflict = self.history.lock().has_conflict.get_or_insert_default().clone();
        has_conflict.notified().await;
    }

    /// Must precede each attempt of `request`. Returns its wait mode, or `None` if it has no slots.
    pub fn add_request(&self, request: &LockRequest) -> Option<LockWait> {
        let range = request.slot_range.as_ref()?;
        let request = ProvisionalRequest {
            request_numbers: request.request_number..=request.request_number + NUMBERS_PER_LOCK_ATTEMPT - 1,
            slots: range.slots.clone()?,
            first_slot_number: range.first_number,
            key_hashes: request.targets.iter().map(|target| hash_table_key_to_u64(target.table, &target.key)).collect(),
        };
        let mut history = self.history.lock();
        while let Some(finished) = history.requests.pop_front_if(|request| !request.has_revocable_slot()) {
            history.min_number = finished.request_numbers.end() + 1;
        }
        history.max_number = *request.request_numbers.end();
        history.requests.push_back(request);
        Some(LockWait::Provisional { min_number: history.min_number })
    }

    /// Revokes the unclaimed slots among `numbers`. Returns the resolutions that release their locks, newest first, because
    /// an owner searches a transaction's locks from the end.
    pub fn revoke_slots(&self, numbers: Range<SlotNumber>) -> Vec<(LockConflict, Resolution)> {
        let history = self.history.lock();
        let iter_slots = || {
            let requests = history.requests.iter();
            requests.flat_map(|request| request.iter_slots().map(|(number, hash)| (&request.slots, number, hash)))
        };
        let revoked_slots =
            iter_slots().filter(|(slots, number, _)| numbers.contains(number) && slots.try_revoke(*number));
        let key_hashes = Vec::from_iter(revoked_slots.map(|(_, _, hash)| hash));
        // A key stays locked if another request has a slot for it that was claimed.
        let mut released_hashes = HashSet::from_iter(key_hashes.iter().copied());
        for (slots, number, hash) in iter_slots() {
            if released_hashes.contains(&hash) && !slots.try_revoke(number) {
                released_hashes.remove(&hash);
            }
        }
        let resolution = Resolution::Revoked(history.min_number..=history.max_number);
        let key_hashes = key_hashes.into_iter().rev().filter(|hash| released_hashes.remove(hash));
        key_hashes.map(|key_hash| (LockConflict { holder: self.id, key_hash }, resolution.clone())).collect()
    }

    /// The owners must have confirmed the release of `numbers`.
    pub fn remove_requests(&self, numbers: &RangeInclusive<u32>) {
        let is_kept =
            |request: &ProvisionalRequest| !request.request_numbers.clone().all(|number| numbers.contains(&number));
        self.history.lock().requests.retain(is_kept);
    }
}

impl Drop for ProvisionalRequests {
    fn drop(&mut self) {
        self.resolver.histories.lock().remove(&self.id);
    }
}
