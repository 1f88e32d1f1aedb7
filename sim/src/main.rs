//! Runs many seeds of the simulator, or the election model with chosen bounds.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::Parser;
use parking_lot::Mutex;
use waterline_sim::election_model::{Bounds, check_model};
use waterline_sim::{MarkFault, PlantedFault, Scenario, run_simulation};

#[derive(Parser)]
enum Command {
    /// Simulate a cluster under faults, once per seed
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 100)]
        seed_count: u64,
        #[arg(long, default_value_t = 4)]
        threads: usize,
        #[arg(long)]
        plant: Option<PlantedFault>,
        /// For the scenario lock-free
        #[arg(long, conflicts_with = "plant")]
        plant_mark_fault: Option<MarkFault>,
        #[arg(long, default_value = "faults")]
        scenario: Scenario,
    },
    /// Explore every state of the election rule within the bounds
    CheckElection(Bounds),
}

fn main() -> ExitCode {
    let is_success = match Command::parse() {
        Command::Run { first_seed, seed_count, threads, plant, plant_mark_fault, scenario } => {
            run_seeds(first_seed, seed_count, threads, scenario, plant.or(plant_mark_fault.map(PlantedFault::Marks)))
        }
        Command::CheckElection(bounds) => match check_model(bounds) {
            Ok(state_count) => {
                println!("safe and live in all {state_count} states");
                true
            }
            Err(violation) => {
                println!("{violation}");
                false
            }
        },
    };
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_seeds(
    first_seed: u64,
    seed_count: u64,
    thread_count: usize,
    scenario: Scenario,
    planted_fault: Option<PlantedFault>,
) -> bool {
    let (next_seed, totals) = (AtomicU64::new(first_seed), Mutex::new(BTreeMap::from([("failed seeds", 0)])));
    let run_remaining_seeds = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        for seed in seeds.take_while(|seed| *seed < first_seed + seed_count) {
            let counts = run_simulation(seed, scenario, planted_fault)
                .map(|report| report.event_counts)
                .unwrap_or_else(|failure| {
                    println!("seed {seed} failed at {} ms: {:.300}", failure.time_us / 1000, failure.message);
                    BTreeMap::from([("failed seeds", 1)])
                });
            counts.into_iter().for_each(|(name, count)| *totals.lock().entry(name).or_default() += count);
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_remaining_seeds))));
    let totals = totals.into_inner();
    println!("{seed_count} seeds: {totals:?}");
    totals["failed seeds"] == 0
}
