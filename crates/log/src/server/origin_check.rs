//! Compares a log that has no cluster id with the bucket, before the node takes part in consensus.
//!
//! Formats 1 and 2 have no id, and a copy made by `restore --from` uses the same LSNs as its source. But the manifest has
//! the singletons at its watermark, whose incarnations are random, so only the log that it was folded from has them too.

use std::time::Duration;

use waterline_columnar::manifest::{Manifest, ManifestReader};
use waterline_columnar::open_object_store;
use waterline_protocol::NodeContext;
use waterline_protocol::batch::decode_batch;
use waterline_types::control::Layout;
use waterline_types::record::SingletonRole;
use waterline_types::{ControlState, ErrorKind, Lsn, Record, Result, error};

use crate::consensus::{EntrySource, RecoveredLog};
use crate::control_section::get_batch;
use crate::entry::Payload;

const MAX_READ_BYTES: usize = 1 << 20;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const REMEDY: &str = "Check object_store.endpoint, bucket and prefix. Keep the disks of the cluster that ran last; a \
    node whose disk is from before a restore, or from another cluster, needs an empty directory";

/// The part of a log without an id that determines its singletons at each position.
struct LogSummary {
    checkpoint_state: ControlState,
    activations: Vec<(Lsn, Record)>,
    logged_watermark: Lsn,
    committed_lsn: Lsn,
    last_lsn: Lsn,
}

/// Waits while the log is known to be of another history, or has no id and the bucket is unreadable.
///
/// Returns a problem if the log may be either an outdated one of this history or one of another. Such a node must not
/// campaign. If it is of this history it lacks committed records, so it could not win.
pub(super) async fn check_log_origin(
    context: &NodeContext,
    recovered: &RecoveredLog,
    source: &dyn EntrySource,
) -> Result<Option<String>> {
    let Some(summary) = tokio::task::block_in_place(|| read_summary(recovered, source))? else { return Ok(None) };
    let description = "has the log of a cluster of an earlier format, which must match the bucket";
    context.status.lock().problem = Some(description.to_owned());
    loop {
        let problem = match summary.compare_with_bucket(context).await {
            Ok(problem) => return Ok(problem),
            Err(error) => format!("{description}: {}", error.message),
        };
        if context.status.lock().problem.replace(problem.clone()).as_ref() != Some(&problem) {
            tracing::error!("{problem}");
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Returns `None` for a log that has an id or no records.
fn read_summary(recovered: &RecoveredLog, source: &dyn EntrySource) -> Result<Option<LogSummary>> {
    let checkpoint = &recovered.checkpoint;
    let checkpoint_state = checkpoint.decode_state()?;
    let (lsn, mut has_id) = (checkpoint_state.lsn, checkpoint_state.cluster.is_some());
    let logged_watermark = checkpoint_state.watermark.lsn;
    let mut summary =
        LogSummary { checkpoint_state, activations: Vec::new(), logged_watermark, committed_lsn: lsn, last_lsn: lsn };
    let mut next_index = checkpoint.index + 1;
    while !has_id && next_index <= recovered.last_index {
        for entry in source.read_entries(next_index, recovered.last_index + 1, MAX_READ_BYTES)? {
            next_index = entry.index + 1;
            let Payload::Batch(header) = Payload::decode(&entry.payload)? else { continue };
            decode_batch(&get_batch(&entry.payload)?, |lsn, record| match record {
                Record::Activate { .. } => summary.activations.push((lsn, record)),
                Record::Watermark(watermark) => summary.logged_watermark = watermark.lsn,
                Record::AssignClusterId(_) => has_id = true,
                _ => {}
            })?;
            summary.last_lsn = header.get_through_lsn();
            if entry.index <= recovered.commit_index {
                summary.committed_lsn = summary.last_lsn;
            }
        }
    }
    Ok((!has_id && summary.last_lsn > Lsn::ZERO).then_some(summary))
}

impl LogSummary {
    async fn compare_with_bucket(&self, context: &NodeContext) -> Result<Option<String>> {
        let reader = ManifestReader::new(open_object_store(&context.config.object_store)?);
        let head = reader.load_latest().await?;
        let mismatch = match self.compare_singletons(&reader, &head).await {
            Err(error) if error.kind == ErrorKind::WrongCluster && self.logged_watermark <= head.watermark => error,
            result => return result,
        };
        // `head` is of a later epoch if the other log nodes have started first.
        if !self.has_activated_writer(&head)
            && !reader
                .load_first_for_lsn(self.logged_watermark)
                .await
                .is_ok_and(|fold| self.has_activated_writer(&fold))
        {
            return Err(mismatch);
        }
        Ok((head.watermark > self.last_lsn)
            .then(|| format!("waits for another node to lead, because its log ends below LSN {}", head.watermark)))
    }

    /// An override in format 1 or 2 assigns LSNs again, and no fold applies the activations below the old watermark. So
    /// one equal singleton suffices, as does the writer's epoch if `manifest` itself lacks that epoch's activation.
    fn has_activated_writer(&self, manifest: &Manifest) -> bool {
        let log_layout = self.build_layout(manifest.watermark);
        let writers =
            [&log_layout, &manifest.control.layout].map(|layout| layout.singletons.get(&SingletonRole::Metadata));
        let [Some(logged @ (_, logged_epoch)), Some(folded @ (_, folded_epoch))] = writers else { return false };
        (self.checkpoint_state.lsn..=self.last_lsn).contains(&manifest.watermark)
            && (logged == folded || (*logged_epoch == manifest.epoch && *folded_epoch < manifest.epoch))
    }

    async fn compare_singletons(&self, reader: &ManifestReader, head: &Manifest) -> Result<Option<String>> {
        let problem = self.compare_state(&head.control)?;
        // As a follower, a foreign log would be kept if its last index and term were also those of a leader's entry.
        // The fold that covers the log's end may have later activations, so the one of its last activation is compared too.
        let singletons = self.build_layout(self.committed_lsn).singletons;
        let activation_lsn = singletons.values().map(|(_, epoch)| Lsn(epoch.0)).max();
        for lsn in activation_lsn.into_iter().chain([self.committed_lsn]).filter(|_| problem.is_some()) {
            match reader.load_for_lsn(lsn).await {
                Ok(manifest) if manifest.watermark >= self.checkpoint_state.lsn => {
                    drop(self.compare_state(&manifest.control)?)
                }
                Err(error) if error.kind == ErrorKind::ObjectStore => return Err(error),
                _ => {}
            }
        }
        Ok(problem)
    }

    fn build_layout(&self, lsn: Lsn) -> Layout {
        let mut state = self.checkpoint_state.clone();
        for (activation_lsn, record) in self.activations.iter().take_while(|activation| activation.0 <= lsn) {
            state.apply(*activation_lsn, record);
        }
        state.layout
    }

    /// `bucket_state` is the control state at a watermark. The result is that of [`check_log_origin`].
    fn compare_state(&self, bucket_state: &ControlState) -> Result<Option<String>> {
        let (watermark, first_lsn, last_lsn) = (bucket_state.lsn, self.checkpoint_state.lsn, self.last_lsn);
        let singletons = &bucket_state.layout.singletons;
        if (first_lsn..=last_lsn).contains(&watermark) && self.build_layout(watermark).singletons == *singletons {
            return Ok(None);
        }
        let committed_singletons = self.build_layout(self.committed_lsn).singletons;
        let lacks_activation = singletons.iter().any(|(role, singleton @ (_, epoch))| {
            epoch.0 <= self.committed_lsn.0 && committed_singletons.get(role) != Some(singleton)
        });
        let mismatch =
            format!("its log, from LSN {first_lsn} to {last_lsn}, lacks the bucket's state at LSN {watermark}");
        // A log is never truncated above the watermark, and only uncommitted records can differ within one history.
        if watermark <= self.committed_lsn || lacks_activation {
            return Err(error!(WrongCluster, "{mismatch}. {REMEDY}"));
        }
        Ok(Some(format!("waits for another node to lead, because {mismatch}. If none does: {REMEDY}")))
    }
}

#[cfg(test)]
mod tests {
    use waterline_types::{Epoch, ProcessId};

    use super::*;

    fn build_activation(incarnation: u64) -> Record {
        let process = ProcessId { node: "metadata-0".into(), incarnation };
        Record::Activate { role: SingletonRole::Metadata, process }
    }

    fn build_state(activation: Option<(u64, u64)>, lsn: u64) -> ControlState {
        let mut state = ControlState::default();
        if let Some((activation_lsn, incarnation)) = activation {
            state.apply(Lsn(activation_lsn), &build_activation(incarnation));
        }
        ControlState { lsn: Lsn(lsn), ..state }
    }

    fn build_summary() -> LogSummary {
        LogSummary {
            checkpoint_state: build_state(Some((5, 1)), 10),
            activations: vec![(Lsn(20), build_activation(2)), (Lsn(35), build_activation(3))],
            logged_watermark: Lsn(10),
            committed_lsn: Lsn(30),
            last_lsn: Lsn(40),
        }
    }

    #[test]
    fn epoch_identifies_the_writer_only_if_its_activation_was_not_folded() {
        for (activation, epoch, watermark, expected) in [
            (Some((5, 1)), 20, 25, true),
            (Some((20, 2)), 20, 25, true),
            (Some((20, 9)), 20, 25, false),
            (Some((5, 1)), 5, 25, false),
            (Some((5, 9)), 20, 15, false),
            (Some((5, 1)), 35, 41, false),
            (None, 20, 20, false),
        ] {
            let control = build_state(activation, watermark).into();
            let manifest = Manifest { control, epoch: Epoch(epoch), watermark: Lsn(watermark), ..Manifest::default() };
            assert_eq!(build_summary().has_activated_writer(&manifest), expected, "{activation:?} at {watermark}");
        }
    }

    #[test]
    fn only_a_log_with_the_state_at_the_watermark_can_campaign() {
        let summary = build_summary();
        // `None` means that the node does not start.
        for (activation, watermark, can_campaign) in [
            (Some((5, 1)), 10, Some(true)),
            (Some((5, 1)), 19, Some(true)),
            (Some((20, 2)), 20, Some(true)),
            (Some((35, 3)), 40, Some(true)),
            (Some((35, 3)), 41, Some(false)),
            (Some((20, 2)), 36, Some(false)),
            (Some((20, 9)), 30, None),
            (Some((20, 9)), 50, None),
            (None, 25, None),
            (Some((5, 1)), 9, None),
        ] {
            let result = summary.compare_state(&build_state(activation, watermark));
            assert_eq!(result.ok().map(|problem| problem.is_none()), can_campaign, "watermark {watermark}");
        }
    }
}
