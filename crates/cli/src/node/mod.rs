//! `waterline node`: one role in one process, with logging and the admin listener.

mod admin;
mod directory_lock;
mod history_watch;
mod log_probe;
mod logging;
mod memory;
mod object_store_probe;
mod shutdown;

use std::sync::Arc;

use anyhow::Result;
use clap::Args;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use waterline_protocol::{NodeContext, Role};

pub use self::logging::LogOptions;
use crate::deploy::certificates::NodeCertificate;
use crate::private_directory::create_private_directory;
use crate::target::Target;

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

pub fn run_node(arguments: &NodeArguments) -> Result<()> {
    let mut config = arguments.target.load_config()?;
    let node = config.require_node(&arguments.name)?.clone();
    if let Some(tls) = &mut config.tls {
        tls.required_hosts = NodeCertificate::load(&tls.certificate)?.list_named_hosts(&node);
    }
    let config = Arc::new(config);
    arguments.log_options.initialize_logging(&node.name);
    if arguments.exit_with_parent {
        rustix::process::set_parent_process_death_signal(Some(Signal::INT))?;
    }
    // A panic in a query fails only that query. In the other roles it would leave a node that looks alive.
    if node.role != Role::Query {
        exit_on_panic();
    }
    memory::configure_allocation(&node);
    let file_limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: file_limit.maximum, ..file_limit })?;
    create_private_directory(&node.data_directory)?;
    // The system's directory may be in memory, where a file that a scan spills would exceed the budget.
    let _ = tempfile::env::override_temp_dir(&node.data_directory);
    // Tiering's merges must not fail, since only they reduce the files that make scans spill.
    if !matches!(node.role, Role::Compactor | Role::Transcoder | Role::Metadata) {
        waterline_columnar::set_spill_limit(node.disk_budget.as_u64());
    }
    // The log's writer takes the same lock, also in a restore.
    let _directory_lock = match node.role {
        Role::Log => None,
        _ => directory_lock::lock_directory(&node.data_directory)?,
    };

    let context =
        NodeContext { config_path: Some(arguments.target.get_config_path()?), ..NodeContext::new(config, node) };
    start_admin_thread(&context)?;
    tracing::info!(version = env!("CARGO_PKG_VERSION"), "starting");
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

/// The admin listener and the signal handlers have their own thread, so they respond while the role is overloaded.
fn start_admin_thread(context: &NodeContext) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        shutdown::install_handlers(context.clone())?;
        if !matches!(context.node.role, Role::Log | Role::ObjectStore) {
            let store = waterline_columnar::open_object_store(&context.config.object_store)?;
            tokio::spawn(object_store_probe::probe_object_store(context.clone(), store));
            log_probe::spawn_log_probe(context.clone())?;
        }
        if context.node.role != Role::ObjectStore {
            history_watch::spawn_history_watch(context)?;
        }
        admin::spawn_listener(context).await
    })?;
    std::thread::Builder::new().name("admin".into()).spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(())
}

fn exit_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        if !waterline_columnar::is_catching_decoder_panic() {
            std::process::exit(101);
        }
    }));
}
