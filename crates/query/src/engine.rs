//! Plans and runs statements, each on one snapshot, inside the node's memory and disk budgets.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use datafusion::common::runtime::SpawnedTask;
use datafusion::config::{Dialect, SpillCompression};
use datafusion::error::{DataFusionError, Result};
use datafusion::execution::SessionStateBuilder;
use datafusion::execution::context::SQLOptions;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::optimizer::Analyzer;
use datafusion::prelude::{DataFrame, SessionConfig, SessionContext};
use datafusion::scalar::ScalarValue;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};
use waterline_protocol::ClusterConfig;
use waterline_protocol::analytics::{DEFAULT_DATABASE, Principal};
use waterline_types::{Lsn, error};

use crate::arithmetic::{FloatRule, register_overflow_checks};
use crate::catalog::{TableSummary, build_catalog_list, summarize_tables};
use crate::snapshot::{Snapshot, SnapshotSource};
use crate::statement::Statement;
use crate::status::wrap_storage_error;

/// Further statements wait. They share one memory pool, so more would only make each of them spill.
pub const MAX_RUNNING_STATEMENT_COUNT: usize = 8;
/// Every partition of a sort needs memory for its merge, so a statement that spills uses few.
const SPILLING_PARTITION_COUNT: usize = 2;
/// A merge holds a batch of each sorted run.
const SPILLING_BATCH_ROW_COUNT: usize = 1024;

/// A client that leaves a result unread would otherwise hold its admission and its snapshot without limit.
const STALLED_CLIENT_TIMEOUT: Duration = Duration::from_secs(300);

/// Who asks, and for which database and position.
#[derive(Clone)]
pub struct QueryScope {
    pub principal: Principal,
    pub database: Option<String>,
    /// `None` is the newest position.
    pub lsn: Option<Lsn>,
}

pub struct QueryResult {
    pub lsn: Lsn,
    pub schema: SchemaRef,
    /// Dropping the stream cancels the statement.
    pub batches: BoxStream<'static, Result<RecordBatch>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Strategy {
    /// Hash joins on all cores. They are the fastest, but cannot spill.
    InMemory,
    /// Sort-merge joins, which spill.
    Spilling,
}

/// Counts a statement in a gauge until it ends or is cancelled.
struct RunningStatement(metrics::Gauge);

impl RunningStatement {
    fn count_start() -> Self {
        let gauge = metrics::gauge!("waterline_query_running_statements");
        gauge.increment(1);
        Self(gauge)
    }
}

impl Drop for RunningStatement {
    fn drop(&mut self) {
        self.0.decrement(1);
    }
}

/// Type coercion can change a column's type, for example by widening the argument of `sum` to `bigint`. Optimization
/// can change its nullability, as for `DISTINCT ON`, so every column is declared nullable.
fn resolve_result_schema(frame: &DataFrame) -> SchemaRef {
    let (state, plan) = frame.clone().into_parts();
    // Analysis can fail while parameters are unbound. Execution repeats it and reports any error.
    let analyzed = state.analyzer().execute_and_check(plan, state.config_options(), |_, _| ());
    let fields = analyzed.as_ref().unwrap_or(frame.logical_plan()).schema().fields().iter();
    let convert_field = |field: &FieldRef| {
        field.as_ref().clone().with_nullable(true).with_data_type(replace_view_type(field.data_type()))
    };
    Arc::new(Schema::new(fields.map(convert_field).collect::<Vec<_>>()))
}

/// Flight sends a large batch in slices, and each slice of a view array would carry all the strings of the batch.
fn replace_view_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Utf8View => DataType::LargeUtf8,
        DataType::BinaryView => DataType::LargeBinary,
        other => other.clone(),
    }
}

fn convert_result_batch(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().map(|column| cast(column, &replace_view_type(column.data_type())));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &options)?)
}

pub struct Engine {
    pub config: Arc<ClusterConfig>,
    pub snapshots: SnapshotSource,
    pub environment: Arc<RuntimeEnv>,
    /// Runs statements, so that they cannot delay the session's heartbeats or the gRPC connections.
    pub compute_runtime: Handle,
    pub admission: Semaphore,
    /// For a lone statement. Concurrent ones divide it.
    pub max_partition_count: usize,
}

impl Engine {
    pub async fn list_tables(&self, scope: &QueryScope) -> Result<Vec<TableSummary>> {
        Ok(summarize_tables(&*self.open_snapshot(scope).await?, &scope.principal))
    }

    pub async fn describe_result(&self, scope: &QueryScope, statement: &Statement) -> Result<SchemaRef> {
        let snapshot = self.open_snapshot(scope).await?;
        let frame = self.plan_statement(&snapshot, scope, statement, Strategy::InMemory).await?;
        Ok(resolve_result_schema(&frame))
    }

    pub async fn execute_statement(self: &Arc<Self>, scope: QueryScope, statement: Statement) -> Result<QueryResult> {
        let (header_sender, header) = oneshot::channel();
        let (batch_sender, batch_receiver) = mpsc::channel(2);
        let engine = self.clone();
        let task = {
            let _runtime_guard = self.compute_runtime.enter();
            SpawnedTask::spawn(async move {
                let started_at = Instant::now();
                let result = engine.run_statement(&scope, &statement, header_sender, batch_sender).await;
                let outcome = if result.is_ok() { "ok" } else { "error" };
                metrics::histogram!("waterline_query_seconds", "outcome" => outcome).record(started_at.elapsed());
                result
            })
        };
        // The task's own result ends the stream, so that a panic cannot pass for the end of the rows.
        let outcome = async { task.join().await.map_err(|error| DataFusionError::ExecutionJoin(error.into()))? };
        let Ok((lsn, schema)) = header.await else {
            return Err(outcome.await.expect_err("a statement that succeeds has sent its header"));
        };
        let batches =
            futures::stream::try_unfold((batch_receiver, Box::pin(outcome)), |(mut receiver, outcome)| async {
                match receiver.recv().await {
                    Some(batch) => Ok(Some((batch, (receiver, outcome)))),
                    None => outcome.await.map(|()| None),
                }
            });
        Ok(QueryResult { lsn, schema, batches: batches.boxed() })
    }

    async fn run_statement(
        &self,
        scope: &QueryScope,
        statement: &Statement,
        header: oneshot::Sender<(Lsn, SchemaRef)>,
        output: mpsc::Sender<RecordBatch>,
    ) -> Result<()> {
        let _permit = self.admission.acquire().await;
        let _running = RunningStatement::count_start();
        let snapshot = self.open_snapshot(scope).await?;
        let start_statement = async |strategy| {
            let frame = self.plan_statement(&snapshot, scope, statement, strategy).await?;
            let schema = resolve_result_schema(&frame);
            let mut batches = frame.execute_stream().await?;
            Ok::<_, DataFusionError>((schema, batches.try_next().await?, batches))
        };
        let (schema, mut next_batch, mut batches) = match start_statement(Strategy::InMemory).await {
            Err(error) if matches!(error.find_root(), DataFusionError::ResourcesExhausted(_)) => {
                metrics::counter!("waterline_query_spilling_retries_total").increment(1);
                start_statement(Strategy::Spilling).await?
            }
            started => started?,
        };
        // A failed send means that the client has gone, and this task is about to be aborted.
        drop(header.send((snapshot.lsn, schema.clone())));
        while let Some(batch) = next_batch {
            output.send_timeout(convert_result_batch(&batch, &schema)?, STALLED_CLIENT_TIMEOUT).await.map_err(
                |_| {
                    wrap_storage_error(error!(
                        LimitExceeded,
                        "the client fetched no rows for {STALLED_CLIENT_TIMEOUT:?}"
                    ))
                },
            )?;
            next_batch = batches.try_next().await?;
        }
        Ok(())
    }

    async fn open_snapshot(&self, scope: &QueryScope) -> Result<Arc<Snapshot>> {
        self.snapshots.open_snapshot(scope.lsn).await.map(Arc::new).map_err(wrap_storage_error)
    }

    async fn plan_statement(
        &self,
        snapshot: &Arc<Snapshot>,
        scope: &QueryScope,
        statement: &Statement,
        strategy: Strategy,
    ) -> Result<DataFrame> {
        let mut analyzer_rules = Analyzer::new().rules;
        analyzer_rules.insert(0, Arc::new(FloatRule));
        let state = SessionStateBuilder::new()
            .with_analyzer_rules(analyzer_rules)
            .with_config(self.build_session_config(scope, strategy))
            .with_runtime_env(self.environment.clone())
            .with_catalog_list(build_catalog_list(snapshot, &scope.principal)?)
            .with_default_features()
            .build();
        let mut context = SessionContext::new_with_state(state);
        register_overflow_checks(&mut context)?;
        let lsn = ScalarValue::Int64(Some(snapshot.lsn.0 as i64));
        let (lsn_type, get_lsn) = (lsn.data_type(), move |_: &[ColumnarValue]| Ok(ColumnarValue::Scalar(lsn.clone())));
        context.register_udf(create_udf("current_lsn", vec![], lsn_type, Volatility::Stable, Arc::new(get_lsn)));
        // Without these, COPY and CREATE EXTERNAL TABLE would reach this machine's files.
        let read_only = SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false);
        let frame = context.sql_with_options(&statement.sql, read_only).await?;
        match statement.decode_parameters()? {
            Some(parameters) => frame.with_param_values(parameters),
            None => Ok(frame),
        }
    }

    fn build_session_config(&self, scope: &QueryScope, strategy: Strategy) -> SessionConfig {
        let mut config = SessionConfig::new()
            .with_create_default_catalog_and_schema(false)
            .with_default_catalog_and_schema(scope.database.as_deref().unwrap_or(DEFAULT_DATABASE), "public")
            .with_information_schema(true)
            .set_str("datafusion.execution.time_zone", "UTC");
        let options = config.options_mut();
        options.sql_parser.dialect = Dialect::PostgreSQL;
        // As in PostgreSQL, `amount * 0.1` stays exact.
        options.sql_parser.parse_float_as_decimal = true;
        options.execution.spill_compression = SpillCompression::Lz4Frame;
        let running_count = MAX_RUNNING_STATEMENT_COUNT - self.admission.available_permits();
        options.execution.target_partitions = (self.max_partition_count / running_count.max(1)).max(1);
        if strategy == Strategy::Spilling {
            options.optimizer.prefer_hash_join = false;
            options.execution.target_partitions = options.execution.target_partitions.min(SPILLING_PARTITION_COUNT);
            config = config.with_batch_size(SPILLING_BATCH_ROW_COUNT);
        }
        config
    }
}
