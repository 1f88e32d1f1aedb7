//! Finds the PostgreSQL binaries and the extension library.

use std::path::{Path, PathBuf};

use anyhow::Context;

const PREFIX_VARIABLE: &str = "WATERLINE_POSTGRES_PREFIX";

#[derive(Clone, Debug)]
pub struct Installation {
    /// The directory that holds PostgreSQL's `bin`, `lib` and `share`.
    pub postgres_prefix: PathBuf,
    pub extension_library: PathBuf,
}

impl Installation {
    /// Searches relative to the running executable: first the layout of an install, then that of a checkout.
    /// `WATERLINE_POSTGRES_PREFIX` names another PostgreSQL 18.
    pub fn find() -> anyhow::Result<Self> {
        let executable = std::env::current_exe()?.canonicalize()?;
        let directory = executable.parent().context("the executable has no parent directory")?;
        let prefixes = match std::env::var_os(PREFIX_VARIABLE) {
            Some(prefix) => vec![prefix.into()],
            None => vec![directory.join("../lib/waterline/postgres"), directory.join("../../.tools/postgres")],
        };
        let postgres_prefix = find_first(&prefixes, |prefix| prefix.join("bin/postgres").is_file())
            .with_context(|| format!("no bin/postgres under {prefixes:?}; set {PREFIX_VARIABLE} to PostgreSQL 18"))?;
        let libraries = [directory.join("../lib/waterline/libwaterline.so"), directory.join("libwaterline.so")];
        let extension_library = find_first(&libraries, Path::is_file)
            .with_context(|| format!("the extension is missing: none of {libraries:?} exists"))?;
        Ok(Self { postgres_prefix, extension_library })
    }

    pub fn get_program(&self, name: &str) -> PathBuf {
        self.postgres_prefix.join("bin").join(name)
    }
}

fn find_first(candidates: &[PathBuf], is_match: impl Fn(&Path) -> bool) -> Option<PathBuf> {
    candidates.iter().find(|candidate| is_match(candidate))?.canonicalize().ok()
}
