//! `waterline query`.

use anyhow::Result;
use clap::{Args, ValueEnum};
use waterline_protocol::{ClusterConfig, Role};
use waterline_query::client::{OutputFormat, QueryRequest};
use waterline_types::Lsn;

use crate::status::StatusClient;
use crate::target::Target;

#[derive(Args)]
pub struct QueryArguments {
    #[command(flatten)]
    target: Target,
    /// Read at this log position instead of the newest
    #[arg(long, value_name = "LSN")]
    at_lsn: Option<u64>,
    #[arg(long, value_enum, default_value = "table")]
    format: Format,
    /// [default: postgres]
    #[arg(long)]
    database: Option<String>,
    /// One or more statements, which all read one position, or `-` for standard input
    #[arg(allow_hyphen_values = true)]
    sql: String,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Table,
    Csv,
}

pub async fn run_query(arguments: QueryArguments) -> Result<()> {
    let config = remove_refusing_servers(arguments.target.load_config()?).await?;
    let request = QueryRequest {
        sql: if arguments.sql == "-" { std::io::read_to_string(std::io::stdin())? } else { arguments.sql },
        database: arguments.database,
        at_lsn: arguments.at_lsn.map(Lsn),
        format: match arguments.format {
            Format::Table => OutputFormat::Table,
            Format::Csv => OutputFormat::Csv,
        },
    };
    waterline_query::client::run_query(&config, &request, &mut std::io::BufWriter::new(std::io::stdout())).await
}

/// Leaves out the leading query servers that ask their clients to use another one. The last one always stays.
async fn remove_refusing_servers(mut config: ClusterConfig) -> Result<ClusterConfig> {
    let mut servers: Vec<_> = config.iter_nodes(Role::Query).cloned().collect();
    servers.pop();
    for server in servers {
        let report = StatusClient::new(&config)?.fetch_report(&server).await;
        if !report.is_ok_and(|report| report.status.refuses_clients) {
            break;
        }
        config.nodes.retain(|node| node.name != server.name);
    }
    Ok(config)
}
