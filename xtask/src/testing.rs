//! `cargo xtask test`: orders the phases of a run, and times them.
//!
//! Nothing compiles while tests run: a build takes every core, and tests have timeouts.

use std::io::Write;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use xshell::{Shell, cmd};

use crate::{
    Profile, audit_dependencies, build_targets, create_cargo_command, install_all_tools, install_build_tools,
    install_test_tools, run_python_linters, run_python_module, run_rust_linters, tools,
};

/// The Rust tests run beside pytest, on one core in this many.
const CORES_PER_RUST_TEST: usize = 8;

struct Phases {
    start_time: Instant,
    /// The start of each phase, relative to `start_time`, with its duration and name.
    timings: Mutex<Vec<(Duration, Duration, String)>>,
}

impl Phases {
    fn run_phase<T>(&self, name: &str, run: impl FnOnce() -> Result<T>) -> Result<T> {
        let start = self.start_time.elapsed();
        let result = run();
        let name = if result.is_ok() { name.to_owned() } else { format!("{name} (failed)") };
        self.timings.lock().expect("no holder panics").push((start, self.start_time.elapsed() - start, name));
        result
    }

    fn print_timings(self) {
        let mut timings = self.timings.into_inner().expect("no holder panics");
        timings.sort();
        timings.push((Duration::ZERO, self.start_time.elapsed(), "total".to_owned()));
        println!("\n{:<28}{:>10}{:>12}", "Phase", "Start s", "Duration s");
        for (start, duration, name) in timings {
            println!("{name:<28}{:>10}{:>12}", start.as_secs(), duration.as_secs());
        }
    }
}

pub fn run_tests(shell: &Shell, arguments: &[String]) -> Result<()> {
    let test_paths = match arguments {
        [] => Vec::new(),
        [option, area] if option == "--quick" => list_quick_tests(shell, area)?,
        [option, ..] if option == "--quick" => bail!("--quick takes one argument, a directory of tests/"),
        pytest_arguments => {
            install_all_tools(shell)?;
            return run_python_module(shell, Profile::Dev, "pytest", pytest_arguments);
        }
    };
    let phases = Phases { start_time: Instant::now(), timings: Mutex::default() };
    let result = build_and_lint(shell, &phases).and_then(|()| run_suites(shell, &phases, test_paths));
    phases.print_timings();
    result
}

fn list_quick_tests(shell: &Shell, area: &str) -> Result<Vec<String>> {
    let python = tools::install_python(shell)?;
    let output = cmd!(shell, "{python} xtask/quick_tests.py {area}").env("PYTHONPATH", "tests").read()?;
    Ok(output.lines().map(String::from).collect())
}

/// Runs both functions at once, to their end.
fn run_concurrently(
    shell: &Shell,
    run_first: impl FnOnce(&Shell) -> Result<()>,
    run_second: impl FnOnce(&Shell) -> Result<()> + Send,
) -> Result<()> {
    let second_shell = shell.clone();
    std::thread::scope(|scope| {
        let second_thread = scope.spawn(move || run_second(&second_shell));
        run_first(shell).and(second_thread.join().expect("a phase does not panic"))
    })
}

fn build_and_lint(shell: &Shell, phases: &Phases) -> Result<()> {
    phases.run_phase("build tools", || install_build_tools(shell))?;
    let build = |shell: &Shell| {
        // `cargo test` omits the extension. In one build it compiles while DataFusion leaves cores idle.
        let targets = ["--lib", "--bins", "--tests", "--examples"];
        phases.run_phase("build", || build_targets(shell, Profile::Dev, &targets).map(drop))
    };
    let lint_rust = |shell: &Shell| {
        // Cargo locks a target directory.
        let _guard = shell.push_env("CARGO_TARGET_DIR", crate::get_target_directory(shell).join("clippy"));
        phases.run_phase("rustfmt and Clippy", || run_rust_linters(shell))
    };
    let lint_others = |shell: &Shell| {
        phases.run_phase("test tools", || install_test_tools(shell))?;
        phases.run_phase("Python linters", || run_python_linters(shell))?;
        phases.run_phase("audit", || audit_dependencies(shell, false))
    };
    run_concurrently(shell, build, |shell| run_concurrently(shell, lint_rust, lint_others))
}

/// pytest runs `test_paths`, or every test if there is none.
fn run_suites(shell: &Shell, phases: &Phases, test_paths: Vec<String>) -> Result<()> {
    let mut pytest_arguments =
        ["--numprocesses=auto", "--dist=loadgroup", "--no-loadscope-reorder"].map(String::from).to_vec();
    pytest_arguments.extend(test_paths);
    run_concurrently(
        shell,
        |shell| phases.run_phase("pytest", || run_python_module(shell, Profile::Dev, "pytest", &pytest_arguments)),
        |shell| phases.run_phase("Rust tests", || run_rust_tests(shell)),
    )
}

/// Prints the output at the end, so that pytest's does not interrupt it.
fn run_rust_tests(shell: &Shell) -> Result<()> {
    let thread_count = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_RUST_TEST);
    let command = create_cargo_command(shell).args(["test", "--workspace", "--no-fail-fast", "--quiet"]);
    let output = command.env("RUST_TEST_THREADS", thread_count.to_string()).ignore_status().output()?;
    std::io::stdout().write_all(&output.stdout)?;
    std::io::stderr().write_all(&output.stderr)?;
    ensure!(output.status.success(), "cargo test ended with {}", output.status);
    Ok(())
}
