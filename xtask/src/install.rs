//! Release installations and archives, which need no checkout.

use std::path::Path;

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::{Profile, build_targets, tools};

const POSTGRES_DIRECTORY: &str = "lib/waterline/postgres";
const POSTGRES_CLIENTS: [&str; 5] = ["psql", "pgbench", "pg_dump", "pg_dumpall", "pg_restore"];

pub fn install_release(shell: &Shell, prefix: &Path) -> Result<()> {
    install_files(shell, prefix, prefix)?;
    println!("Installed Waterline. Add {} to PATH.", prefix.join("bin").display());
    Ok(())
}

pub fn write_archive(shell: &Shell, final_prefix: &Path) -> Result<()> {
    let name = format!("waterline-{}-linux-{}", env!("CARGO_PKG_VERSION"), std::env::consts::ARCH);
    let staging_directory = shell.create_temp_dir()?;
    let staging_path = staging_directory.path();
    install_files(shell, &staging_path.join(&name), final_prefix)?;
    let archive_path = shell.create_dir("target")?.join(format!("{name}.tar.gz"));
    let options = ["--create", "--gzip", "--owner=0", "--group=0", "--exclude=conda-meta"];
    cmd!(shell, "tar {options...} --file {archive_path} --directory {staging_path} {name}").run()?;
    println!("{}", archive_path.display());
    Ok(())
}

/// PostgreSQL's binaries refer to their files by absolute paths, so they work only once moved to `final_prefix`.
fn install_files(shell: &Shell, prefix: &Path, final_prefix: &Path) -> Result<()> {
    let build_directory = build_targets(shell, Profile::Release, &["--lib", "--bin", "waterline"])?;
    tools::install_postgres_at(shell, &prefix.join(POSTGRES_DIRECTORY), &final_prefix.join(POSTGRES_DIRECTORY))?;
    // `install` unlinks the destination first, so running processes keep their old files.
    cmd!(shell, "install -D -s -t {prefix}/bin {build_directory}/waterline").run()?;
    cmd!(shell, "install -D -s -t {prefix}/lib/waterline {build_directory}/libwaterline.so").run()?;
    for client in POSTGRES_CLIENTS {
        cmd!(shell, "ln -sf ../{POSTGRES_DIRECTORY}/bin/{client} {prefix}/bin/").run()?;
    }
    let share_directory = shell.create_dir(prefix.join("share/waterline"))?;
    Ok(cmd!(shell, "cp -r LICENSE README.md deploy docs workload {share_directory}").run()?)
}
