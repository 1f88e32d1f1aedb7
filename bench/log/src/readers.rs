//! Stand-ins for the page servers and the transcoder, which read and check the log.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use waterline_log::MAX_ENTRY_RECORD_COUNT;
use waterline_protocol::log::FeedFilter;
use waterline_protocol::{ClusterConfig, LogClient, LogFeed};
use waterline_types::record::Watermark;
use waterline_types::{Lsn, Record, ShardId, ShardSet, TransactionId};

use crate::customers::Customers;
use crate::records::CUSTOMERS;
use crate::{connect_to_log, spawn_thread};

const FOLD_INTERVAL: Duration = Duration::from_millis(500);
const TRANSCODER_PAUSE_MS: u32 = 10;

/// Identifies a set of commits with their LSNs, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommitDigest {
    commit_count: u64,
    checksum: u64,
}

impl CommitDigest {
    pub fn add_commit(&mut self, TransactionId { session, slot, sequence }: TransactionId, lsn: Lsn) {
        let id = session.0 << 48 ^ u64::from(slot) << 32 ^ sequence;
        self.merge_from(Self { commit_count: 1, checksum: id.wrapping_mul(lsn.0) });
    }

    pub fn merge_from(&mut self, other: Self) {
        self.commit_count += other.commit_count;
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

pub struct Readers {
    /// The first commit of the last proposal that was divided into several entries.
    pub divided_lsn: watch::Receiver<Lsn>,
    end_lsn: watch::Sender<Lsn>,
    page_servers: Vec<JoinHandle<Result<()>>>,
    transcoder: JoinHandle<Result<CommitDigest>>,
}

#[derive(Clone)]
struct Reader {
    config: Arc<ClusterConfig>,
    start_lsn: Lsn,
    end_lsn: watch::Receiver<Lsn>,
}

impl Readers {
    pub fn start(config: &Arc<ClusterConfig>, log: &Arc<LogClient>, customers: &Arc<Customers>, lsn: Lsn) -> Self {
        let (end_lsn, end_receiver) = watch::channel(Lsn::MAX);
        let reader = Reader { config: config.clone(), start_lsn: lsn, end_lsn: end_receiver };
        let (fold_sender, fold_receiver) = watch::channel(lsn);
        tokio::spawn(advance_watermark(log.clone(), customers.clone(), fold_receiver));
        let spawn_server = |index| {
            let (reader, customers) = (reader.clone(), customers.clone());
            spawn_thread(async move || reader.run_page_server(customers, index).await)
        };
        let page_servers = (0..customers.get_server_count()).map(spawn_server).collect();
        let (divided_sender, divided_lsn) = watch::channel(Lsn::ZERO);
        let transcoder = spawn_thread(async || reader.run_transcoder(fold_sender, divided_sender).await);
        Self { divided_lsn, end_lsn, page_servers, transcoder }
    }

    /// Waits until every reader has reached `lsn`, and returns the commits that the transcoder has read.
    pub async fn finish_at(self, lsn: Lsn) -> Result<CommitDigest> {
        self.end_lsn.send_replace(lsn);
        for page_server in self.page_servers {
            page_server.await??;
        }
        self.transcoder.await?
    }
}

impl Reader {
    /// Also returns true if `Readers` was dropped.
    fn is_finished(&self, feed: &LogFeed) -> bool {
        feed.get_position() >= *self.end_lsn.borrow() || self.end_lsn.has_changed().is_err()
    }

    /// Reads its own shards and those of the previous server.
    async fn run_page_server(self, customers: Arc<Customers>, index: usize) -> Result<()> {
        let mut shards = ShardSet::EMPTY;
        for shard in ShardId::iter_all() {
            let owner_index = customers.get_owner_index(shard);
            if [owner_index, (owner_index + 1) % customers.get_server_count()].contains(&index) {
                shards.insert(shard);
            }
        }
        let log = connect_to_log(&self.config)?;
        let mut feed = LogFeed::new(log, self.start_lsn, FeedFilter::Shards(shards)).with_reader_index(index);
        while !self.is_finished(&feed) {
            let batch = feed.read_batch().await?;
            for (lsn, record) in &batch.records {
                let Record::Commit(commit) = record else { continue };
                for write in commit.writes.iter().take_while(|write| write.table == CUSTOMERS) {
                    if customers.get_owner_index(ShardId::for_key(write.key)) == index {
                        customers.apply_write(*lsn, write)?;
                    }
                }
            }
            customers.set_applied_lsn(index, batch.through_lsn);
        }
        Ok(())
    }

    async fn run_transcoder(
        self,
        folded_lsn: watch::Sender<Lsn>,
        divided_lsn: watch::Sender<Lsn>,
    ) -> Result<CommitDigest> {
        let log = connect_to_log(&self.config)?;
        let mut feed = LogFeed::new(log, self.start_lsn, FeedFilter::All).with_pause_ms(TRANSCODER_PAUSE_MS);
        let mut digest = CommitDigest::default();
        // The commits of a proposal share a timestamp.
        let (mut proposal_unix_us, mut proposal_lsn) = (0, Lsn::ZERO);
        while !self.is_finished(&feed) {
            let batch = feed.read_batch().await?;
            for (lsn, record) in &batch.records {
                if let Record::Commit(commit) = record {
                    digest.add_commit(commit.transaction, *lsn);
                    if commit.unix_us != proposal_unix_us {
                        (proposal_unix_us, proposal_lsn) = (commit.unix_us, *lsn);
                    } else if lsn.0 - proposal_lsn.0 >= MAX_ENTRY_RECORD_COUNT as u64 {
                        divided_lsn
                            .send_if_modified(|old_lsn| std::mem::replace(old_lsn, proposal_lsn) != proposal_lsn);
                    }
                }
            }
            folded_lsn.send_replace(batch.through_lsn);
        }
        Ok(digest)
    }
}

/// Lets the log truncate what every reader has read.
async fn advance_watermark(
    log: Arc<LogClient>,
    customers: Arc<Customers>,
    folded_lsn: watch::Receiver<Lsn>,
) -> Result<()> {
    for manifest_number in 1.. {
        tokio::time::sleep(FOLD_INTERVAL).await;
        let applied_lsns = (0..customers.get_server_count()).map(|index| customers.get_applied_lsn(index));
        let lsn = applied_lsns.fold(*folded_lsn.borrow(), Lsn::min);
        log.submit(Record::Watermark(Watermark { lsn, restart_lsn: lsn, manifest_number })).await?;
    }
    Ok(())
}
