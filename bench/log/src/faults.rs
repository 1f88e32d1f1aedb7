//! Injects faults into the log nodes while the leader divides its proposals into entries.
//!
//! Such entries are also large enough for parallel encoding, filtering and decoding. A slow machine reaches no rate at which
//! they arise by themselves, so the followers are paused briefly: the pipeline fills, and the later commits share a proposal.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use waterline_protocol::LogClient;
use waterline_protocol::log::{GetLogStatus, LogRequest, LogStatus};
use waterline_protocol::transport::{Peer, Transport};
use waterline_types::Lsn;

use crate::nodes::{LOG_NODE_COUNT, LogNodes};

/// Below the time after which a leader without a majority resigns.
const FOLLOWER_PAUSE: Duration = Duration::from_millis(150);
/// A fault comes up to this long after the followers have resumed, so that it finds the proposal in any state.
const MAX_FAULT_DELAY: Duration = Duration::from_millis(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const STEP_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    KillLeader,
    /// Until another node leads.
    PauseLeader,
    KillFollower,
    /// Kills a follower and deletes its data directory.
    EraseFollower,
}

pub struct FaultInjector<'a> {
    pub nodes: &'a mut LogNodes,
    pub log: &'a LogClient,
    /// The first commit of the last divided proposal that the transcoder's stand-in has read.
    pub divided_lsn: watch::Receiver<Lsn>,
}

impl FaultInjector<'_> {
    /// A divided proposal commits before each fault and after the last.
    pub async fn inject_faults(mut self, faults: &[Fault]) -> Result<()> {
        for &fault in faults {
            self.force_divided_proposal().await?;
            timeout(STEP_TIMEOUT, self.inject_fault(fault))
                .await
                .with_context(|| format!("{fault:?} did not end"))??;
        }
        self.force_divided_proposal().await
    }

    async fn inject_fault(&mut self, fault: Fault) -> Result<()> {
        let leader_index = self.stall_replication().await?;
        sleep(MAX_FAULT_DELAY.mul_f64(rand::random())).await;
        let index = match fault {
            Fault::KillLeader | Fault::PauseLeader => leader_index,
            Fault::KillFollower | Fault::EraseFollower => (leader_index + 1) % LOG_NODE_COUNT,
        };
        self.nodes.send_signal(index, if fault == Fault::PauseLeader { Signal::STOP } else { Signal::KILL })?;
        let name = self.nodes.config.nodes[index].name.clone();
        let has_other_leader = |status: &LogStatus| status.leader.as_ref().is_some_and(|leader| *leader != name);
        let term = self.wait_for_status((index + 1) % LOG_NODE_COUNT, has_other_leader).await?.term;
        match fault {
            Fault::PauseLeader => self.nodes.send_signal(index, Signal::CONT)?,
            _ => self.nodes.restart_node(index, fault == Fault::EraseFollower)?,
        }
        self.wait_for_status(index, |status| status.is_confirmed && status.term >= term).await?;
        println!("{fault:?}: {name} has rejoined in term {term}");
        Ok(())
    }

    async fn force_divided_proposal(&self) -> Result<()> {
        let start_lsn = self.log.get_read_position().await?.lsn;
        let stall_until_divided = async {
            while *self.divided_lsn.borrow() <= start_lsn {
                self.stall_replication().await?;
                sleep(POLL_INTERVAL).await;
            }
            anyhow::Ok(())
        };
        timeout(STEP_TIMEOUT, stall_until_divided).await.context("no proposal was divided; raise --concurrency")??;
        let has_encoder = self.nodes.read_cpu_usages()?.iter().any(|usage| usage.has_thread("log-encode"));
        ensure!(has_encoder, "no node has a log-encode thread");
        println!("a divided proposal committed at LSN {}", *self.divided_lsn.borrow());
        Ok(())
    }

    /// Returns the index of the leader.
    async fn stall_replication(&self) -> Result<usize> {
        let leader_index = loop {
            self.log.get_read_position().await?;
            let leader = self.log.call_leader(&GetLogStatus).await?.leader;
            if let Some(index) = self.nodes.config.nodes.iter().position(|node| Some(&node.name) == leader.as_ref()) {
                break index;
            }
        };
        let signal_followers = |signal| {
            let mut indexes = (0..LOG_NODE_COUNT).filter(|&index| index != leader_index);
            indexes.try_for_each(|index| self.nodes.send_signal(index, signal))
        };
        signal_followers(Signal::STOP)?;
        sleep(FOLLOWER_PAUSE).await;
        signal_followers(Signal::CONT)?;
        Ok(leader_index)
    }

    async fn wait_for_status(&self, index: usize, is_expected: impl Fn(&LogStatus) -> bool) -> Result<LogStatus> {
        let config = &self.nodes.config;
        let peer = Peer::<LogRequest>::new(&Transport::new(config)?, &config.nodes[index].address);
        loop {
            match peer.call(&GetLogStatus).await {
                Ok(status) if is_expected(&status) => return Ok(status),
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }
}
