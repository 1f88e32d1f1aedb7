//! Gives each busy thread that commits pass a core of its own, and moves the node's other work off those cores.
//!
//! Otherwise such a thread spends a third of its time waiting behind backends, even while other cores are idle
//! (`journal/decisions/core-binding.md`). Only speed depends on this, so every refusal by the kernel is ignored.
//!
//! **Invariant.** A thread is bound only while its process holds the core's [`CoreClaim`], and only the first half of the
//! cores can be claimed. The main thread is never changed, and its affinity is the set of cores that the node may use.

use std::collections::HashMap;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::{NodeContext, Role};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// On fewer cores, one that is partly idle is too large a loss.
const MIN_CORE_COUNT: usize = 16;
/// A thread gets a core if it is runnable for this share of the time, and keeps it down to half of that.
const MIN_RUNNABLE_SHARE: f64 = 0.2;
/// Replaces `MIN_RUNNABLE_SHARE` while the unclaimed cores are idle for less than `MIN_IDLE_SHARE`.
const MIN_RUNNABLE_SHARE_AT_SATURATION: f64 = 0.8;
const MIN_IDLE_SHARE: f64 = 0.05;
/// A bound thread that waits for this share of the time shares its core with another program.
const MAX_WAIT_SHARE: f64 = 0.3;
/// A thread that has left its core is not bound again for this long.
const REBIND_DELAY: Duration = Duration::from_secs(1);
/// The unit of the times in `/proc/stat` and `/proc/self/stat`.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// An abstract socket's name is exclusive among the nodes of a machine, and is released when its process ends.
struct CoreClaim {
    core: usize,
    _socket: UnixDatagram,
}

impl CoreClaim {
    fn build_address(core: usize) -> SocketAddr {
        SocketAddr::from_abstract_name(format!("waterline-core-{core}")).expect("the name is short")
    }

    fn try_acquire(core: usize) -> Option<Self> {
        Some(Self { core, _socket: UnixDatagram::bind_addr(&Self::build_address(core)).ok()? })
    }

    fn is_claimed(core: usize) -> bool {
        UnixDatagram::unbound().and_then(|socket| socket.connect_addr(&Self::build_address(core))).is_ok()
    }
}

struct ThreadState {
    run_time: Duration,
    /// The time in a run queue.
    wait_time: Duration,
    claim: Option<CoreClaim>,
    rebind_time: Instant,
}

struct CoreBinder {
    thread_names: &'static [&'static str],
    /// By thread id, those with one of `thread_names`. Empty while the process is idle.
    threads: HashMap<i32, ThreadState>,
    process_cpu_time: Duration,
    /// By core.
    idle_times: HashMap<usize, Duration>,
}

/// Starts to bind the threads named `thread_names`. While one is bound, the process's other threads and the processes of
/// `list_backend_pids` run on the unclaimed cores.
pub fn spawn_core_binder(
    context: &NodeContext,
    thread_names: &'static [&'static str],
    list_backend_pids: impl Fn() -> Vec<i32> + Send + 'static,
) {
    let has_backends = context.config.iter_nodes(Role::Compute).any(|node| node.get_host() == context.node.get_host());
    if !context.config.settings.enable_core_binding || !has_backends {
        return;
    }
    let (threads, process_cpu_time, idle_times) = Default::default();
    let mut binder = CoreBinder { thread_names, threads, process_cpu_time, idle_times };
    let _ = std::thread::Builder::new().name("core-binder".into()).spawn(move || {
        let mut sample_time = Instant::now();
        loop {
            std::thread::sleep(SAMPLE_INTERVAL);
            binder.update_bindings(std::mem::replace(&mut sample_time, Instant::now()).elapsed(), &list_backend_pids);
        }
    });
}

fn needs_core(is_bound: bool, run_share: f64, wait_share: f64, idle_share: f64) -> bool {
    let min_share = if idle_share < MIN_IDLE_SHARE { MIN_RUNNABLE_SHARE_AT_SATURATION } else { MIN_RUNNABLE_SHARE };
    match is_bound {
        true => run_share >= min_share / 2.0 && wait_share < MAX_WAIT_SHARE,
        false => run_share >= min_share / 2.0 && run_share + wait_share >= min_share,
    }
}

impl CoreBinder {
    fn count_bound_threads(&self) -> usize {
        self.threads.values().filter(|thread| thread.claim.is_some()).count()
    }

    fn update_bindings(&mut self, interval: Duration, list_backend_pids: impl Fn() -> Vec<i32>) -> Option<()> {
        let (main_thread, had_bound_threads) = (rustix::process::getpid(), self.count_bound_threads() > 0);
        let allowed_set = sched_getaffinity(Some(main_thread)).ok()?;
        let previous_cpu_time = std::mem::replace(&mut self.process_cpu_time, read_process_cpu_time()?);
        if !had_bound_threads && self.process_cpu_time < previous_cpu_time + interval.mul_f64(MIN_RUNNABLE_SHARE) {
            self.threads.clear();
            return None;
        }
        let mut shared_cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|&core| allowed_set.is_set(core)).collect();
        let claimable_count = if shared_cores.len() < MIN_CORE_COUNT { 0 } else { shared_cores.len() / 2 };
        let claimable_cores = shared_cores[..claimable_count].to_vec();
        shared_cores.retain(|&core| !CoreClaim::is_claimed(core));

        let thread_ids = list_thread_ids()?;
        let idle_share = self.measure_idle_share(&shared_cores, interval)?;
        self.update_claims(&thread_ids, &claimable_cores, interval, idle_share);
        let bound_count = self.count_bound_threads();
        if bound_count == 0 && !had_bound_threads {
            return None;
        }
        let mut shared_set = if bound_count > 0 { CpuSet::new() } else { allowed_set };
        shared_cores.iter().for_each(|&core| shared_set.set(core));
        self.threads.values().flat_map(|thread| &thread.claim).for_each(|claim| shared_set.unset(claim.core));
        // This also reaches a new thread, which has inherited the one core of its creator.
        for thread_id in thread_ids.into_iter().chain(list_backend_pids()) {
            let claim = self.threads.get(&thread_id).and_then(|thread| thread.claim.as_ref());
            let mut core_set = if claim.is_some() { CpuSet::new() } else { shared_set };
            claim.inspect(|claim| core_set.set(claim.core));
            if let Some(pid) = Pid::from_raw(thread_id).filter(|&pid| pid != main_thread) {
                let _ = sched_setaffinity(Some(pid), &core_set);
            }
        }
        Some(())
    }

    fn update_claims(&mut self, thread_ids: &[i32], claimable_cores: &[usize], interval: Duration, idle_share: f64) {
        let (mut previous_threads, now) = (std::mem::take(&mut self.threads), Instant::now());
        for &thread_id in thread_ids {
            let Some((run_time, wait_time)) = read_thread_times(thread_id, self.thread_names) else { continue };
            let new_state = ThreadState { run_time, wait_time, claim: None, rebind_time: now };
            let mut thread = previous_threads.remove(&thread_id).unwrap_or(new_state);
            let run_share = run_time.saturating_sub(thread.run_time).div_duration_f64(interval);
            let wait_share = wait_time.saturating_sub(thread.wait_time).div_duration_f64(interval);
            let should_bind = needs_core(thread.claim.is_some(), run_share, wait_share, idle_share);
            if thread.claim.take_if(|claim| !should_bind || !claimable_cores.contains(&claim.core)).is_some() {
                thread.rebind_time = now + REBIND_DELAY;
            } else if should_bind && thread.claim.is_none() && thread.rebind_time <= now {
                thread.claim = claimable_cores.iter().find_map(|&core| CoreClaim::try_acquire(core));
            }
            self.threads.insert(thread_id, ThreadState { run_time, wait_time, ..thread });
        }
    }

    /// Returns the mean share of `interval` for which `cores` were idle.
    fn measure_idle_share(&mut self, cores: &[usize], interval: Duration) -> Option<f64> {
        let idle_times = std::fs::read_to_string("/proc/stat").ok()?.lines().filter_map(parse_idle_time).collect();
        let previous_times = std::mem::replace(&mut self.idle_times, idle_times);
        let get_increase = |core| self.idle_times.get(core)?.checked_sub(*previous_times.get(core)?);
        Some(
            cores.iter().filter_map(get_increase).sum::<Duration>().div_duration_f64(interval)
                / cores.len().max(1) as f64,
        )
    }
}

/// Returns the core of a line of `/proc/stat`, and the sum of its `idle` and `iowait` fields.
fn parse_idle_time(line: &str) -> Option<(usize, Duration)> {
    let mut fields = line.strip_prefix("cpu")?.split(' ');
    Some((fields.next()?.parse().ok()?, sum_ticks(fields.skip(3).take(2))?))
}

/// Returns the sum of `utime` and `stime`.
fn read_process_cpu_time() -> Option<Duration> {
    sum_ticks(std::fs::read_to_string("/proc/self/stat").ok()?.rsplit_once(") ")?.1.split(' ').skip(11).take(2))
}

fn sum_ticks<'a>(fields: impl Iterator<Item = &'a str>) -> Option<Duration> {
    fields.map(|field| Some(CLOCK_TICK.mul_f64(field.parse::<u64>().ok()? as f64))).sum()
}

fn list_thread_ids() -> Option<Vec<i32>> {
    let entries = std::fs::read_dir("/proc/self/task").ok()?;
    Some(entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).collect())
}

/// Returns the time that a thread has run and has waited for a core, if it has one of `thread_names`.
fn read_thread_times(thread_id: i32, thread_names: &[&str]) -> Option<(Duration, Duration)> {
    let read_file = |name| std::fs::read_to_string(format!("/proc/self/task/{thread_id}/{name}")).ok();
    let text = thread_names.contains(&read_file("comm")?.trim_end()).then(|| read_file("schedstat"))??;
    let mut times = text.split(' ').map_while(|field| field.parse().ok()).map(Duration::from_nanos);
    times.next().zip(times.next())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_is_exclusive_until_it_is_dropped() {
        let core = CpuSet::MAX_CPU + std::process::id() as usize;
        let claim = CoreClaim::try_acquire(core).unwrap();
        assert!(CoreClaim::is_claimed(core) && CoreClaim::try_acquire(core).is_none());
        drop(claim);
        assert!(!CoreClaim::is_claimed(core));
    }

    #[test]
    fn a_thread_leaves_a_core_that_it_shares_or_that_others_need() {
        assert!(needs_core(false, 0.3, 0.0, 0.5) && needs_core(true, 0.15, 0.0, 0.5));
        assert!(!needs_core(false, 0.15, 0.0, 0.5) && !needs_core(true, 0.05, 0.0, 0.5));
        assert!(!needs_core(true, 0.5, 0.5, 0.5));
        assert!(!needs_core(true, 0.3, 0.0, 0.0) && needs_core(false, 0.58, 0.32, 0.0));
    }

    #[test]
    fn only_the_lines_of_single_cores_are_parsed() {
        assert_eq!(parse_idle_time("cpu12 1 2 3 400 100 6 7"), Some((12, Duration::from_secs(5))));
        assert_eq!(parse_idle_time("cpu  1 2 3 400 100 6 7"), None);
    }
}
