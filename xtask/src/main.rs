//! `cargo xtask`: every command installs what it needs into `.tools/` first.

mod install;
mod testing;
mod tools;

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, Parser};
use xshell::{Cmd, Shell, cmd};

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Command {
    /// Install PostgreSQL, libclang, the Python clients, MinIO and Trino into .tools/
    Setup,
    /// Build the waterline binary and the PostgreSQL extension
    Build {
        #[arg(long)]
        release: bool,
    },
    /// Start a cluster, run the order workload and print a checked revenue report
    Demo(Forwarded),
    /// Run the linters, the Rust tests and the cluster tests. `--quick AREA` runs a subset; other arguments run only pytest
    Test(Forwarded),
    /// Run rustfmt, Clippy, ruff and mypy, and check the extension's layers and the known issues
    Lint,
    /// Generate the lists of known issues from the tests' xfail marks
    KnownIssues,
    /// Merge changelog/ into CHANGELOG.md under the heading NAME, and generate the journal's index
    ReleaseNotes { name: String },
    /// Benchmark a release build; see `cargo xtask bench --help`
    Bench(Forwarded),
    /// Benchmark a cluster from several machines; see `cargo xtask bench-distributed --help`
    BenchDistributed(Forwarded),
    /// Measure the log alone, with real records and readers; see `cargo xtask bench-log --help`
    BenchLog(Forwarded),
    /// Measure the cold tier of a running cluster; see `cargo xtask bench-cold-tier --help`
    BenchColdTier(Forwarded),
    /// Time other shapes of work against stock PostgreSQL; see `cargo xtask bench-shapes --help`
    BenchShapes(Forwarded),
    /// Run TPC-B, TPC-C, sysbench, an ORM's checkout and reads by key; see `cargo xtask bench-suites --help`
    BenchSuites(Forwarded),
    /// Connect thousands of clients under load; see `cargo xtask bench-logins --help`
    BenchLogins(Forwarded),
    /// Move the workload in from stock PostgreSQL; see `cargo xtask bench-migration --help`
    BenchMigration(Forwarded),
    /// Time the five reports through psql and in DuckDB; see `cargo xtask bench-reports --help`
    BenchReports(Forwarded),
    /// Measure the five reports when they are repeated; see `cargo xtask bench-repeated-reports --help`
    BenchRepeatedReports(Forwarded),
    /// Queue many clients on one row beside a load; see `cargo xtask bench-hot-row --help`
    BenchHotRow(Forwarded),
    /// Show where a load's time goes on a local cluster; see `cargo xtask bench-profile --help`
    BenchProfile(Forwarded),
    /// Measure the change feed's lag and rate; see `cargo xtask bench-feed --help`
    BenchFeed(Forwarded),
    /// Time the phases of the fold on a computed history; see `cargo xtask bench-fold --help`
    BenchFold(Forwarded),
    /// Measure what clients see during one named fault; see `cargo xtask bench-failover --help`
    BenchFailover(Forwarded),
    /// Inject faults under load and check the promises; see `cargo xtask fault-test --help`
    FaultTest(Forwarded),
    /// Check concurrent transactions for anomalies; see `cargo xtask isolation-test --help`
    IsolationTest(Forwarded),
    /// Compare random concurrent programs with stock PostgreSQL; see `cargo xtask program-test --help`
    ProgramTest(Forwarded),
    /// Compare the query server and DuckDB with PostgreSQL; see `cargo xtask analytics-test --help`
    AnalyticsTest(Forwarded),
    /// Check the promises on the order workload at a high rate; see `cargo xtask stress-test --help`
    StressTest(Forwarded),
    /// Install a release build that needs no checkout
    Install {
        #[arg(long, value_name = "DIR")]
        prefix: PathBuf,
    },
    /// Write a release archive, with PostgreSQL, to target/
    Archive {
        /// Where the archive must be unpacked
        #[arg(long, value_name = "DIR", default_value = "/opt/waterline")]
        prefix: PathBuf,
    },
    /// Check the dependencies' licences and sources
    Audit {
        /// Also check for security advisories, which fetches the RustSec database from GitHub
        #[arg(long)]
        advisories: bool,
    },
}

#[derive(Args)]
#[command(disable_help_flag = true)]
struct Forwarded {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Profile {
    Dev,
    Release,
}

fn main() -> Result<()> {
    let shell = &Shell::new()?;
    shell.change_dir(Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is inside the workspace"));
    match Command::parse() {
        Command::Setup => install_all_tools(shell),
        Command::Build { release } => {
            build_targets(shell, if release { Profile::Release } else { Profile::Dev }, &[]).map(drop)
        }
        Command::Demo(forwarded) => run_python_module(shell, Profile::Dev, "bench.demo", &forwarded.arguments),
        Command::Test(forwarded) => testing::run_tests(shell, &forwarded.arguments),
        Command::Lint => run_linters(shell),
        Command::KnownIssues => run_script(shell, "known_issues", &[]),
        Command::ReleaseNotes { name } => run_script(shell, "release_notes", &[&name]),
        Command::Bench(forwarded) => run_python_module(shell, Profile::Release, "bench", &forwarded.arguments),
        Command::BenchDistributed(forwarded) => {
            run_python_module(shell, Profile::Release, "bench.distributed", &forwarded.arguments)
        }
        Command::BenchLog(forwarded) => {
            let options = ["run", "--release", "--package", "waterline-log-bench", "--"];
            Ok(create_cargo_command(shell).args(options).args(forwarded.arguments).run()?)
        }
        Command::BenchColdTier(forwarded) => {
            build_targets(shell, Profile::Release, &["--example", "cold_tier"])?;
            run_python_module(shell, Profile::Release, "bench.cold_tier", &forwarded.arguments)
        }
        Command::BenchFold(forwarded) => {
            build_targets(shell, Profile::Release, &["--example", "fold_rate"])?;
            run_python_module(shell, Profile::Release, "bench.fold", &forwarded.arguments)
        }
        Command::BenchShapes(forwarded) => {
            run_python_module(shell, Profile::Release, "bench.shapes", &forwarded.arguments)
        }
        Command::BenchSuites(forwarded) => {
            run_python_module(shell, Profile::Release, "bench.suites", &forwarded.arguments)
        }
        Command::BenchLogins(forwarded) => {
            run_python_module(shell, Profile::Release, "bench.logins", &forwarded.arguments)
        }
        Command::BenchMigration(forwarded) => {
            run_python_module(shell, Profile::Release, "bench.migration", &forwarded.arguments)
        }
        Command::BenchReports(forwarded) => {
            run_python_module(shell, Profile::Release, "bench.reports", &forwarded.arguments)
        }
        Command::BenchRepeatedReports(forwarded) => {
            run_python_module(shell, Profile::Release, "bench.repeated_reports", &forwarded.arguments)
        }
        Command::BenchProfile(forwarded) => {
            run_python_module(shell, Profile::Release, "bench.time_profile", &forwarded.arguments)
        }
        Command::BenchFeed(forwarded) => {
            run_python_module(shell, Profile::Release, "bench.change_feed", &forwarded.arguments)
        }
        Command::BenchHotRow(forwarded) => {
            run_python_module(shell, Profile::Release, "bench.hot_row", &forwarded.arguments)
        }
        Command::BenchFailover(forwarded) => {
            run_python_module(shell, Profile::Release, "bench.failover", &forwarded.arguments)
        }
        Command::FaultTest(forwarded) => run_python_module(shell, Profile::Dev, "faults", &forwarded.arguments),
        Command::IsolationTest(forwarded) => run_python_module(shell, Profile::Dev, "histories", &forwarded.arguments),
        Command::ProgramTest(forwarded) => run_python_module(shell, Profile::Dev, "programs", &forwarded.arguments),
        Command::AnalyticsTest(forwarded) => run_python_module(shell, Profile::Dev, "analytics", &forwarded.arguments),
        Command::StressTest(forwarded) => run_python_module(shell, Profile::Dev, "stress", &forwarded.arguments),
        Command::Install { prefix } => install::install_release(shell, &std::path::absolute(prefix)?),
        Command::Archive { prefix } => install::write_archive(shell, &std::path::absolute(prefix)?),
        Command::Audit { advisories } => audit_dependencies(shell, advisories),
    }
}

fn install_build_tools(shell: &Shell) -> Result<()> {
    tools::install_postgres(shell)?;
    tools::CLANG.install(shell)
}

fn install_all_tools(shell: &Shell) -> Result<()> {
    install_build_tools(shell)?;
    install_test_tools(shell)
}

fn install_test_tools(shell: &Shell) -> Result<()> {
    tools::install_python(shell)?;
    tools::MINIO.install(shell)?;
    tools::TRINO.install(shell)
}

/// `cargo run` sets these variables for xtask itself. Build scripts that watch them would rebuild if they leaked.
fn create_cargo_command(shell: &Shell) -> Cmd<'_> {
    let inherited_names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    inherited_names
        .filter(|name| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_"))
        .fold(cmd!(shell, "cargo"), Cmd::env_remove)
}

/// Returns the directory that holds the binary and the extension. `target_options` select Cargo targets.
fn build_targets(shell: &Shell, profile: Profile, target_options: &[&str]) -> Result<PathBuf> {
    install_build_tools(shell)?;
    let (profile_name, directory_name) = match profile {
        Profile::Dev => ("dev", "debug"),
        Profile::Release => ("release", "release"),
    };
    create_cargo_command(shell).args(["build", "--workspace", "--profile", profile_name]).args(target_options).run()?;
    Ok(get_target_directory(shell).join(directory_name))
}

fn get_target_directory(shell: &Shell) -> PathBuf {
    shell.current_dir().join(shell.var_os("CARGO_TARGET_DIR").unwrap_or("target".into()))
}

fn run_python_module(shell: &Shell, profile: Profile, module: &str, arguments: &[String]) -> Result<()> {
    let python = tools::install_python(shell)?;
    let binary = match shell.var_os("WATERLINE_BINARY") {
        Some(binary) => binary.into(),
        None => build_targets(shell, profile, &[])?.join("waterline"),
    };
    let command = cmd!(shell, "{python} -m {module} {arguments...}");
    Ok(command.env("WATERLINE_BINARY", binary).env("PYTHONPATH", shell.current_dir().join("tests")).run()?)
}

/// Runs a Python script of this directory, which needs no build.
fn run_script(shell: &Shell, name: &str, arguments: &[&str]) -> Result<()> {
    let python = tools::install_python(shell)?;
    Ok(cmd!(shell, "{python} xtask/{name}.py {arguments...}").run()?)
}

fn run_linters(shell: &Shell) -> Result<()> {
    install_build_tools(shell)?;
    run_python_linters(shell)?;
    run_rust_linters(shell)
}

fn run_python_linters(shell: &Shell) -> Result<()> {
    let python = tools::install_python(shell)?;
    cmd!(shell, "{python} -m ruff format --check").run()?;
    cmd!(shell, "{python} -m ruff check").run()?;
    run_script(shell, "layers", &[])?;
    run_script(shell, "known_issues", &["--check"])?;
    Ok(cmd!(shell, "{python} -m mypy").run()?)
}

fn run_rust_linters(shell: &Shell) -> Result<()> {
    create_cargo_command(shell).args(["fmt", "--all", "--check"]).run()?;
    Ok(create_cargo_command(shell).args(["clippy", "--workspace", "--all-targets", "--", "-D", "warnings"]).run()?)
}

fn audit_dependencies(shell: &Shell, should_check_advisories: bool) -> Result<()> {
    tools::CARGO_DENY.install(shell)?;
    let cargo_deny = tools::CARGO_DENY.get_prefix(shell).join("bin/cargo-deny");
    let advisories = should_check_advisories.then_some("advisories");
    Ok(cmd!(shell, "{cargo_deny} --workspace check --config xtask/deny.toml licenses bans sources {advisories...}")
        .run()?)
}
