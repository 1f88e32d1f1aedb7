//! `waterline load`: fills an empty table from files, as one job of many tasks. See [`waterline_types::job`].
//!
//! Each task is one COPY on a compute node, so PostgreSQL evaluates the types, defaults and constraints. The same input
//! always gives the same tasks, and the log knows which are finished, so the command keeps no state of its own.

mod csv;
pub mod destination;
mod hive;
mod input;
pub mod job;
mod parquet;
mod progress;
mod settings;
mod tasks;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Args;
use waterline_client::Client;
use waterline_protocol::Role;

use self::destination::Destination;
use self::input::{Input, InputOptions, InvalidInput};
use self::job::LoadJob;
use self::tasks::TaskRunner;
use crate::target::Target;

const TASKS_PER_COMPUTE_NODE: usize = 8;

#[derive(Args)]
pub struct LoadArguments {
    #[command(flatten)]
    target: Target,
    /// NAME, SCHEMA.NAME or DATABASE.SCHEMA.NAME. It must be empty
    table: String,
    /// CSV or Parquet files
    #[arg(required_unless_present = "abort")]
    files: Vec<PathBuf>,
    /// Discard the interrupted load of the table
    #[arg(long, conflicts_with = "files")]
    abort: bool,
    /// How many tasks run at once [default: 8 for each compute node]
    #[arg(long, short)]
    jobs: Option<NonZeroUsize>,
    #[command(flatten)]
    options: InputOptions,
}

pub async fn load_files(arguments: LoadArguments) -> Result<()> {
    let config = arguments.target.load_config()?;
    let client = Client::connect(&config, "load", job::CACHE_BYTES).await?;
    let control = client.fetch_control_state().await?;
    if arguments.abort {
        return job::abort_jobs(&client, &control, &arguments.table).await;
    }
    let destination = Destination::describe_table(&config, &control, &arguments.table).await?;
    let input = Arc::new(Input::open_files(&arguments.files, arguments.options, &config, &destination).await?);
    let job = LoadJob::begin_or_resume(&config, &client, &destination, input.compute_digest()?).await?;
    let runner = TaskRunner { config: &config, job: &job, destination: &destination, input: &input };
    let default_count = TASKS_PER_COMPUTE_NODE * config.iter_nodes(Role::Compute).count();
    let stage_and_commit = async {
        let (task_count, input_row_count) =
            runner.run_unfinished_tasks(arguments.jobs.map_or(default_count, usize::from)).await?;
        let files = job.wait_for_staged_files().await?;
        if let Some(duplicate) = files.find_duplicate_key(job.id, &destination.unique_tables).await? {
            return Err(runner.explain_duplicate(&duplicate.tasks).await?.into());
        }
        if input.compute_digest()? != job.definition.input_digest {
            return Err(InvalidInput("a file was modified during the load".to_owned()).into());
        }
        let row_count = job.count_rows(&files);
        if row_count != input_row_count {
            return Err(
                InvalidInput(format!("the files have {input_row_count} rows, and COPY has read {row_count}")).into()
            );
        }
        anyhow::Ok((row_count, job.attach_files(task_count).await?))
    };
    let (row_count, lsn) = match stage_and_commit.await {
        Err(error) if error.is::<InvalidInput>() => {
            job::abort_job(&client, job.id).await.with_context(|| format!("{error}; cannot discard the load"))?;
            return Err(error.context("nothing was loaded"));
        }
        result => result.context("the load was interrupted; run the same command to resume it, or use --abort")?,
    };
    println!("loaded_rows {row_count}\ncommit_lsn {lsn}");
    if let Err(error) = destination.analyze_table(&config).await {
        eprintln!("warning: ANALYZE failed: {error:#}");
    }
    Ok(())
}
