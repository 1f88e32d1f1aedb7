//! `waterline migrate start`: writes the plan, starts the worker, and waits for its copy.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::Args;
use waterline_migration::source::SourceUrl;
use waterline_migration::table::fetch_tables;

use super::continuity::check_stream_continuity;
use super::database_rules::DatabaseRules;
use super::locale::SourceDatabase;
use super::report::print_report;
use super::schema::fetch_row_types;
use super::settings::SettingsDescription;
use super::state::{
    COMMAND_LOCK, CUTOVER_FILE, Migration, MigrationTarget, PLAN_FILE, POLL_INTERVAL, Plan, create_source,
};
use super::worker::{Phase, read_worker_state, require_running_worker, start_worker, stop_worker};
use crate::private_directory::create_private_directory;

const SOURCE_VARIABLE: &str = "WATERLINE_SOURCE_URL";
const DEFAULT_JOB_COUNT: u8 = 8;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct StartArguments {
    #[command(flatten)]
    target: MigrationTarget,
    /// The libpq URL of the source database. A resumed migration needs none
    #[arg(long, value_name = "URL", env = SOURCE_VARIABLE, hide_env_values = true)]
    source: Option<String>,
    /// The target database, which must be empty or missing [default: the name of the source]
    #[arg(long)]
    database: Option<String>,
    /// How many connections copy or verify at once [default: 8]
    #[arg(long, short, value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: Option<u8>,
    /// Apply changes on all connections, and divide large transactions. Readers of the target then see parts of transactions
    #[arg(long)]
    parallel_apply: bool,
    /// Only report what would be refused
    #[arg(long)]
    check: bool,
}

/// Replaces this process by one that has `url` in its environment. Returns if no argument has it.
fn hide_source_argument(url: &str) -> Result<()> {
    let mut arguments: Vec<OsString> = std::env::args_os().collect();
    let Some(index) = arguments.iter().position(|text| text.as_encoded_bytes().starts_with(b"--source")) else {
        return Ok(());
    };
    if arguments.remove(index) == "--source" {
        arguments.remove(index);
    }
    let mut command = std::process::Command::new(std::env::current_exe()?);
    Err(command.arg0(&arguments[0]).args(&arguments[1..]).env(SOURCE_VARIABLE, url).exec().into())
}

async fn plan_migration(arguments: &StartArguments, source_url: SourceUrl) -> Result<Migration> {
    let source = create_source(source_url.clone())?;
    source.check_session_options().await?;
    let database = SourceDatabase::fetch_description(&source).await?;
    let source_settings = SettingsDescription::fetch_from_source(&source).await?;
    let plan = Plan {
        source_url,
        slot_name: format!("waterline_migration_{:x}", UNIX_EPOCH.elapsed()?.as_micros()),
        database: arguments.database.clone().unwrap_or_else(|| database.name.clone()),
        database_options: database.format_options(),
        job_count: arguments.jobs.unwrap_or(DEFAULT_JOB_COUNT).into(),
        tables: fetch_tables(&source).await?,
        row_types: fetch_row_types(&source).await?,
        schema_dump: source.dump_schema().await?,
        settings: source_settings.to_settings(),
        database_settings: Vec::new(),
        database_rules: Some(DatabaseRules::fetch_from_source(&source).await?),
        rejected_setting_names: Vec::new(),
        is_apply_parallel: arguments.parallel_apply,
    };
    ensure!((1..=63).contains(&plan.database.len()), "--database must have 1 to 63 bytes");
    let mut migration = Migration::new(&arguments.target, plan)?;
    print_report(&mut migration, &database, &source_settings).await?;
    Ok(migration)
}

/// Only the password and `--parallel-apply` may differ from the plan's.
async fn resume_migration(
    arguments: &StartArguments,
    source_url: Option<SourceUrl>,
    mut plan: Plan,
) -> Result<Migration> {
    plan.require_current_format()?;
    ensure!(
        source_url.as_ref().is_none_or(|url| url.public_url == plan.source_url.public_url)
            && arguments.database.as_ref().is_none_or(|name| *name == plan.database)
            && arguments.jobs.is_none_or(|count| usize::from(count) == plan.job_count),
        "a migration into {:?} with another --source, --database or --jobs is in progress; omit them to resume it, \
         abort it, or use another --state-directory",
        plan.database
    );
    let new_url = source_url.filter(|url| url.password.is_some() && *url != plan.source_url);
    let has_new_plan = new_url.is_some() || arguments.parallel_apply && !plan.is_apply_parallel;
    plan.is_apply_parallel |= arguments.parallel_apply;
    plan.source_url = new_url.unwrap_or(plan.source_url);
    let migration = Migration::new(&arguments.target, plan)?;
    ensure!(
        !migration.directory.has_file(CUTOVER_FILE),
        "the cutover was interrupted; run `waterline migrate cutover` again"
    );
    if has_new_plan || read_worker_state(&migration)?.is_some_and(|state| state.phase == Phase::Failed) {
        stop_worker(&migration).await?;
    }
    Ok(migration)
}

async fn wait_for_copy(migration: &Migration) -> Result<()> {
    let mut last_print_time = Instant::now();
    loop {
        let state = require_running_worker(migration)?;
        if state.phase == Phase::Following {
            check_stream_continuity(migration).await?;
            println!(
                "copied_tables {}\nfollowing the slot {} in the background",
                migration.plan.tables.len(),
                migration.plan.slot_name
            );
            return Ok(());
        }
        if last_print_time.elapsed() > PROGRESS_INTERVAL {
            last_print_time = Instant::now();
            match state.error.or(state.receive_error) {
                Some(error) => eprintln!("retrying: {error}"),
                None if state.phase == Phase::Preparing => {
                    eprintln!("creating the schema, and the slot, which waits for the source's open transactions")
                }
                None => eprintln!("copied {}", state.copy_progress),
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub async fn start_migration(arguments: StartArguments) -> Result<()> {
    let source_url = arguments.source.as_deref().map(SourceUrl::parse_url).transpose()?;
    arguments.source.as_deref().map(hide_source_argument).transpose()?;
    let directory = arguments.target.get_directory()?;
    let require_source = || source_url.clone().with_context(|| format!("--source or {SOURCE_VARIABLE} is required"));
    if arguments.check {
        plan_migration(&arguments, require_source()?).await?;
        println!("nothing would be refused");
        return Ok(());
    }
    let new_migration = match directory.has_file(PLAN_FILE) {
        true => None,
        false => Some(plan_migration(&arguments, require_source()?).await?),
    };
    create_private_directory(&directory.path)?;
    let command_lock = directory.acquire_lock(COMMAND_LOCK).await?;
    let migration = match directory.read_json(PLAN_FILE)? {
        Some(plan) => resume_migration(&arguments, source_url, plan).await?,
        None => new_migration.context("the migration has ended")?,
    };
    std::fs::create_dir_all(&migration.spool.directory)?;
    directory.write_json(PLAN_FILE, &migration.plan)?;
    start_worker(&migration).await?;
    drop(command_lock);
    wait_for_copy(&migration).await
}
