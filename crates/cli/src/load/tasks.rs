//! Runs the tasks of a load on the compute nodes, and finds the line of a row that one of them refuses.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::TryStreamExt;
use tokio_postgres::error::{DbError, SqlState};
use waterline_compute::peer_client::{PeerClient, copy_rows, find_running_node, format_refusal};
use waterline_protocol::{ClusterConfig, Role};

use super::destination::Destination;
use super::input::{Format, Input, InvalidInput, Task};
use super::job::LoadJob;
use super::progress::Progress;
use super::settings::quote_literal;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A volatile filter makes COPY insert row by row, so that it reports the line of a duplicate and not the end of a batch.
const ROW_BY_ROW_FILTER: &str = "WHERE pg_catalog.random() IS NOT NULL";
/// A node of an earlier release would accept the setting as a placeholder, and let the owner's functions become a superuser.
const RESTRICTION_CHECK: &str = "SHOW waterline.restricted_role;";
const MISSING_RESTRICTION_REPORT: &str = "42704: unrecognized configuration parameter \"waterline.restricted_role\"";

pub struct TaskRunner<'a> {
    pub config: &'a ClusterConfig,
    pub job: &'a LoadJob<'a>,
    pub destination: &'a Destination,
    pub input: &'a Arc<Input>,
}

fn describe_refusal(task: &Task, report: &DbError) -> InvalidInput {
    let context_lines = report.where_().unwrap_or_default().lines();
    let context = context_lines.filter(|line| line.starts_with("COPY ")).find_map(|line| line.split_once(", line "));
    let context = context.map_or("", |(_, rest)| rest);
    let (digits, column) = context.split_at(context.bytes().take_while(u8::is_ascii_digit).count());
    let location = match digits.parse() {
        Ok(line_number) => task.describe_line(line_number) + column.split(": ").next().unwrap_or_default(),
        Err(_) => format!("{} or later", task.describe_line(2)),
    };
    let (sqlstate, message) = (report.code().code(), report.message().lines().next().unwrap_or_default());
    let detail =
        report.detail().and_then(|text| text.lines().next()).map(|line| format!(" {line}")).unwrap_or_default();
    InvalidInput(format!("{location}: {message:.1000} (SQLSTATE {sqlstate}).{detail:.1000}"))
}

impl TaskRunner<'_> {
    /// Returns the number of all tasks, and of their rows.
    pub async fn run_unfinished_tasks(&self, concurrency: usize) -> Result<(u32, u64)> {
        let state = &self.job.fetch_state().await?;
        let run_task = |mut task: Task| async move {
            let is_skipped = state.is_task_finished(task.number);
            if !is_skipped {
                self.run_task(&mut task).await?;
            }
            anyhow::Ok((task.chunk.input_bytes, task.chunk.row_count, is_skipped))
        };
        let mut results = self.input.stream_tasks().map_ok(run_task).try_buffer_unordered(concurrency);
        let (mut progress, mut task_count, mut total_row_count) = (Progress::new(self.input.get_size_bytes()), 0, 0);
        while let Some((byte_count, row_count, was_skipped)) = results.try_next().await? {
            progress.record_task(byte_count, was_skipped);
            task_count += 1;
            total_row_count += row_count as u64;
        }
        Ok((task_count, total_row_count))
    }

    /// The table's expressions run with the settings and privileges of its owner, in a security-restricted operation.
    fn format_settings(&self, task: &Task) -> String {
        format!(
            "{} SET waterline.enable_speculation = off; {} SET waterline.restricted_role = {}; \
             SET waterline.load_job = '{}'; SET waterline.load_task = {}; SET SESSION AUTHORIZATION {}",
            if self.destination.is_superuser_owned { "" } else { RESTRICTION_CHECK },
            self.destination.settings.format_script(),
            quote_literal(&self.destination.owner_name),
            self.job.id,
            task.number,
            self.destination.owner
        )
    }

    fn format_copy(&self, task: &Task, filter: &str) -> String {
        let columns: Vec<_> =
            task.file.columns.iter().map(|column| format!("\"{}\"", column.name.replace('"', "\"\""))).collect();
        let (options, delimiter) = (&self.input.options, char::from(self.input.options.delimiter).to_string());
        let [delimiter, null, encoding] = match task.file.format {
            Format::Csv(_) => [delimiter.as_str(), &options.null, &options.encoding].map(quote_literal),
            Format::Parquet(_) => [",", "", "UTF8"].map(quote_literal),
        };
        format!(
            "COPY {} ({}) FROM STDIN (FORMAT csv, HEADER, DELIMITER {delimiter}, NULL {null}, ENCODING {encoding}) {filter}",
            self.destination.name,
            columns.join(", ")
        )
    }

    /// Tries each compute node in turn, until all have failed and the retry timeout has passed since the first failure.
    async fn run_task(&self, task: &mut Task) -> Result<()> {
        let nodes: Vec<_> = self.config.iter_nodes(Role::Compute).collect();
        let (settings, statement) = (&self.format_settings(task), &self.format_copy(task, ""));
        let (timeout, mut first_failure_time) = (Duration::from_millis(self.config.settings.retry_timeout_ms), None);
        for (attempt, node) in nodes.iter().cycle().skip(task.number as usize % nodes.len()).enumerate() {
            let client = PeerClient { config: self.config, node };
            let input = task.read_csv().await?;
            let run_copy = |session: tokio_postgres::Client| async move {
                session.batch_execute(settings).await?;
                copy_rows(&session, statement, input).await
            };
            let failure = match client.run_session(&self.destination.database, run_copy).await {
                Ok(Ok(_)) => break,
                Ok(Err(report)) if format_refusal(&report) == MISSING_RESTRICTION_REPORT => {
                    Err(anyhow::anyhow!("{} runs an earlier release; upgrade it", node.name))
                }
                Ok(Err(report)) => Ok(report),
                Err(error) => Err(error),
            };
            // Its outcome was unknown, or the task of a killed command has committed meanwhile.
            if self.job.fetch_state().await?.is_task_finished(task.number) {
                break;
            }
            let is_expired = first_failure_time.get_or_insert_with(Instant::now).elapsed() > timeout;
            match failure {
                Ok(report) if *report.code() == SqlState::UNIQUE_VIOLATION => {
                    return Err(self.repeat_row_by_row(std::slice::from_mut(task)).await?.into());
                }
                Ok(report) if report.code().code().starts_with("XX") => {
                    anyhow::bail!("{}: {}", node.name, format_refusal(&report))
                }
                Ok(report) => return Err(describe_refusal(task, &report).into()),
                Err(error) if is_expired && attempt >= nodes.len() => return Err(error),
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
        Ok(())
    }

    /// The tasks `numbers` have a key in common.
    pub async fn explain_duplicate(&self, numbers: &[u32; 2]) -> Result<InvalidInput> {
        let tasks = self.input.stream_tasks().try_filter(|task| std::future::ready(numbers.contains(&task.number)));
        let mut tasks: Vec<_> = futures::StreamExt::take(tasks, numbers.len()).try_collect().await?;
        self.repeat_row_by_row(&mut tasks).await
    }

    /// Runs `tasks` in one transaction that never commits, so that PostgreSQL reports the duplicate in the last of them.
    async fn repeat_row_by_row(&self, tasks: &mut [Task]) -> Result<InvalidInput> {
        let (settings, mut copies) = (self.format_settings(&tasks[0]), Vec::new());
        for task in &mut *tasks {
            copies.push((self.format_copy(task, ROW_BY_ROW_FILTER), task.read_csv().await?));
        }
        let run_copies = |session: tokio_postgres::Client| async move {
            session.batch_execute(&settings).await?;
            session.batch_execute("BEGIN").await?;
            for (statement, input) in copies {
                copy_rows(&session, &statement, input).await?;
            }
            Ok(())
        };
        let (client, _) = find_running_node(self.config).await?;
        let result = client.run_session(&self.destination.database, run_copies).await?;
        let last_task = &tasks[tasks.len() - 1];
        Ok(match result {
            Err(report) => describe_refusal(last_task, &report),
            Ok(()) => InvalidInput(format!(
                "{} or later: a column default has produced a duplicate key (SQLSTATE 23505).",
                last_task.describe_line(2)
            )),
        })
    }
}
