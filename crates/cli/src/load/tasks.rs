//! Runs the tasks of a load on the compute nodes, and finds the line of a row that one of them refuses.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::TryStreamExt;
use tokio_postgres::error::{DbError, SqlState};
use waterline_compute::psql::{PsqlClient, find_running_node};
use waterline_protocol::{ClusterConfig, Role};

use super::destination::Destination;
use super::input::{Format, Input, InvalidInput, Task};
use super::job::LoadJob;
use super::progress::Progress;
use super::session::run_copies;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A volatile filter makes COPY insert row by row, so that it reports the line of a duplicate and not the end of a batch.
const ROW_BY_ROW_FILTER: &str = "WHERE pg_catalog.random() >= 0";

pub struct TaskRunner<'a> {
    pub config: &'a ClusterConfig,
    pub job: &'a LoadJob<'a>,
    pub destination: &'a Destination,
    pub input: &'a Arc<Input>,
}

fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn describe_refusal(task: &Task, report: &DbError) -> InvalidInput {
    let mut copy_contexts = report.where_().unwrap_or_default().lines().filter(|line| line.starts_with("COPY "));
    let context = copy_contexts.find_map(|line| line.split_once(", line ")).map_or("", |(_, rest)| rest);
    let (digits, column) = context.split_at(context.bytes().take_while(u8::is_ascii_digit).count());
    let location = match digits.parse() {
        Ok(line_number) => task.describe_line(line_number) + column.split(": ").next().unwrap_or_default(),
        Err(_) => format!("{} or later", task.describe_line(2)),
    };
    let get_first_line = |text: &str| text.lines().next().unwrap_or_default().to_owned();
    let (sqlstate, message) = (report.code().code(), get_first_line(report.message()));
    let detail = report.detail().map(|detail| format!(" {}", get_first_line(detail))).unwrap_or_default();
    InvalidInput(format!("{location}: {message:.1000} (SQLSTATE {sqlstate}).{detail:.1000}"))
}

impl TaskRunner<'_> {
    /// Returns the number of all tasks.
    pub async fn run_unfinished_tasks(&self, concurrency: usize) -> Result<u32> {
        let state = &self.job.fetch_state().await?;
        let run_task = |mut task: Task| async move {
            let is_skipped = state.is_task_finished(task.number);
            if !is_skipped {
                self.run_task(&mut task).await?;
            }
            anyhow::Ok((task.chunk.input_bytes, is_skipped))
        };
        let mut results = self.input.stream_tasks().map_ok(run_task).try_buffer_unordered(concurrency);
        let (mut progress, mut task_count) = (Progress::new(self.input.get_size_bytes()), 0);
        while let Some((byte_count, was_skipped)) = results.try_next().await? {
            progress.record_task(byte_count, was_skipped);
            task_count += 1;
        }
        Ok(task_count)
    }

    /// The table's expressions run with the privileges of its owner.
    fn format_settings(&self, task: &Task) -> String {
        format!(
            "SET waterline.enable_speculation = off; SET standard_conforming_strings = on; \
             SET search_path = \"$user\", public; SET waterline.load_job = '{}'; SET waterline.load_task = {}; \
             SET SESSION AUTHORIZATION {}",
            self.job.id, task.number, self.destination.owner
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
        task.convert_to_csv().await?;
        let (settings, copies) = (self.format_settings(task), [(self.format_copy(task, ""), &*task)]);
        let (timeout, mut first_failure_time) = (Duration::from_millis(self.config.settings.retry_timeout_ms), None);
        for (attempt, node) in nodes.iter().cycle().skip(task.number as usize % nodes.len()).enumerate() {
            let client = PsqlClient { config: self.config, node };
            let result = run_copies(&client, &self.destination.database, &[&settings], &copies).await;
            let Some(failure) = result.transpose() else { break };
            // Its outcome was unknown, or the task of a killed command has committed meanwhile.
            if self.job.fetch_state().await?.is_task_finished(task.number) {
                break;
            }
            let is_expired = first_failure_time.get_or_insert_with(Instant::now).elapsed() > timeout;
            match failure {
                Ok(report) if *report.code() == SqlState::UNIQUE_VIOLATION => {
                    return Err(self.repeat_row_by_row(std::slice::from_ref(task)).await?.into());
                }
                Ok(report) if report.code().code().starts_with("XX") => anyhow::bail!("{}: {report}", node.name),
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
        for task in &mut tasks {
            task.convert_to_csv().await?;
        }
        self.repeat_row_by_row(&tasks).await
    }

    /// Runs `tasks` in one transaction that never commits, so that PostgreSQL reports the duplicate in the last of them.
    async fn repeat_row_by_row(&self, tasks: &[Task]) -> Result<InvalidInput> {
        let copies: Vec<_> = tasks.iter().map(|task| (self.format_copy(task, ROW_BY_ROW_FILTER), task)).collect();
        let ((client, _), last_task) = (find_running_node(self.config).await?, &tasks[tasks.len() - 1]);
        let setup = [&self.format_settings(&tasks[0]), "BEGIN"];
        Ok(match run_copies(&client, &self.destination.database, &setup, &copies).await? {
            Some(report) => describe_refusal(last_task, &report),
            None => InvalidInput(format!(
                "{} or later: a column default has produced a duplicate key (SQLSTATE 23505).",
                last_task.describe_line(2)
            )),
        })
    }
}
