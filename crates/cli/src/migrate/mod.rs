//! `waterline migrate`: copies a PostgreSQL database and follows its changes. [`waterline_migration`] is the data path.

mod comparison;
mod continuity;
mod copy;
mod cutover;
mod database_rules;
mod locale;
mod preparation;
mod report;
mod schema;
mod settings;
mod snapshot;
mod start;
mod state;
mod status;
mod trial_rows;
mod unpublished_columns;
mod verify;
mod worker;
mod write_lock;

use anyhow::Result;
use clap::Subcommand;

use self::state::{Migration, MigrationTarget};

#[derive(Subcommand)]
pub enum MigrateCommand {
    /// Check and copy the source, then follow it in the background; or resume after an interruption
    Start(start::StartArguments),
    /// Show the progress and the lag
    Status {
        #[command(flatten)]
        target: MigrationTarget,
        #[arg(long)]
        json: bool,
    },
    /// Compare each table's checksum in the source and the target at one position, and recompute expression indexes
    Verify(MigrationTarget),
    /// Once the application has stopped writing: catch up, set the sequences and drop the source's slot
    Cutover(MigrationTarget),
    /// Stop, and drop the source's slot and publication
    Abort(MigrationTarget),
    #[command(hide = true)]
    Worker(MigrationTarget),
}

pub async fn run_command(command: MigrateCommand) -> Result<()> {
    let open_migration = Migration::open_existing;
    let open_current_migration = |target: &MigrationTarget| {
        open_migration(target).and_then(|migration| migration.plan.require_current_format().map(|()| migration))
    };
    match command {
        MigrateCommand::Start(arguments) => start::start_migration(arguments).await,
        MigrateCommand::Status { target, json } => status::print_status(&open_migration(&target)?, json).await,
        MigrateCommand::Verify(target) => verify::compare_checksums(&open_current_migration(&target)?).await,
        MigrateCommand::Cutover(target) => cutover::run_cutover(&open_current_migration(&target)?).await,
        MigrateCommand::Abort(target) => cutover::abort_migration(&open_migration(&target)?).await,
        MigrateCommand::Worker(target) => worker::run_worker(&open_current_migration(&target)?).await,
    }
}
