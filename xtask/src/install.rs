//! A release installation that needs no checkout.

use std::path::Path;

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::{Profile, build, tools};

const POSTGRES_CLIENTS: [&str; 4] = ["psql", "pgbench", "pg_dump", "pg_restore"];

pub fn install_release(shell: &Shell, prefix: &Path) -> Result<()> {
    let build_directory = build(shell, Profile::Release)?;
    let library_directory = prefix.join("lib/waterline");
    tools::POSTGRES.install_at(shell, &library_directory.join("postgres"))?;
    // `install` unlinks the destination first, so running processes keep their old files.
    cmd!(shell, "install -D -s -t {prefix}/bin {build_directory}/waterline").run()?;
    cmd!(shell, "install -D -s -t {library_directory} {build_directory}/libwaterline.so").run()?;
    for client in POSTGRES_CLIENTS {
        cmd!(shell, "ln -sf ../lib/waterline/postgres/bin/{client} {prefix}/bin/").run()?;
    }
    let share_directory = shell.create_dir(prefix.join("share/waterline"))?;
    cmd!(shell, "cp -r workload {share_directory}").run()?;
    println!("Installed Waterline. Add {} to PATH.", prefix.join("bin").display());
    Ok(())
}
