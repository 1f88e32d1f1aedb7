//! Compiles the accessors of PostgreSQL structures that the generated bindings leave opaque.

use std::process::Command;

const SOURCE_FILES: &[&str] = &[
    "src/session/pool/port.c",
    "src/access/sequence/copy_state.c",
    "src/hooks/replication/port.c",
    "src/session/port.c",
    "src/transaction/block_locks/proxy.c",
];

fn main() {
    let pg_config = std::env::var("PGRX_PG_CONFIG_PATH").expect("PGRX_PG_CONFIG_PATH is set");
    let output =
        Command::new(pg_config).args(["--includedir-server", "--includedir"]).output().expect("pg_config runs");
    let include_directories = String::from_utf8(output.stdout).expect("pg_config prints UTF-8");
    cc::Build::new()
        .files(SOURCE_FILES)
        .include("include")
        .includes(include_directories.lines())
        .warnings(false)
        .compile("accessors");
    SOURCE_FILES.iter().for_each(|path| println!("cargo::rerun-if-changed={path}"));
}
