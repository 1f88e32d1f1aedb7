//! Runs the statements that compute nodes send, and encodes their rows as `waterline_protocol::offload` describes.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::*;
use datafusion::error::{DataFusionError, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tonic::metadata::MetadataValue;
use tonic::{Response, Status};
use waterline_protocol::analytics::Principal;
use waterline_protocol::offload::{INCREMENTAL_HEADER, OffloadRequest, append_value};
use waterline_scalar::Type;
use waterline_types::error;

use crate::catalog::Catalog;
use crate::engine::{Engine, QueryScope, Strategy};
use crate::settings::DatabaseSettings;
use crate::sql::results::ResultFormat;
use crate::statement::Statement;
use crate::status::{convert_to_status, wrap_error};

/// A server that cannot reach the log, the object store or the page servers reports that, so that the statement runs elsewhere.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
pub const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// From 1970-01-01 to 2000-01-01, where PostgreSQL's dates and timestamps start.
const EPOCH_DAYS: i32 = 10_957;
const EPOCH_MICROSECONDS: i64 = EPOCH_DAYS as i64 * 86_400_000_000;

pub async fn run_statement(
    engine: &Arc<Engine>,
    body: &[u8],
) -> Result<Response<BoxStream<'static, Result<arrow_flight::Result, Status>>>, Status> {
    let mut request = OffloadRequest::decode(body)
        .map_err(|error| Status::invalid_argument(format!("malformed request: {error}")))?;
    let statement = Statement::from_sql(std::mem::take(&mut request.sql));
    let scope = QueryScope {
        principal: Principal::UNRESTRICTED,
        role_id: request.queueing.unwrap_or_default().role_oid.into(),
        database: None,
        lsn: None,
        format: ResultFormat::Internal,
        strategy: Strategy::InMemory,
        offload: Some(Arc::new(request)),
    };
    let result =
        run_until_outage(engine, engine.execute_statement(scope, statement)).await.map_err(convert_to_status)?;
    let batches = futures::stream::try_unfold((engine.clone(), result.batches), |(engine, mut batches)| async move {
        let batch = run_until_outage(&engine, batches.try_next()).await?;
        Ok::<_, DataFusionError>(batch.map(|batch| (batch, (engine, batches))))
    });
    let replies = batches.map(|batch| encode_rows(&batch?).map(arrow_flight::Result::new));
    let mut response = Response::new(replies.map_err(convert_to_status).boxed());
    if result.prefers_server {
        response.metadata_mut().insert(INCREMENTAL_HEADER, MetadataValue::from_static("true"));
    }
    Ok(response)
}

pub async fn check_health(engine: &Engine) -> Result<()> {
    let cause = match tokio::time::timeout(RESPONSE_TIMEOUT, engine.snapshots.probe_storage()).await {
        Ok(Ok(())) => return engine.snapshots.client.check_page_servers(RESPONSE_TIMEOUT).map_err(wrap_error),
        Ok(Err(cause)) => cause.to_string(),
        Err(_) => format!("no answer within {RESPONSE_TIMEOUT:?}"),
    };
    Err(wrap_error(error!(Unavailable, "cannot reach the log or the object store: {cause}")))
}

/// Runs `work`, and fails if the node meanwhile turns out to be unhealthy.
async fn run_until_outage<T>(engine: &Engine, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        result = work => result,
        error = wait_for_outage(engine) => Err(error),
    }
}

async fn wait_for_outage(engine: &Engine) -> DataFusionError {
    loop {
        tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
        if let Err(error) = check_health(engine).await {
            return error;
        }
    }
}

pub async fn open_catalog(engine: &Engine, request: &Arc<OffloadRequest>) -> Result<Catalog> {
    let snapshot = engine.snapshots.open_leased_snapshot(request.lsn).await.map_err(wrap_error)?;
    for planned in &request.tables {
        if snapshot.tables.get(&planned.id).is_none_or(|table| table.parent.is_some() != planned.is_partition) {
            return Err(wrap_error(error!(Unsupported, "table {} differs at LSN {}", planned.id.0, request.lsn)));
        }
    }
    Ok(Catalog {
        snapshot: Arc::new(snapshot),
        principal: Principal::UNRESTRICTED,
        database: request.database.clone(),
        settings: DatabaseSettings::for_time_zone(&request.time_zone),
        planned_tables: Some(Arc::new(request.tables.iter().map(|table| table.id).collect())),
        enum_labels: None,
        needs_enum_labels: false.into(),
        virtual_columns: Default::default(),
        requested_database: Default::default(),
    })
}

/// Fails unless the binder has derived the types that PostgreSQL will decode.
pub fn check_result_types(request: &OffloadRequest, types: &[Type]) -> Result<()> {
    let has_oid = |(sql_type, &oid): (&Type, &u32)| {
        use Type::*;
        *sql_type == Enum(oid)
            || matches!((sql_type, oid), (Bool, 16) | (Bytea, 17) | (Int8, 20) | (Int2, 21) | (Int4, 23) | (Uuid, 2950))
            || matches!((sql_type, oid), (Float4, 700) | (Float8, 701) | (Decimal(_) | Numeric(_), 1700))
            || matches!((sql_type, oid), (Text | Varchar, 25 | 1043) | (Char, 1042) | (Date, 1082) | (Time, 1083))
            || matches!((sql_type, oid), (Timestamp, 1114) | (TimestampTz, 1184) | (Interval, 1186))
            || matches!((sql_type, oid), (Json, 114) | (Jsonb, 3802))
    };
    let oids = &request.result_type_oids;
    if types.len() == oids.len() && types.iter().zip(oids).all(has_oid) {
        return Ok(());
    }
    Err(wrap_error(error!(Unsupported, "the result has the types {types:?}, but PostgreSQL expects the OIDs {oids:?}")))
}

fn encode_rows(batch: &RecordBatch) -> Result<Vec<u8>> {
    let mut output = Vec::new();
    for row_index in 0..batch.num_rows() {
        for column in batch.columns() {
            encode_value(&mut output, column, row_index)?;
        }
    }
    Ok(output)
}

fn encode_value(output: &mut Vec<u8>, column: &dyn Array, index: usize) -> Result<()> {
    if column.is_null(index) {
        append_value(output, None);
        return Ok(());
    }
    let mut append_bytes = |bytes: &[u8]| {
        append_value(output, Some(bytes));
        Ok(())
    };
    let datum: i64 = match column.data_type() {
        DataType::Boolean => column.as_boolean().value(index).into(),
        DataType::Int32 => column.as_primitive::<Int32Type>().value(index).into(),
        DataType::Int64 => column.as_primitive::<Int64Type>().value(index),
        DataType::Float32 => column.as_primitive::<Float32Type>().value(index).to_bits().cast_signed().into(),
        DataType::Float64 => column.as_primitive::<Float64Type>().value(index).to_bits().cast_signed(),
        DataType::Time64(_) => column.as_primitive::<Time64MicrosecondType>().value(index),
        DataType::Date32 => match column.as_primitive::<Date32Type>().value(index) {
            infinity @ (i32::MIN | i32::MAX) => infinity.into(),
            days => (days - EPOCH_DAYS).into(),
        },
        DataType::Timestamp(..) => match column.as_primitive::<TimestampMicrosecondType>().value(index) {
            infinity @ (i64::MIN | i64::MAX) => infinity,
            microseconds => microseconds - EPOCH_MICROSECONDS,
        },
        DataType::Interval(_) => {
            let value = column.as_primitive::<IntervalMonthDayNanoType>().value(index);
            let (time, days, months) = (value.nanoseconds, value.days, value.months);
            return append_bytes(&[&time.to_le_bytes()[..], &days.to_le_bytes(), &months.to_le_bytes()].concat());
        }
        &DataType::Decimal128(_, scale) => {
            // PostgreSQL derives the display scale from the exponent.
            return append_bytes(
                format!("{}e-{scale}", column.as_primitive::<Decimal128Type>().value(index)).as_bytes(),
            );
        }
        DataType::Utf8View => return append_bytes(column.as_string_view().value(index).as_bytes()),
        DataType::BinaryView => return append_bytes(column.as_binary_view().value(index)),
        DataType::FixedSizeBinary(_) => return append_bytes(column.as_fixed_size_binary().value(index)),
        other => return datafusion::common::internal_err!("a result column has the Arrow type {other}"),
    };
    append_bytes(&datum.to_le_bytes())
}
