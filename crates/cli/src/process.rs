//! A node's tree of processes: signals and resource use.
//!
//! A process is identified by its id and its start time, so a stale PID file never selects another program.

use std::collections::HashMap;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use procfs::process::Stat;
use rustix::process::{Pid, Signal, kill_process};
use waterline_protocol::Role;

/// Above the longest hand-over and the longest drain.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Starts a node in a session of its own. It then gets no SIGINT from the terminal, so nodes stop in order.
///
/// Linux may also divide CPU time by session, and each PostgreSQL backend has one. Nodes in one session would together
/// get the share of one backend (`journal/decisions/scheduling.md`).
#[allow(unsafe_code)]
pub fn spawn_in_new_session(command: &mut Command) -> std::io::Result<Child> {
    // SAFETY: the closure makes only a system call, which is safe between `fork` and `exec`.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) }.spawn()
}

/// Replaces this process by `program`, with the same arguments and further environment `variables`.
pub fn execute_again(program: &Path, variables: &[(&str, &str)]) -> std::io::Error {
    let mut arguments = std::env::args_os();
    let program_name = arguments.next().unwrap_or_default();
    Command::new(program).arg0(program_name).args(arguments).envs(variables.iter().copied()).exec()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Process {
    pub pid: i32,
    start_ticks: u64,
}

#[derive(Default)]
pub struct ResourceUse {
    pub cpu_seconds: f64,
    /// Bytes sent to block devices.
    pub written_bytes: u64,
    pub anonymous_bytes: u64,
}

impl From<&Stat> for Process {
    fn from(statistics: &Stat) -> Self {
        Self { pid: statistics.pid, start_ticks: statistics.starttime }
    }
}

impl Process {
    pub fn from_pid(pid: u32) -> Result<Self> {
        Ok(Self::from(&procfs::process::Process::new(pid.try_into()?)?.stat()?))
    }

    fn read_statistics(&self) -> Option<Stat> {
        let statistics = procfs::process::Process::new(self.pid).ok()?.stat().ok()?;
        (Self::from(&statistics) == *self).then_some(statistics)
    }

    /// The main thread becomes a zombie before the last thread has closed the process's sockets.
    pub fn is_alive(&self) -> bool {
        self.read_statistics().is_some_and(|statistics| statistics.state != 'Z' || statistics.num_threads > 1)
    }

    pub fn is_paused(&self) -> bool {
        self.read_statistics().is_some_and(|statistics| statistics.state == 'T')
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match Pid::from_raw(self.pid).filter(|_| self.is_alive()).map(|pid| kill_process(pid, signal)) {
            None | Some(Ok(()) | Err(rustix::io::Errno::SRCH)) => Ok(()),
            Some(Err(error)) => Err(anyhow::anyhow!("cannot signal process {}: {error}", self.pid)),
        }
    }

    /// Signals the process and its descendants, each before its children are listed, and returns them.
    ///
    /// PostgreSQL's backends start their own sessions, so a process group would miss them.
    pub fn signal_tree(&self, signal: Signal) -> Result<Vec<Process>> {
        let (mut tree, mut generation) = (Vec::new(), vec![*self]);
        while !generation.is_empty() {
            generation.iter().try_for_each(|process| process.send_signal(signal))?;
            let children = ProcessTable::read()?.list_children(&generation);
            tree.extend(std::mem::replace(&mut generation, children));
        }
        Ok(tree)
    }

    /// Returns once no thread of the tree runs. SIGSTOP takes effect at another time in each.
    pub async fn pause_tree(&self) -> Result<()> {
        let tree = self.signal_tree(Signal::STOP)?;
        while tree.iter().any(Process::has_running_thread) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    }

    /// A thread in an uninterruptible system call does not count: it handles the signal before it returns.
    fn has_running_thread(&self) -> bool {
        let tasks = procfs::process::Process::new(self.pid).and_then(|process| process.tasks());
        let mut states = tasks.into_iter().flatten().filter_map(|task| Some(task.ok()?.stat().ok()?.state));
        self.is_alive() && states.any(|state| matches!(state, 'R' | 'S'))
    }

    /// Sums over the tree. A parent's CPU time and written bytes include its children that have exited.
    pub fn measure_tree(&self) -> Result<ResourceUse> {
        let mut total = ResourceUse::default();
        for member in ProcessTable::read()?.list_tree(*self) {
            let Ok(process) = procfs::process::Process::new(member.pid) else { continue };
            if let Ok(Stat { utime, stime, cutime, cstime, .. }) = process.stat() {
                total.cpu_seconds +=
                    ((utime + stime) as f64 + (cutime + cstime) as f64) / procfs::ticks_per_second() as f64;
            }
            total.written_bytes += process.io().map_or(0, |counters| counters.write_bytes);
            total.anonymous_bytes += process.status().ok().and_then(|status| status.rssanon).unwrap_or(0) * 1024;
        }
        Ok(total)
    }

    /// Kills the process and its descendants at one instant, as a machine's crash would.
    pub async fn kill_tree(&self) -> Result<()> {
        let tree = self.signal_tree(Signal::STOP)?;
        tree.iter().rev().try_for_each(|process| process.send_signal(Signal::KILL))?;
        wait_for_exit(&tree).await;
        Ok(())
    }

    pub async fn stop_children(&self, signal: Signal) -> Result<()> {
        let table = ProcessTable::read()?;
        try_join_all(table.list_children(&[*self]).iter().map(|child| child.stop_tree(&table, signal))).await.map(drop)
    }

    /// Asks the process to exit, and kills whatever remains of its tree after `STOP_TIMEOUT`.
    async fn stop_tree(&self, table: &ProcessTable, signal: Signal) -> Result<()> {
        let tree = table.list_tree(*self);
        tree.iter().try_for_each(|process| process.send_signal(Signal::CONT))?;
        self.send_signal(signal)?;
        if tokio::time::timeout(STOP_TIMEOUT, wait_for_exit(&tree)).await.is_err() {
            for process in tree.iter().filter(|process| process.is_alive()) {
                process.kill_tree().await?;
            }
        }
        Ok(())
    }
}

/// The machine's processes by the id of their parent. Reading it takes milliseconds for each hundred processes.
struct ProcessTable(HashMap<i32, Vec<Process>>);

impl ProcessTable {
    fn read() -> Result<Self> {
        let mut children = HashMap::<_, Vec<_>>::new();
        for statistics in procfs::process::all_processes()?.filter_map(|process| process.ok()?.stat().ok()) {
            children.entry(statistics.ppid).or_default().push(Process::from(&statistics));
        }
        Ok(Self(children))
    }

    fn list_children(&self, parents: &[Process]) -> Vec<Process> {
        parents.iter().filter_map(|parent| self.0.get(&parent.pid)).flatten().copied().collect()
    }

    fn list_tree(&self, root: Process) -> Vec<Process> {
        let descendants = self.list_children(&[root]).into_iter().flat_map(|child| self.list_tree(child));
        std::iter::once(root).chain(descendants).collect()
    }
}

/// Stops each role before those that it uses. `signal` is SIGTERM for a hand-over first, or SIGINT.
pub async fn stop_nodes(mut nodes: Vec<(Role, Process)>, signal: Signal) -> Result<()> {
    let get_stage = |(role, _): &(Role, Process)| match role {
        Role::Compute | Role::Query => 0,
        Role::Pageserver | Role::Transcoder | Role::Compactor | Role::Metadata => 1,
        Role::Log | Role::ObjectStore => 2,
    };
    nodes.sort_by_key(get_stage);
    for stage in nodes.chunk_by(|first, second| get_stage(first) == get_stage(second)) {
        let table = ProcessTable::read()?;
        try_join_all(stage.iter().map(|(_, process)| process.stop_tree(&table, signal))).await?;
    }
    Ok(())
}

async fn wait_for_exit(processes: &[Process]) {
    while processes.iter().any(Process::is_alive) {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
