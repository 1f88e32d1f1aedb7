//! Backpressure: meters writes by the disk that has the least room for data that is not tiered yet.
//!
//! Once a disk is half full, the admitted rate is its remaining room divided by [`SLOW_FILL_SECONDS`]. The rate settles
//! where it equals the rate of folding. If folding has stopped, the room runs out and writes are refused.
//!
//! Short transactions go first. Each [`WriteClass`] waits in its own queue, bulk writes get only the rate that short ones
//! leave, and they stop at a lower level. So no bulk write takes the last room from a short one.
//!
//! Records without row data or attachments pass for longer, but every record that a client can cause has a limit. The room above the
//! last limit is kept for the records that lead to a truncation.

use waterline_types::control::ValidationOutcome;
use waterline_types::job::FileBlock;
use waterline_types::record::Attachment;
use waterline_types::{ControlState, Error, NodeName, Record, Result, SequenceId, error};

use super::commit_block::{RecordHandle, RecordSummary};
use super::file_admission::FileAdmission;
use super::sequencer::MAX_DELAY_TICKS;
use super::{Attempt, DiskBudget};
use crate::consensus::TICK_MS;

const SLOW_FILL_SECONDS: u64 = 4;
/// Even an empty disk cannot be filled faster than this, since its usage is reported only a few times a second.
const FAST_FILL_SECONDS: u64 = 1;
/// The rate is at least this fraction of the limit per second, so that a stall ends in a refusal and not in a hang.
const MIN_RATE_DIVISOR: u64 = 100;
/// The ticks for which unused allowance accumulates.
const BURST_TICKS: i64 = 5;
/// A commit with more row data is a bulk write.
const MAX_SHORT_WRITE_BYTES: usize = 128 << 10;
/// The shares of a disk's limit at which no bulk transaction starts, and at which those that have started are refused.
const BULK_START_PERCENT: u64 = 70;
const BULK_LIMIT_PERCENT: u64 = 90;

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

    fn get_bytes_below_percent(&self, percent: u64) -> u64 {
        (self.limit_bytes / 100 * percent).saturating_sub(self.untiered_bytes)
    }

    fn is_half_full(&self) -> bool {
        self.untiered_bytes >= self.limit_bytes / 2
    }

    fn get_bytes_per_second(&self) -> u64 {
        let fill_seconds = if self.is_half_full() { SLOW_FILL_SECONDS } else { FAST_FILL_SECONDS };
        (self.get_free_bytes() / fill_seconds).max(self.limit_bytes / MIN_RATE_DIVISOR)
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
    /// Negative after a write that was larger than the allowance.
    allowance_bytes: i64,
    /// A larger write is refused.
    free_bytes: u64,
    /// The same two for bulk writes. Short writes reduce them too.
    bulk_allowance_bytes: i64,
    bulk_free_bytes: u64,
    /// For how long a disk has been at `BULK_START_PERCENT`.
    bulk_stall_ticks: u64,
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
    /// Called once per tick, with at least one disk. `tiering_delay` says why data would not be tiered.
    pub fn update(&mut self, disks: &[DiskUsage], tiering_delay: &str) {
        let slowest_disk = disks.iter().min_by_key(|disk| disk.get_bytes_per_second()).expect("there is a disk");
        let bytes_per_tick = (slowest_disk.get_bytes_per_second() / 1000 * TICK_MS).max(1) as i64;
        self.allowance_bytes = (self.allowance_bytes + bytes_per_tick).min(bytes_per_tick * BURST_TICKS);
        self.bulk_allowance_bytes = (self.bulk_allowance_bytes + bytes_per_tick).min(bytes_per_tick * BURST_TICKS);
        let get_min_room = |percent| disks.iter().map(|disk| disk.get_bytes_below_percent(percent)).min().unwrap_or(0);
        self.bulk_free_bytes = get_min_room(BULK_LIMIT_PERCENT);
        self.bulk_stall_ticks = if get_min_room(BULK_START_PERCENT) > 0 { 0 } else { self.bulk_stall_ticks + 1 };
        self.delays_intents = false;
        tiering_delay.clone_into(&mut self.tiering_delay);
        let fullest_disk = disks.iter().min_by_key(|disk| disk.get_free_bytes()).expect("there is a disk");
        self.free_bytes = fullest_disk.get_free_bytes();
        self.is_slowed = slowest_disk.is_half_full() || fullest_disk.is_half_full();
        self.cause = match self.is_slowed {
            true => format!("untiered data is filling the disk budget of {}: {tiering_delay}", fullest_disk.node),
            false => format!("the disk budget of {} is too small for the writes", fullest_disk.node),
        };
    }

    /// Follows each update while tiering has stopped. Delays further intents, and so in the end refuses them, if no replica of some
    /// shard has room for the open ones. The tables of such a transaction would be unreadable until a fold.
    pub fn limit_intents_to_replicas(&mut self, disks: &[DiskUsage], state: &ControlState) {
        let open_bytes: u64 = state.open_intents.values().map(|intents| intents.byte_count).sum();
        let shards = &state.layout.shards;
        let is_full = |disk: &&DiskUsage| {
            let shard_count = shards.iter().filter(|shard| shard.replicas.contains(&disk.node)).count();
            open_bytes * shard_count as u64 / shards.len() as u64 > disk.get_bytes_below_percent(BULK_LIMIT_PERCENT)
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
        self.refuses_transactions = log_bytes >= budget.get_max_transaction_log_bytes();
        self.refuses_control_records = log_bytes >= budget.get_max_control_log_bytes();
        self.files.update_usage(log_bytes, budget);
    }

    /// Refuses the writes beyond `free_bytes` until the next update.
    pub fn limit_to_file_system(&mut self, node: &NodeName, free_bytes: u64) {
        self.bulk_free_bytes = self.bulk_free_bytes.min(free_bytes);
        if free_bytes < self.free_bytes {
            self.free_bytes = free_bytes;
            self.cause = format!("the file system of {node} has only {free_bytes} bytes free for the log");
        }
    }

    /// Refuses all transactions until the next update.
    pub fn refuse_all(&mut self, cause: String) {
        (self.free_bytes, self.is_slowed, self.refuses_transactions, self.cause) = (0, true, true, cause);
        self.bulk_free_bytes = 0;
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
        let effect = if self.is_refusing || self.free_bytes == 0 { "refused" } else { "slowed" };
        self.is_slowed.then(|| format!("writes are {effect}: {}", self.cause))
    }

    pub fn decide_write(&self, write: MeteredWrite) -> Decision {
        let (free_bytes, has_allowance) = match write.class {
            WriteClass::Short => (self.free_bytes, self.allowance_bytes > 0),
            WriteClass::BulkContinuation => {
                (self.bulk_free_bytes, self.bulk_allowance_bytes > 0 && !self.delays_intents)
            }
            WriteClass::BulkStart if self.bulk_stall_ticks > MAX_DELAY_TICKS => return Decision::Refuse,
            WriteClass::BulkStart => {
                (self.bulk_free_bytes, self.bulk_allowance_bytes > 0 && self.bulk_stall_ticks == 0)
            }
        };
        match (write.byte_count as u64 > free_bytes, has_allowance) {
            (true, _) => Decision::Refuse,
            (false, true) => Decision::Admit,
            (false, false) => Decision::Delay,
        }
    }

    pub fn decide_block(&self, state: &ControlState, block: &FileBlock) -> ValidationOutcome {
        self.files.decide_block(state, block, self.bulk_free_bytes, &self.tiering_delay)
    }

    pub fn charge_record(&mut self, record: &RecordHandle) {
        let RecordSummary { byte_count, metered, .. } = *record.get_summary();
        match metered {
            Some(write) => {
                self.allowance_bytes -= if write.class == WriteClass::Short { byte_count as i64 } else { 0 };
                self.bulk_allowance_bytes -= byte_count as i64;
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
