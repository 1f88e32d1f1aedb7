//! Which compactions run, and who holds the publication lock. A state machine with no I/O; times are monotonic.
//!
//! A fold and a compaction of the same file invalidate each other, and a retry takes about as long as the interval
//! between two of the other kind, so without the lock either could starve. It alternates between the fold and all
//! compactions that are ready. It expires, and correctness does not depend on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waterline_columnar::FileId;
use waterline_columnar::manifest::Manifest;
use waterline_columnar::manifest::rpc::{ClaimCompaction, CompactionBatch, CompactionJob, MAX_UNPACKED_COUNT};
use waterline_types::{Lsn, Result, error};

use crate::planner::{JobPriority, PlannedJob};

const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LEASE_TIMEOUT: Duration = Duration::from_secs(5);
/// Small jobs mostly wait for the object store and the manifest, so a worker takes many at once.
const MAX_BATCHED_JOB_BYTES: u64 = 256 << 10;
const MAX_BATCH_JOB_COUNT: usize = 128;
/// A plan is made again after this long even if the manifest is unchanged, because files age.
const PLAN_LIFETIME: Duration = Duration::from_secs(5);
/// Planning takes time in proportion to the number of files, so large manifests are planned less often: one of 100,000
/// files every 10 s.
const PLAN_INTERVAL_PER_FILE: Duration = Duration::from_micros(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LockState {
    NotRequested,
    Waiting,
    HeldUntil(Duration),
}

impl LockState {
    fn is_held(self, now: Duration) -> bool {
        matches!(self, Self::HeldUntil(expiry) if now < expiry)
    }
}

struct RunningFold {
    min_file_id: FileId,
    lease_expiry: Duration,
    lock_state: LockState,
}

struct RunningJob {
    inputs: Vec<FileId>,
    /// The watermark of the manifest that the job reads.
    watermark: Lsn,
    lease_expiry: Duration,
    lock_state: LockState,
}

#[derive(Default)]
pub struct Scheduler {
    fold: Option<RunningFold>,
    jobs: BTreeMap<FileId, RunningJob>,
    /// Jobs with disjoint inputs: by priority, and then cheapest last.
    plan: Vec<PlannedJob>,
    plan_manifest_number: u64,
    /// `None` before the first plan.
    plan_time: Option<Duration>,
    is_planning: bool,
}

impl Scheduler {
    fn remove_expired_leases(&mut self, now: Duration) {
        self.jobs.retain(|_, job| now < job.lease_expiry);
        self.fold.take_if(|fold| fold.lease_expiry <= now);
    }

    /// Returns whether the fold has the publication lock. If not, the caller asks again.
    pub fn request_fold_lock(&mut self, min_file_id: FileId, now: Duration) -> bool {
        let is_granted = !self.jobs.values().any(|job| job.lock_state.is_held(now));
        let lock_state = if is_granted { LockState::HeldUntil(now + LOCK_TIMEOUT) } else { LockState::Waiting };
        self.fold = Some(RunningFold { min_file_id, lease_expiry: now + LEASE_TIMEOUT, lock_state });
        is_granted
    }

    pub fn finish_fold(&mut self, now: Duration) {
        self.fold = None;
        for job in self.jobs.values_mut().filter(|job| job.lock_state == LockState::Waiting) {
            job.lock_state = LockState::HeldUntil(now + LOCK_TIMEOUT);
        }
    }

    /// Returns whether the job has the publication lock. If not, the caller asks again.
    pub fn request_compaction_lock(&mut self, job_id: FileId, now: Duration) -> Result<bool> {
        self.renew_job(job_id, now)?;
        let is_blocked = self
            .fold
            .as_ref()
            .is_some_and(|fold| fold.lock_state == LockState::Waiting || fold.lock_state.is_held(now));
        let job = self.jobs.get_mut(&job_id).expect("the job was just renewed");
        if !job.lock_state.is_held(now) {
            job.lock_state = if is_blocked { LockState::Waiting } else { LockState::HeldUntil(now + LOCK_TIMEOUT) };
        }
        Ok(job.lock_state != LockState::Waiting)
    }

    pub fn release_compaction_lock(&mut self, job_id: FileId) {
        self.jobs.entry(job_id).and_modify(|job| job.lock_state = LockState::NotRequested);
    }

    pub fn renew_job(&mut self, job_id: FileId, now: Duration) -> Result<()> {
        self.remove_expired_leases(now);
        let job = self.jobs.get_mut(&job_id).ok_or_else(|| error!(Canceled, "compaction {job_id} is not reserved"))?;
        job.lease_expiry = now + LEASE_TIMEOUT;
        Ok(())
    }

    pub fn finish_job(&mut self, job_id: FileId) {
        self.jobs.remove(&job_id);
    }

    /// If a new plan is due, returns the files that it must leave out. No job is handed out until `finish_plan`.
    pub fn begin_plan(&mut self, manifest: &Manifest, now: Duration) -> Option<BTreeSet<FileId>> {
        self.remove_expired_leases(now);
        let min_interval = PLAN_INTERVAL_PER_FILE * manifest.get_file_count() as u32;
        let is_current = manifest.number == self.plan_manifest_number;
        let interval = if is_current { min_interval.max(PLAN_LIFETIME) } else { min_interval };
        if self.is_planning || self.plan_time.is_some_and(|plan_time| now < plan_time + interval) {
            return None;
        }
        self.plan.clear();
        self.plan_manifest_number = manifest.number;
        self.plan_time = Some(now);
        self.is_planning = true;
        Some(self.jobs.values().flat_map(|job| job.inputs.iter().copied()).collect())
    }

    pub fn finish_plan(&mut self, mut jobs: Vec<PlannedJob>) {
        // Small jobs stay in the order of their tables, which is that of their inputs in packs.
        jobs.sort_by_key(|job| (job.priority, std::cmp::Reverse(job.input_bytes.max(MAX_BATCHED_JOB_BYTES))));
        self.plan = jobs;
        self.is_planning = false;
    }

    /// Makes the next plan due at once.
    pub fn expire_plan(&mut self) {
        self.plan_time = None;
    }

    /// A claim with no size limit takes the largest job, so that a stream of small jobs cannot starve it.
    pub fn claim_job(&mut self, claim: ClaimCompaction, manifest: &Manifest, now: Duration) -> Option<CompactionBatch> {
        let index = match claim.max_input_bytes {
            u64::MAX => (!self.plan.is_empty()).then_some(0),
            limit => {
                let find_job =
                    |priority| self.plan.iter().rposition(|job| job.input_bytes <= limit && job.priority == priority);
                [JobPriority::Merge, JobPriority::Purge, JobPriority::Conversion].into_iter().find_map(find_job)
            }
        };
        let first = self.plan.remove(index?);
        let is_small =
            |planned: &PlannedJob| planned.input_bytes <= MAX_BATCHED_JOB_BYTES && planned.priority == first.priority;
        let other_count = if is_small(&first) { MAX_BATCH_JOB_COUNT - 1 } else { 0 };
        let others: Vec<_> = self.plan.extract_if(.., |planned| is_small(planned)).take(other_count).collect();
        // A purge also takes files out of old packs.
        let is_packed = first.priority == JobPriority::Merge && others.len() >= MAX_UNPACKED_COUNT;
        let set_manifest = |planned: PlannedJob| CompactionJob { manifest_number: manifest.number, ..planned.job };
        let jobs: Vec<_> = [first].into_iter().chain(others).map(set_manifest).collect();
        let running_job = RunningJob {
            inputs: jobs.iter().flat_map(|job| job.inputs.iter().copied()).collect(),
            watermark: manifest.watermark,
            lease_expiry: now + LEASE_TIMEOUT,
            lock_state: LockState::NotRequested,
        };
        self.jobs.insert(claim.job_id, running_job);
        Some(CompactionBatch { jobs, is_packed })
    }

    pub fn has_pending_compaction(&self, manifest: &Manifest) -> bool {
        let is_planned = !self.is_planning && self.plan_time.is_some() && self.plan_manifest_number == manifest.number;
        !is_planned || !self.plan.is_empty() || !self.jobs.is_empty()
    }

    /// Returns a bound below every file that a running fold or compaction may still publish.
    pub fn get_min_unpublished_file_id(&mut self, now: Duration) -> FileId {
        self.remove_expired_leases(now);
        self.jobs.keys().copied().chain(self.fold.as_ref().map(|fold| fold.min_file_id)).min().unwrap_or(FileId::MAX)
    }

    /// Returns the oldest watermark whose files a running compaction reads.
    pub fn get_min_job_watermark(&mut self, now: Duration) -> Lsn {
        self.remove_expired_leases(now);
        self.jobs.values().map(|job| job.watermark).min().unwrap_or(Lsn::MAX)
    }
}
