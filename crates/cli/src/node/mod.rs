//! `waterline node`: one role in one process, with logging and the admin listener.

mod admin;

use std::io::IsTerminal;
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;
use waterline_protocol::{NodeContext, Role};

use crate::target::Target;

/// Transparent huge pages add about 170 MB of untouched memory to a busy process, which a small budget cannot spare.
const MIN_HUGE_PAGE_BUDGET_BYTES: u64 = 2 << 30;

#[derive(Args)]
pub struct NodeArguments {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    log_options: LogOptions,
    /// Stop when the parent process exits
    #[arg(long, hide = true)]
    exit_with_parent: bool,
    /// The node's name in the configuration
    name: String,
}

#[derive(Args)]
pub struct LogOptions {
    /// WATERLINE_LOG selects the levels, as in `warn,waterline_log=debug`
    #[arg(long, value_enum, default_value = "text", env = "WATERLINE_LOG_FORMAT")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

pub fn run_node(arguments: &NodeArguments) -> Result<()> {
    let config = Arc::new(arguments.target.load_config()?);
    let node = config.require_node(&arguments.name)?.clone();
    arguments.log_options.initialize_logging();
    if arguments.exit_with_parent {
        rustix::process::set_parent_process_death_signal(Some(Signal::TERM))?;
    }
    // A panic in a query fails only that query. In the other roles it would leave a node that looks alive.
    if node.role != Role::Query {
        exit_on_panic();
    }
    if node.memory_budget.as_u64() < MIN_HUGE_PAGE_BUDGET_BYTES
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::warn!(%error, "cannot disable transparent huge pages; the node may exceed its memory budget");
    }
    let file_limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: file_limit.maximum, ..file_limit })?;
    std::fs::create_dir_all(&node.data_directory)
        .with_context(|| format!("cannot create {}", node.data_directory.display()))?;

    let context =
        NodeContext { config_path: Some(arguments.target.get_config_path()?), ..NodeContext::new(config, node) };
    admin::start_listener(&context)?;
    tracing::info!(node = %context.node.name, version = env!("CARGO_PKG_VERSION"), "starting");
    match context.node.role {
        Role::ObjectStore => waterline_s3_server::run(context),
        Role::Log => waterline_log::run(context),
        Role::Metadata => waterline_metadata::run(context),
        Role::Transcoder => waterline_transcoder::run(context),
        Role::Compactor => waterline_transcoder::run_compactor(context),
        Role::Pageserver => waterline_pageserver::run(context),
        Role::Query => waterline_query::run(context),
        Role::Compute => waterline_compute::run(context),
    }
}

impl LogOptions {
    pub fn initialize_logging(&self) {
        let filter = EnvFilter::try_from_env("WATERLINE_LOG").unwrap_or_else(|_| EnvFilter::new("warn,waterline=info"));
        let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().flatten_event(true).init(),
        }
    }

    pub fn to_argument(&self) -> String {
        format!("--log-format={:?}", self.log_format).to_lowercase()
    }
}

fn exit_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::exit(101);
    }));
}
