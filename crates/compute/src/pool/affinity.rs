//! Binds backends to cores while there are many that each run briefly, as transaction blocks do.
//!
//! The kernel wakes such a backend on any idle core, where its caches are cold (`journal/event-loops.md`). One that needs
//! much of a core is never bound, so it neither waits behind the others nor delays them.

use std::collections::HashMap;
use std::time::Duration;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A backend is light if it has run in the last interval, but for less than this.
const MAX_LIGHT_CPU_TIME: Duration = Duration::from_millis(15);
/// With fewer light backends for each core, their loads would not average out.
const MIN_BACKENDS_PER_CORE: usize = 2;

#[derive(Clone, Copy, Default)]
struct Placement {
    cpu_time: Duration,
    is_light: bool,
    /// An index into the list of allowed cores.
    core_index: Option<usize>,
}

#[allow(unsafe_code)]
fn read_cpu_time(pid: i32) -> Option<Duration> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: `clock` and `time` are writable.
    let has_time =
        unsafe { libc::clock_getcpuclockid(pid, &mut clock) == 0 && libc::clock_gettime(clock, &mut time) == 0 };
    has_time.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// Updates `placements` from each backend's total CPU time. Returns the backends whose `core_index` has changed.
fn update_placements(
    placements: &mut HashMap<i32, Placement>,
    cpu_times: impl Iterator<Item = (i32, Duration)>,
    core_count: usize,
) -> Vec<(i32, Option<usize>)> {
    let sample_backend = |(pid, cpu_time): (i32, Duration)| {
        let previous = placements.get(&pid).copied().unwrap_or_default();
        let is_light = cpu_time > previous.cpu_time && cpu_time < previous.cpu_time + MAX_LIGHT_CPU_TIME;
        (pid, Placement { cpu_time, is_light, ..previous })
    };
    *placements = cpu_times.map(sample_backend).collect();
    let light_count = placements.values().filter(|placement| placement.is_light).count();
    let max_per_core = light_count.div_ceil(core_count);
    let (mut bound_counts, mut moved_placements) = (vec![0; core_count], Vec::new());
    for (&pid, placement) in placements {
        let should_bind = placement.is_light && light_count >= MIN_BACKENDS_PER_CORE * core_count;
        match placement.core_index {
            Some(index) if should_bind && bound_counts[index] <= max_per_core => bound_counts[index] += 1,
            None if !should_bind => {}
            _ => moved_placements.push((pid, placement, should_bind)),
        }
    }
    let move_backend = |(pid, placement, should_bind): (i32, &mut Placement, bool)| {
        placement.core_index = (0..core_count).min_by_key(|&index| bound_counts[index]).filter(|_| should_bind);
        placement.core_index.inspect(|&index| bound_counts[index] += 1);
        (pid, placement.core_index)
    };
    moved_placements.into_iter().map(move_backend).collect()
}

/// Blocks for the rest of the process's life. Only speed depends on it, so a refusal by the kernel is ignored.
pub fn bind_light_backends(list_pids: impl Fn() -> Vec<i32>) {
    let Ok(allowed_set) = sched_getaffinity(None) else { return };
    let cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|&core| allowed_set.is_set(core)).collect();
    let mut placements = HashMap::new();
    loop {
        std::thread::sleep(SAMPLE_INTERVAL);
        let cpu_times = list_pids().into_iter().filter_map(|pid| Some((pid, read_cpu_time(pid)?)));
        for (pid, core_index) in update_placements(&mut placements, cpu_times, cores.len()) {
            let mut core_set = if core_index.is_some() { CpuSet::new() } else { allowed_set };
            core_index.inspect(|&index| core_set.set(cores[index]));
            let _ = Pid::from_raw(pid).map(|pid| sched_setaffinity(Some(pid), &core_set));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn light_backends_are_spread_evenly_and_only_while_they_are_many() {
        let mut placements = HashMap::new();
        let mut update_times = |times_ms: [u64; 7]| {
            let mut changes = update_placements(&mut placements, (1..).zip(times_ms.map(Duration::from_millis)), 2);
            changes.sort_unstable();
            changes
        };
        assert_eq!(update_times([1, 1, 1, 0, 0, 0, 50]), []);
        let changes = update_times([2, 2, 2, 1, 1, 1, 100]);
        assert!(changes.iter().map(|&(pid, _)| pid).eq(1..=6));
        assert_eq!(changes.iter().filter(|&&(_, core_index)| core_index == Some(0)).count(), 3);
        assert_eq!(update_times([60, 2, 3, 2, 2, 2, 150]), [(1, None), (2, None)]);
        assert_eq!(update_times([60, 2, 3, 3, 3, 3, 150]), [(3, None), (4, None), (5, None), (6, None)]);
    }
}
