//! Detects changes that are missing from the stream because another client modified the publication or the slot.
//!
//! Invariant: each connection starts at an LSN that an earlier one has confirmed, or at which the slot was created.
//! [`check_receiver_log`] enforces it. `pg_recvlogical` logs each confirmation before it sends it, and the source's start
//! LSN before the first change. Its log is synchronous and preallocated, to survive a power loss and a full disk.

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use waterline_migration::PermanentError;
use waterline_migration::source::{format_lsn, parse_lsn};

use super::state::Migration;

/// Exists once the slot does. A lost slot is never created again, because the stream would have a gap.
pub const SLOT_FILE: &str = "slot.json";
const RECEIVER_LOG_FILE: &str = "receiver.log";
const LOG_BYTES: u64 = 64 << 10;
/// The header's first line repeats the highest confirmation of all earlier connections, and its second line the highest
/// one that the current connection may have overwritten.
const HEADER_LINE_BYTES: usize = 64;
const HEADER_BYTES: u64 = 2 * HEADER_LINE_BYTES as u64;
const EARLIER_CONNECTIONS_LINE: usize = 0;
const CURRENT_CONNECTION_LINE: usize = 1;
const CONFIRMATION_PREFIX: &str = ", flush to ";

#[derive(Serialize, Deserialize)]
struct SlotState {
    publication_version: String,
}

/// Returns a hash of the catalog rows' versions, which also reveals an alteration that was reverted.
async fn fetch_publication_version(migration: &Migration) -> Result<String> {
    let query = format!(
        "SELECT md5(concat(oid, ' ', xmin, ARRAY(SELECT (oid, xmin) FROM pg_publication_rel WHERE prpubid = publication.oid ORDER BY oid)))
        FROM pg_publication AS publication WHERE pubname = '{}'",
        migration.plan.slot_name
    );
    migration.source.run_script(&query).await
}

fn write_header_line(file: &File, line_index: usize, confirmed_lsn: u64) -> Result<()> {
    let text = format!("header{CONFIRMATION_PREFIX}{}\n", format_lsn(confirmed_lsn));
    Ok(file.write_all_at(format!("{text:>HEADER_LINE_BYTES$}").as_bytes(), (line_index * HEADER_LINE_BYTES) as u64)?)
}

/// Creates the slot for the new publication, and saves the initial state of both.
pub async fn create_recorded_slot(migration: &Migration) -> Result<()> {
    let state = SlotState { publication_version: fetch_publication_version(migration).await? };
    let query =
        format!("SELECT lsn FROM pg_create_logical_replication_slot('{}', 'pgoutput')", migration.plan.slot_name);
    let start_lsn = parse_lsn(&migration.source.run_script(&query).await?)?;
    let file = File::create(migration.directory.path.join(RECEIVER_LOG_FILE))?;
    file.write_all_at(&vec![b'\n'; LOG_BYTES as usize], 0)?;
    write_header_line(&file, EARLIER_CONNECTIONS_LINE, start_lsn)?;
    file.sync_all()?;
    migration.directory.write_json(SLOT_FILE, &state)
}

/// Parses "Streaming transactions committing after X, reading WAL from Y." in any language. X is never below Y.
fn parse_start_lsn(line: &str) -> Option<u64> {
    let words =
        line.strip_prefix("DETAIL:")?.split(|character: char| character != '/' && !character.is_ascii_hexdigit());
    let lsns = Vec::from_iter(words.filter_map(|word| parse_lsn(word).ok()));
    (lsns.len() == 2).then(|| lsns[0].max(lsns[1]))
}

/// Returns the highest confirmed LSN.
fn check_receiver_log(migration: &Migration) -> Result<u64> {
    let bytes = std::fs::read(migration.directory.path.join(RECEIVER_LOG_FILE))?;
    let text = String::from_utf8_lossy(&bytes);
    let parse_confirmation = |line: &str| parse_lsn(line.split_once(CONFIRMATION_PREFIX)?.1.split(' ').next()?).ok();
    let lines = text.trim_end().lines();
    // A connection's own confirmations follow its start, so they would hide a gap before it.
    let earlier_lsn = lines
        .clone()
        .nth(EARLIER_CONNECTIONS_LINE)
        .and_then(parse_confirmation)
        .with_context(|| format!("{RECEIVER_LOG_FILE} has no header"))?;
    let start_lsn = lines.clone().filter_map(parse_start_lsn).max().unwrap_or_default();
    ensure!(
        start_lsn <= earlier_lsn,
        PermanentError(format!(
            "another client has advanced or replaced the slot {}, so the changes from LSN {} to {} are missing; \
             abort the migration and start again",
            migration.plan.slot_name,
            format_lsn(earlier_lsn),
            format_lsn(start_lsn)
        ))
    );
    Ok(lines.filter_map(parse_confirmation).fold(earlier_lsn, u64::max))
}

/// Fails if the spool may lack a change that precedes its last one.
pub async fn check_stream_continuity(migration: &Migration) -> Result<()> {
    let Some(state) = migration.directory.read_json::<SlotState>(SLOT_FILE)? else { return Ok(()) };
    check_receiver_log(migration)?;
    ensure!(
        fetch_publication_version(migration).await? == state.publication_version,
        PermanentError(format!(
            "the publication {} was altered or dropped, so changes may be missing; abort the migration and start again",
            migration.plan.slot_name
        ))
    );
    Ok(())
}

/// The standard error of one `pg_recvlogical`, which shares the file's offset.
pub struct ReceiverLog {
    pub file: File,
}

impl ReceiverLog {
    pub fn open_log(migration: &Migration) -> Result<Self> {
        let path = migration.directory.path.join(RECEIVER_LOG_FILE);
        let mut file = File::options().read(true).write(true).custom_flags(libc::O_DSYNC).open(path)?;
        write_header_line(&file, EARLIER_CONNECTIONS_LINE, check_receiver_log(migration)?)?;
        file.seek(SeekFrom::Start(HEADER_BYTES))?;
        Ok(Self { file })
    }

    /// Checks the log, and only then lets the receiver overwrite its oldest lines.
    pub fn check_and_rewind(&mut self, migration: &Migration) -> Result<()> {
        let confirmed_lsn = check_receiver_log(migration)?;
        if self.file.stream_position()? > LOG_BYTES / 2 {
            write_header_line(&self.file, CURRENT_CONNECTION_LINE, confirmed_lsn)?;
            self.file.seek(SeekFrom::Start(HEADER_BYTES))?;
        }
        Ok(())
    }

    /// Returns this receiver's output from its first error on.
    pub fn read_errors(&mut self) -> Result<String> {
        let mut bytes = vec![0; self.file.stream_position()? as usize];
        self.file.read_exact_at(&mut bytes, 0)?;
        let text = String::from_utf8_lossy(&bytes);
        Ok(text[text.find("pg_recvlogical: error").unwrap_or(text.len())..].trim().replace('\n', " "))
    }
}
