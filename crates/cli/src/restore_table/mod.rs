//! `waterline restore-table`: copies a table of a past position into a new table of the running cluster.
//!
//! A temporary compute node with the position's catalog supplies the definition and the rows. One transaction creates and
//! fills the new table, so an interrupted run changes nothing. The table has files of its own, and no grants.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use clap::Args;
use futures::{SinkExt, TryStreamExt};
use waterline_client::Client;
use waterline_compute::peer_client::{PeerClient, find_running_node, format_refusal};
use waterline_compute::temporary_node::run_with_temporary_node;
use waterline_metadata::verify::{format_table_name, has_table_name};
use waterline_migration::settings::{quote_identifier, quote_literal};
use waterline_protocol::analytics::{Principal, Tables, iter_ancestors};
use waterline_protocol::transport::Transport;
use waterline_protocol::{ClusterConfig, NodeConfig};
use waterline_types::record::SequenceState;
use waterline_types::{Lsn, SequenceId, TableDescriptor};

use crate::position::Position;
use crate::target::Target;
use crate::tier::request_fold;

/// PostgreSQL truncates a longer name.
const MAX_NAME_BYTES: usize = 63;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// Gives each value one exact text form, whatever the database's settings.
const SESSION_SETTINGS: &str = "SET datestyle = 'ISO, MDY'; SET intervalstyle = postgres; SET timezone = UTC; \
    SET extra_float_digits = 3; SET lc_monetary = 'C'; SET xmloption = content; SET array_nulls = on; \
    SET standard_conforming_strings = on; SET row_security = off; SET quote_all_identifiers = off; \
    SET idle_in_transaction_session_timeout = 0; SET waterline.enable_speculation = off";

type SqlSession = tokio_postgres::Client;
type SqlResult<T> = Result<T, tokio_postgres::Error>;

#[derive(Args)]
pub struct RestoreTableArguments {
    #[command(flatten)]
    target: Target,
    /// NAME, SCHEMA.NAME or DATABASE.SCHEMA.NAME, as at the position
    table: String,
    #[command(flatten)]
    position: Position,
    /// The name of the new table, in the same schema. It is taken literally
    #[arg(long = "as", value_name = "NAME")]
    new_name: String,
}

/// The result of `definition.sql`.
struct Definition {
    /// The role's name may belong to another role by now.
    owner_id: u32,
    creation: String,
    column_list: String,
    row_source: String,
    /// The statements that follow the rows.
    completions: Vec<String>,
}

struct TableCopy {
    lsn: Lsn,
    /// PostgreSQL cannot report the state of a dropped sequence.
    sequences: BTreeMap<SequenceId, SequenceState>,
    /// Both are qualified and quoted.
    old_name: String,
    new_name: String,
}

fn find_table<'a>(tables: &'a Tables, name: &str, lsn: Lsn) -> Result<&'a Arc<TableDescriptor>> {
    let is_match = |table: &&Arc<TableDescriptor>| {
        table.index.is_none() && !table.database.is_empty() && has_table_name(table, name)
    };
    match tables.values().filter(is_match).collect::<Vec<_>>()[..] {
        [] => bail!("no table is named {name:?} at LSN {lsn}"),
        [table] => Ok(table),
        ref matches => {
            let names: Vec<_> = matches.iter().map(|table| format_table_name(table)).collect();
            bail!("{name:?} is ambiguous: it matches {}", names.join(", "))
        }
    }
}

/// Analytics grants apply by name, so they cover the new table from its creation on.
fn check_grants(config: &ClusterConfig, tables: &Tables, table: &Arc<TableDescriptor>, new_name: &str) -> Result<()> {
    for user in &config.analytics.users {
        let Some(principal) = Principal::authenticate_token(config, &user.token.0) else { continue };
        let can_read = |table: &TableDescriptor, name: &str| {
            principal.can_read_table(&TableDescriptor { name: name.to_owned(), is_hidden: false, ..table.clone() })
        };
        ensure!(
            !can_read(table, new_name) || iter_ancestors(table, tables).any(|table| can_read(table, &table.name)),
            "the analytics user {:?} may read {new_name:?}, but not {:?}; choose another name",
            user.name,
            table.name
        );
    }
    Ok(())
}

impl TableCopy {
    async fn fetch_definition(&self, source: &SqlSession) -> SqlResult<Definition> {
        source.batch_execute(&format!("{SESSION_SETTINGS}; SET waterline.read_lsn = {}; BEGIN", self.lsn)).await?;
        let row = source.query_one(include_str!("definition.sql"), &[&self.old_name, &self.new_name]).await?;
        let mut completions: Vec<String> = row.get("completions");
        let (columns, ids): (Vec<String>, Vec<u32>) = (row.get("sequence_columns"), row.get("sequence_ids"));
        for (column, id) in columns.iter().zip(ids) {
            let Some(SequenceState { last_value, is_called }) = self.sequences.get(&SequenceId(id)) else { continue };
            let sequence =
                format!("pg_get_serial_sequence({}, {})", quote_literal(&self.new_name), quote_literal(column));
            completions.push(format!("SELECT setval({sequence}, {last_value}, {is_called})"));
        }
        Ok(Definition {
            owner_id: row.get("owner_id"),
            creation: row.get("creation"),
            column_list: row.get("column_list"),
            row_source: row.get("row_source"),
            completions,
        })
    }

    /// Returns the row count. The owner's functions, such as those of constraints and indexes, run as the owner.
    async fn copy_table(&self, source: &SqlSession, target: &SqlSession) -> SqlResult<u64> {
        let Definition { owner_id, creation, column_list, row_source, completions } =
            self.fetch_definition(source).await?;
        // 10 is the bootstrap superuser, who replaces an owner that was dropped.
        let owner_query = "SELECT rolname::text FROM pg_roles WHERE oid IN ($1, 10) ORDER BY oid DESC LIMIT 1";
        let owner: String = target.query_one(owner_query, &[&owner_id]).await?.get(0);
        let (table, role, role_text) = (&self.new_name, quote_identifier(&owner), quote_literal(&owner));
        let script = format!(
            "{SESSION_SETTINGS}; BEGIN; SET waterline.expression_role = {role_text}; {creation}; \
             ALTER TABLE {table} OWNER TO {role}; SET waterline.restricted_role = {role_text}"
        );
        target.batch_execute(&script).await?;
        let mut rows =
            pin!(source.copy_out(&format!("COPY (SELECT {column_list} FROM {row_source}) TO STDOUT")).await?);
        let mut sink = pin!(target.copy_in(&format!("COPY {table} FROM STDIN")).await?);
        let (mut sent_count, mut report_time) = (0u64, Instant::now());
        while let Some(row) = rows.try_next().await? {
            sink.feed(row).await?;
            sent_count += 1;
            if report_time.elapsed() >= PROGRESS_INTERVAL {
                eprintln!("copied {sent_count} rows");
                report_time = Instant::now();
            }
        }
        let row_count = sink.finish().await?;
        eprintln!("copied {row_count} rows; building the indexes and committing");
        target.batch_execute(&format!("RESET waterline.restricted_role; {}; COMMIT", completions.join("; "))).await?;
        Ok(row_count)
    }
}

pub async fn restore_table(arguments: &RestoreTableArguments) -> Result<()> {
    let new_name = &arguments.new_name;
    ensure!(!arguments.position.is_latest(), "--at-time, --at-lsn or --pin must select a position");
    ensure!(
        (1..=MAX_NAME_BYTES).contains(&new_name.len()),
        "--as takes 1 to {MAX_NAME_BYTES} bytes; {new_name:?} has not"
    );
    let config = arguments.target.load_config()?;
    let client = Client::connect(&config, "restore-table", 0).await?;
    let lsn = arguments.position.resolve_in_cluster(&client).await?;
    let _lease = client.lease_history(lsn).await?;
    request_fold(&config, &Transport::new(&config)?, lsn).await?;
    let manifest = client.open_view(lsn).await?.get_manifest().clone();
    let (tables, sequences) = (manifest.get_descriptors_at(lsn), manifest.get_sequences_at(lsn));
    let table = find_table(&tables, &arguments.table, lsn)?;
    check_grants(&config, &tables, table, new_name)?;
    let qualify = |name| format!("{}.{}", quote_identifier(&table.namespace), quote_identifier(name));
    let copy = &TableCopy { lsn, sequences, old_name: qualify(&table.name), new_name: qualify(new_name) };
    let (target_node, _) = &find_running_node(&config).await?;
    eprintln!("reading {} at LSN {lsn}", format_table_name(table));
    let copy_from_node = async |node: &NodeConfig| {
        let copy_from_session = async |source: SqlSession| {
            let copy_to_session = async |target: SqlSession| copy.copy_table(&source, &target).await;
            Ok(target_node.run_session(&table.database, copy_to_session).await)
        };
        let result = PeerClient { config: &config, node }.run_session(&table.database, copy_from_session).await?;
        let report_refusal = |refusal| anyhow!("nothing was restored: {}", format_refusal(&refusal));
        let row_count = result.map_err(report_refusal)??.map_err(report_refusal)?;
        println!("restored_lsn {lsn}");
        println!("{} has {row_count} rows, and no grants, policies, triggers or foreign keys.", copy.new_name);
        Ok(())
    };
    run_with_temporary_node(&config, lsn, copy_from_node).await
}
