//! Backpressure: decides whether a write is admitted, delayed or refused. [`pacing`](super::pacing) chooses the rates.
//!
//! **Invariant.** No write is admitted beyond a disk's limit. One that does not fit waits if a fold will free space, and is
//! refused otherwise.
//!
//! Short transactions go first. Each [`WriteClass`] waits in its own queue, bulk writes get the rate that short ones
//! leave or a small share of it, and they stop at a lower level. So no bulk write takes the last room from a short one.
//!
//! Records without row data or attachments pass for longer, but every record that a client can cause has a limit. The room above the
//! last limit is kept for the records that lead to a truncation.

use waterline_types::control::ValidationOutcome;
use waterline_types::job::FileBlock;
use waterline_types::record::Attachment;
use waterline_types::{ClusterVersion, ControlState, Error, NodeName, Record, Result, SequenceId, error};

use super::commit_block::{RecordHandle, RecordSummary};
use super::file_admission::FileAdmission;
use super::pacing::{BULK_LIMIT_SHARE, BULK_START_SHARE, Observation, Pacer};
use super::{Attempt, DiskBudget};
use crate::consensus::TICK_MS;

/// A commit with more row data is a bulk write.
const MAX_SHORT_WRITE_BYTES: usize = 128 << 10;
/// A write is refused after this delay once folds have stopped.
const MAX_STOPPED_DELAY_TICKS: u64 = 5000 / TICK_MS;
/// A shorter absence of the transcoder or the metadata service is a failover, or a new leader's lack of heartbeats.
const MIN_STOP_TICKS: u64 = 1000 / TICK_MS;
/// With less lag, paced writes on a disk that is half empty are no problem to report.
const REPORTED_LAG_SECONDS: f64 = 10.0;

#[derive(Clone, Copy, Debug)]
pub struct AdmissionOptions {
    /// A delayed write gets a reply within this time, before its sender's retry timeout. See [`Admission::can_extend_delay`].
    pub max_delay_ms: u64,
    /// No write is admitted while an older one than this is not folded.
    pub max_lag_seconds: Option<f64>,
}

impl Default for AdmissionOptions {
    fn default() -> Self {
        Self { max_delay_ms: MAX_STOPPED_DELAY_TICKS * TICK_MS, max_lag_seconds: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WriteClass {
    Short,
    /// A later intent. The log cannot be truncated until its transaction ends.
    BulkContinuation,
    /// A large commit, or a first intent.
    BulkStart,
}

impl WriteClass {
    /// By priority.
    pub const ALL: [Self; 3] = [Self::Short, Self::BulkContinuation, Self::BulkStart];
}

/// The new row data and attachments of a commit or an intent.
#[derive(Clone, Copy, Debug)]
pub(super) struct MeteredWrite {
    pub class: WriteClass,
    pub byte_count: usize,
}

#[derive(Clone, Debug)]
pub struct DiskUsage {
    pub node: NodeName,
    pub untiered_bytes: u64,
    /// Writes are refused when `untiered_bytes` reaches this.
    pub limit_bytes: u64,
}

impl DiskUsage {
    fn get_free_bytes(&self) -> u64 {
        self.limit_bytes.saturating_sub(self.untiered_bytes)
    }

    fn get_bulk_free_bytes(&self) -> u64 {
        self.get_bulk_limit_bytes().saturating_sub(self.untiered_bytes)
    }

    fn get_bulk_limit_bytes(&self) -> u64 {
        (self.limit_bytes as f64 * BULK_LIMIT_SHARE) as u64
    }

    fn get_used_share(&self) -> f64 {
        self.untiered_bytes as f64 / self.limit_bytes as f64
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Admit,
    Delay,
    Refuse,
}

#[derive(Debug, Default)]
pub(super) struct Admission {
    pacer: Pacer,
    /// No larger write is admitted.
    free_bytes: u64,
    /// The same for bulk writes that do not use the shared allowance. Short writes reduce it too.
    bulk_free_bytes: u64,
    /// A write that does not fit waits for a fold if it is no larger than this.
    max_awaited_bytes: u64,
    max_delay_ticks: u64,
    can_extend_delay: bool,
    /// For how long tiering has been reported as stopped.
    stop_ticks: u64,
    /// For how long folds have been stopped, and no bulk write could start.
    bulk_stall_ticks: u64,
    /// The records of this term, before compression.
    record_bytes: u64,
    /// Tiering has stopped, and the open intents have filled a shard's page servers.
    delays_intents: bool,
    files: FileAdmission,
    tiering_delay: String,
    refuses_transactions: bool,
    refuses_control_records: bool,
    is_slowed: bool,
    /// Whether the last write was refused.
    is_refusing: bool,
    cause: String,
}

/// Only [`Admission::check_reserve`] and [`Admission::decide_block`] limit the records for which it returns `None`.
pub(super) fn get_metered_write(record: &Record) -> Option<MeteredWrite> {
    let attachment_bytes = match record {
        Record::Commit(commit) => commit.attachments.iter().map(Attachment::get_memory_size).sum(),
        Record::Intent(intent) => intent.changes.len(),
        _ => 0,
    };
    let byte_count = record
        .get_writes()
        .map(|writes| writes.as_bytes().len() + attachment_bytes)
        .filter(|&byte_count| byte_count > 0)?;
    let class = match record {
        Record::Commit(_) if byte_count <= MAX_SHORT_WRITE_BYTES => WriteClass::Short,
        Record::Intent(intent) if intent.index > 0 => WriteClass::BulkContinuation,
        _ => WriteClass::BulkStart,
    };
    Some(MeteredWrite { class, byte_count })
}

/// The transcoder keeps undecided intents on its disk, and no fold can free them. Returns the abort record that
/// replaces `record` if it is a new intent that would take them above `max_bytes`.
pub(super) fn limit_open_intents(state: &ControlState, record: &Record, max_bytes: u64) -> Option<Record> {
    let Record::Intent(intent) = record else { return None };
    let is_resent = state.open_intents.get(&intent.transaction).is_some_and(|intents| intent.index < intents.count);
    let open_bytes: u64 = state.open_intents.values().map(|intents| intents.byte_count).sum();
    (!is_resent && open_bytes + intent.writes.as_bytes().len() as u64 > max_bytes).then(|| Record::Abort {
        transaction: intent.transaction,
        reason: error!(
            DiskFull,
            "the disk budget of the transcoder is too small: uncommitted large transactions exceed {max_bytes} bytes"
        ),
    })
}

impl Admission {
    /// Called once per tick, before [`Self::update`]. Returns whether the report has lasted.
    pub fn confirm_tiering_stop(&mut self, is_reported: bool) -> bool {
        metrics::gauge!("waterline_log_tiering_stopped").set(f64::from(is_reported));
        self.stop_ticks = if is_reported { self.stop_ticks + 1 } else { 0 };
        self.stop_ticks > MIN_STOP_TICKS
    }

    pub fn get_record_bytes(&self) -> u64 {
        self.record_bytes
    }

    /// Called once per tick. `tiering_delay` says why data would not be tiered.
    pub fn update(
        &mut self,
        observation: &Observation<'_>,
        state: &ControlState,
        max_delay_ms: u64,
        tiering_delay: &str,
    ) {
        let Observation { disks, folds, have_folds_stopped, max_lag_seconds, .. } = *observation;
        self.pacer.update(observation);
        let find_min = |get_bytes: fn(&DiskUsage) -> u64| disks.iter().map(get_bytes).min().expect("there is a disk");
        (self.free_bytes, self.bulk_free_bytes) =
            (find_min(DiskUsage::get_free_bytes), find_min(DiskUsage::get_bulk_free_bytes));
        // Only the end of its transaction frees the log above an intent. A page server evicts some time after a fold.
        let will_free_log = folds.lag_seconds.is_some() && state.get_restart_lsn() >= state.watermark.lsn;
        let log_bytes = disks.last().filter(|_| !will_free_log).map_or(u64::MAX, DiskUsage::get_bulk_free_bytes);
        self.max_awaited_bytes =
            if have_folds_stopped { 0 } else { find_min(DiskUsage::get_bulk_limit_bytes).min(log_bytes) };
        self.max_delay_ticks =
            (max_delay_ms / TICK_MS).min(if have_folds_stopped { MAX_STOPPED_DELAY_TICKS } else { u64::MAX });
        let is_log_blocked = !will_free_log && disks.last().is_some_and(|log| log.get_used_share() >= BULK_START_SHARE);
        // A sender of an earlier release would reach its retry timeout, and report an unknown outcome.
        self.can_extend_delay = folds.lag_seconds.is_some()
            && !have_folds_stopped
            && !is_log_blocked
            && state.version >= ClusterVersion::V6;
        let is_bulk_stalled = have_folds_stopped && !self.pacer.has_own_allowance(WriteClass::BulkStart);
        self.bulk_stall_ticks = if is_bulk_stalled { self.bulk_stall_ticks + 1 } else { 0 };
        self.delays_intents = false;
        tiering_delay.clone_into(&mut self.tiering_delay);

        let fullest_disk = disks.iter().max_by(|left, right| left.get_used_share().total_cmp(&right.get_used_share()));
        let (fullest_disk, lag_seconds) = (fullest_disk.expect("there is a disk"), folds.lag_seconds.unwrap_or(0.0));
        let exceeds_max_lag = max_lag_seconds.is_some_and(|seconds| lag_seconds >= seconds);
        if exceeds_max_lag {
            (self.free_bytes, self.bulk_free_bytes) = (0, 0);
        }
        let is_behind = self.pacer.is_pacing() && lag_seconds >= REPORTED_LAG_SECONDS;
        self.is_slowed = fullest_disk.get_used_share() >= 0.5 || is_behind || exceeds_max_lag;
        self.cause = match max_lag_seconds.filter(|_| exceeds_max_lag || is_behind && self.pacer.is_limited_by_lag) {
            Some(seconds) => {
                format!("tiering lags by {lag_seconds:.0} s, and max_tiering_lag_seconds is {seconds}: {tiering_delay}")
            }
            None if self.is_slowed => {
                format!("untiered data is filling the disk budget of {}: {tiering_delay}", fullest_disk.node)
            }
            None => format!("the disk budget of {} is too small for the writes", fullest_disk.node),
        };
    }

    /// Returns whether folds will make room. A write that has reached the maximum delay is then repeated, and otherwise refused.
    pub fn can_extend_delay(&self) -> bool {
        self.can_extend_delay
    }

    /// Follows an update. A transcoder may report an outage of the object store only after 90 s, so a late fold counts as one here.
    pub fn stop_extending_delays(&mut self) {
        self.can_extend_delay = false;
    }

    /// Returns the delay after which a waiting write leaves its queue.
    pub fn get_max_delay_ticks(&self) -> u64 {
        // An overloaded leader skips ticks, and must still reply before the sender's timeout.
        if self.can_extend_delay { self.max_delay_ticks / 2 } else { self.max_delay_ticks }
    }

    /// Follows each update while tiering has stopped. Delays further intents, and so in the end refuses them, if no replica of some
    /// shard has room for the open ones. The tables of such a transaction would be unreadable until a fold.
    pub fn limit_intents_to_replicas(&mut self, disks: &[DiskUsage], state: &ControlState) {
        let open_bytes: u64 = state.open_intents.values().map(|intents| intents.byte_count).sum();
        let shards = &state.layout.shards;
        let is_full = |disk: &&DiskUsage| {
            let shard_count = shards.iter().filter(|shard| shard.replicas.contains(&disk.node)).count();
            open_bytes * shard_count as u64 / shards.len() as u64 > disk.get_bulk_free_bytes()
        };
        let full_nodes: Vec<_> = disks.iter().filter(is_full).map(|disk| &disk.node).collect();
        let full_shard = shards.iter().find(|shard| shard.replicas.iter().all(|node| full_nodes.contains(&node)));
        if let Some(node) = full_shard.and_then(|shard| shard.replicas.first()) {
            self.delays_intents = true;
            self.cause =
                format!("uncommitted large transactions fill the disk budget of {node}: {}", self.tiering_delay);
        }
    }

    /// Follows each update. `log_bytes` includes the uncommitted records.
    pub fn update_reserve(&mut self, log_bytes: u64, budget: DiskBudget) {
        self.free_bytes = self.free_bytes.min(budget.get_max_log_bytes().saturating_sub(log_bytes));
        self.bulk_free_bytes = self.bulk_free_bytes.min(self.free_bytes);
        self.refuses_transactions = log_bytes >= budget.get_max_transaction_log_bytes();
        self.refuses_control_records = log_bytes >= budget.get_max_control_log_bytes();
        self.files.update_usage(log_bytes, budget);
    }

    /// Refuses the writes beyond `free_bytes` until the next update.
    pub fn limit_to_file_system(&mut self, node: &NodeName, free_bytes: u64) {
        self.bulk_free_bytes = self.bulk_free_bytes.min(free_bytes);
        if free_bytes < self.free_bytes {
            (self.free_bytes, self.max_awaited_bytes) = (free_bytes, 0);
            self.cause = format!("the file system of {node} has only {free_bytes} bytes free for the log");
        }
    }

    /// Refuses all transactions until the next update.
    pub fn refuse_all(&mut self, cause: String) {
        (self.free_bytes, self.is_slowed, self.refuses_transactions, self.cause) = (0, true, true, cause);
        (self.bulk_free_bytes, self.max_awaited_bytes) = (0, 0);
    }

    /// Fails if `record` would take room that is reserved for more important ones.
    pub fn check_reserve(&mut self, state: &ControlState, record: &Record, attempt: Attempt) -> Result<()> {
        if !self.refuses_transactions {
            return Ok(());
        }
        let transaction = match record {
            Record::Commit(commit) => Some(commit.transaction),
            Record::Intent(intent) => Some(intent.transaction),
            Record::Abort { transaction, .. } => Some(*transaction),
            _ => None,
        };
        match record {
            // Undecided intents and incomplete files hold back the truncation.
            _ if transaction.is_some_and(|transaction| state.bulk.transfers.contains_key(&transaction)) => Ok(()),
            _ if transaction.is_some_and(|transaction| state.open_intents.contains_key(&transaction)) => Ok(()),
            Record::Commit(_) if attempt == Attempt::First => Err(self.refuse_write()),
            // A compute node needs OIDs before it serves reads.
            Record::AllocateSequence { sequence, .. } if *sequence != SequenceId::OBJECT_IDS => {
                Err(self.refuse_write())
            }
            Record::SetSequence { .. } => Err(self.refuse_write()),
            // The sender repeats these, since an earlier attempt may have an outcome or it cannot go on without them.
            Record::Commit(_)
            | Record::Intent(_)
            | Record::Abort { .. }
            | Record::OpenSession { .. }
            | Record::AllocateSequence { .. }
            | Record::ChangeLease(_)
            | Record::SetLease { .. }
            | Record::ReleaseLease(_)
                if self.refuses_control_records =>
            {
                Err(error!(Unavailable, "{}", self.cause))
            }
            _ => Ok(()),
        }
    }

    pub fn describe_problem(&self) -> Option<String> {
        let effect = if self.is_refusing || self.free_bytes == 0 && self.max_awaited_bytes == 0 {
            "are refused".to_owned()
        } else if self.pacer.is_pacing() {
            format!("are slowed to {:.0} KiB/s", self.pacer.get_short_rate() / 1024.0)
        } else {
            "may be slowed".to_owned()
        };
        self.is_slowed.then(|| format!("writes {effect}: {}", self.cause))
    }

    /// Returns whether the disks have space for the write, whatever the rate of its class.
    pub fn has_space(&self, MeteredWrite { class, byte_count }: MeteredWrite) -> bool {
        byte_count as u64 <= if class == WriteClass::Short { self.free_bytes } else { self.bulk_free_bytes }
    }

    pub fn decide_write(&self, write: MeteredWrite) -> Decision {
        let (class, byte_count, fits) = (write.class, write.byte_count as u64, self.has_space(write));
        let is_short = class == WriteClass::Short;
        let is_held = class == WriteClass::BulkContinuation && self.delays_intents;
        let can_share =
            !is_short && self.pacer.has_shared_allowance(class, byte_count) && byte_count <= self.free_bytes / 2;
        if !is_held && (fits && self.pacer.has_own_allowance(class) || can_share) {
            return Decision::Admit;
        }
        let is_stalled = class == WriteClass::BulkStart && self.bulk_stall_ticks > MAX_STOPPED_DELAY_TICKS;
        if is_stalled || !fits && byte_count > self.max_awaited_bytes { Decision::Refuse } else { Decision::Delay }
    }

    pub fn decide_block(&self, state: &ControlState, block: &FileBlock) -> ValidationOutcome {
        self.files.decide_block(state, block, self.bulk_free_bytes, &self.tiering_delay)
    }

    pub fn charge_record(&mut self, record: &RecordHandle) {
        let RecordSummary { byte_count, metered, .. } = *record.get_summary();
        self.record_bytes += byte_count as u64;
        match metered {
            Some(write) => {
                self.pacer.charge_write(write.class, byte_count);
                self.is_refusing = false;
            }
            None if matches!(record.get_record(), Record::FileBlock(_)) => self.files.charge_block(byte_count),
            None => return,
        }
        self.free_bytes = self.free_bytes.saturating_sub(byte_count as u64);
        self.bulk_free_bytes = self.bulk_free_bytes.saturating_sub(byte_count as u64);
    }

    pub fn refuse_write(&mut self) -> Error {
        metrics::counter!("waterline_log_refused_writes_total").increment(1);
        self.is_refusing = true;
        error!(DiskFull, "{}", self.cause)
    }
}

#[cfg(test)]
mod tests {
    use waterline_types::record::Watermark;
    use waterline_types::{Commit, ErrorKind, Intent, Lsn, TransactionId};

    use super::*;

    #[test]
    fn the_last_room_is_kept_for_the_records_that_lead_to_a_truncation() {
        let (mut state, mut admission) = (ControlState::default(), Admission::default());
        let large_transaction = TransactionId { slot: 1, ..Default::default() };
        state.apply(Lsn(1), &Record::Intent(Intent::new(large_transaction, 0, Default::default())));
        let records = [
            Record::Commit(Commit::default()),
            Record::OpenSession { client_name: String::new() },
            Record::Commit(Commit { transaction: large_transaction, ..Default::default() }),
            Record::Watermark(Watermark::default()),
        ];
        for (log_bytes, expected_errors) in [
            (750, [None; 4]),
            (800, [Some(ErrorKind::DiskFull), None, None, None]),
            (850, [Some(ErrorKind::DiskFull), Some(ErrorKind::Unavailable), None, None]),
        ] {
            admission.update_reserve(log_bytes, DiskBudget(1000));
            let results = records.each_ref().map(|record| admission.check_reserve(&state, record, Attempt::First));
            assert_eq!(results.map(|result| result.err().map(|error| error.kind)), expected_errors);
        }
    }
}
