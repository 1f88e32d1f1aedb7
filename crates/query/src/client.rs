//! The Flight SQL client behind `waterline query`.

use std::io::Write;

use anyhow::{Context, anyhow};
use arrow::array::RecordBatch;
use arrow::csv::WriterBuilder;
use arrow_flight::Action;
use arrow_flight::error::FlightError;
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::sql::client::FlightSqlServiceClient;
use futures::TryStreamExt;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tonic::transport::Channel;
use waterline_protocol::{ClusterConfig, NodeConfig, Role};
use waterline_types::Lsn;

use crate::{DATABASE_HEADER, DROP_PAGES_ACTION, FORMAT_HEADER, LSN_HEADER};

const CONNECT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OutputFormat {
    /// Aligned columns. The whole result is held in memory.
    #[default]
    Table,
    /// Streamed, with a header row.
    Csv,
}

#[derive(Clone, Debug, Default)]
pub struct QueryRequest {
    /// One or more statements. They all read one position.
    pub sql: String,
    pub database: Option<String>,
    /// `None` is the newest position.
    pub at_lsn: Option<Lsn>,
    pub format: OutputFormat,
}

/// Runs `request` on the first query server that accepts a connection, and writes the results to `output`.
pub async fn run_query(config: &ClusterConfig, request: &QueryRequest, output: &mut dyn Write) -> anyhow::Result<()> {
    let channel = connect_to_any_server(config).await?;
    let mut client =
        FlightSqlServiceClient::new_from_inner(FlightServiceClient::new(channel).max_decoding_message_size(usize::MAX));
    client.set_token(config.credentials.analytics_token.encode_token());
    client.set_header(FORMAT_HEADER, "text");
    if let Some(database) = &request.database {
        client.set_header(DATABASE_HEADER, utf8_percent_encode(database, NON_ALPHANUMERIC).to_string());
    }
    if let Some(lsn) = request.at_lsn {
        client.set_header(LSN_HEADER, lsn.to_string());
    }
    for sql in split_statements(&request.sql)? {
        let info = client.execute(sql, None).await.map_err(convert_flight_error)?;
        let ticket =
            info.endpoint.first().and_then(|endpoint| endpoint.ticket.clone()).context("no ticket in reply")?;
        let empty_batch = RecordBatch::new_empty(info.try_decode_schema()?.into());
        let batches = client.do_get(ticket).await.map_err(convert_flight_error)?;
        if let Some(lsn) = batches.headers().get(LSN_HEADER) {
            client.set_header(LSN_HEADER, lsn.to_str()?);
        }
        let mut batches = batches.map_err(convert_flight_error);
        match request.format {
            OutputFormat::Csv => {
                let mut writer = WriterBuilder::new().with_header(true).build(&mut *output);
                writer.write(&empty_batch)?;
                while let Some(batch) = batches.try_next().await? {
                    writer.write(&batch)?;
                }
            }
            OutputFormat::Table => {
                let batches: Vec<_> = batches.try_collect().await?;
                let table = arrow::util::pretty::pretty_format_batches_with_schema(empty_batch.schema(), &batches)?;
                writeln!(output, "{table}")?;
            }
        }
    }
    Ok(output.flush()?)
}

/// Makes `node` read column pages from the object store again.
pub async fn drop_cached_pages(config: &ClusterConfig, node: &NodeConfig) -> anyhow::Result<()> {
    let mut client = FlightSqlServiceClient::new(connect_to_server(config, node).await?);
    client.set_token(config.credentials.cluster_secret.encode_token());
    client.do_action(Action::new(DROP_PAGES_ACTION, "")).await.map(drop).map_err(convert_flight_error)
}

async fn connect_to_any_server(config: &ClusterConfig) -> anyhow::Result<Channel> {
    let mut last_error = anyhow!("the cluster has no query node");
    for node in config.iter_nodes(Role::Query) {
        match connect_to_server(config, node).await {
            Ok(channel) => return Ok(channel),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

async fn connect_to_server(config: &ClusterConfig, node: &NodeConfig) -> anyhow::Result<Channel> {
    let endpoint = waterline_client::build_query_endpoint(config, node)?;
    let endpoint = endpoint.connect_timeout(CONNECT_TIMEOUT).http2_keep_alive_interval(CONNECT_TIMEOUT);
    endpoint.connect().await.with_context(|| format!("cannot reach {} at {}", node.name, node.address))
}

/// Splits at the semicolons that lie outside quotes and comments.
fn split_statements(sql: &str) -> anyhow::Result<Vec<String>> {
    use pg_query::protobuf::Token;

    let sql = sql.trim_start_matches('\u{feff}');
    let mut tokens = pg_query::scan(sql)?.tokens;
    tokens.retain(|token| !matches!(token.token(), Token::SqlComment | Token::CComment));
    let statements = tokens.split(|token| token.token() == Token::Ascii59);
    let statements = statements
        .filter_map(|tokens| Some(sql[tokens.first()?.start as usize..tokens.last()?.end as usize].to_owned()));
    let statements: Vec<_> = statements.collect();
    anyhow::ensure!(!statements.is_empty(), "the SQL text has no statement");
    Ok(statements)
}

fn convert_flight_error(error: FlightError) -> anyhow::Error {
    match error {
        FlightError::Tonic(status) => anyhow!("{}", status.message()),
        other => other.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::split_statements;

    #[test]
    fn statements_split_only_at_real_semicolons() {
        let sql = "\u{feff}-- a; b\r\nSELECT 'é;''' AS \"x;\";;\r\n/* ; */ SELECT\n$$;$$; -- end";
        assert_eq!(split_statements(sql).unwrap(), ["SELECT 'é;''' AS \"x;\"", "SELECT\n$$;$$"]);
        assert!(split_statements(" ; -- nothing").is_err());
    }
}
