//! `pg_export_snapshot` and SET TRANSACTION SNAPSHOT, which a parallel pg_dump relies on.
//!
//! An identifier is PostgreSQL's own, which repeats on other nodes, followed by the log position. A client can edit it, so
//! the position is also a last line in PostgreSQL's file of the snapshot. PostgreSQL does not read that line, and deletes
//! the file with the exporting transaction.

use std::cell::OnceCell;
use std::ffi::CString;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum};
use waterline_types::{Error, Lsn};

use crate::ddl::locks::catalog_readers;
use crate::pg::builtin::{BuiltinFunction, replace_function};
use crate::pg::error::{OrRaise, Report};
use crate::pg::ffi::{call_guarded, get_varlena_bytes, iter_pointers};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::to_string;
use crate::transaction::snapshot;

pub const SNAPSHOT_DIRECTORY: &str = "pg_snapshots";
const POSITION_SEPARATOR: &str = "@";
const POSITION_LABEL: &str = "\nwaterline_lsn:";

static ORIGINAL: BackendLocal<OnceCell<BuiltinFunction>> = BackendLocal::new(OnceCell::new());

pub fn install_hooks() {
    ORIGINAL.get_or_init(|| {
        replace_function(pg_sys::F_PG_EXPORT_SNAPSHOT, c"pg_export_snapshot", export_snapshot).or_raise()
    });
}

#[pg_guard]
unsafe extern "C-unwind" fn export_snapshot(call: pg_sys::FunctionCallInfo) -> Datum {
    let original = *ORIGINAL.get().expect("the function is saved when it is replaced");
    catalog_readers::register_reader();
    snapshot::align_statement_snapshot(pg_sys::GetActiveSnapshot());
    let local_identifier = String::from_utf8_lossy(get_varlena_bytes(call_guarded!(original(call))));
    let lsn = snapshot::resolve(pg_sys::GetActiveSnapshot()).lsn;
    let file = File::options().append(true).open(get_snapshot_path(&local_identifier));
    file.and_then(|mut file| file.write_all(format!("{POSITION_LABEL}{lsn}").as_bytes()))
        .map_err(Error::from)
        .or_raise();
    let identifier = format!("{local_identifier}{POSITION_SEPARATOR}{lsn}");
    pg_sys::cstring_to_text_with_len(identifier.as_ptr().cast(), identifier.len() as i32).into()
}

fn get_snapshot_path(identifier: &str) -> PathBuf {
    Path::new(SNAPSHOT_DIRECTORY).join(identifier)
}

/// `text` is the content of a snapshot's file.
pub fn has_position(text: &str, position: impl std::fmt::Display) -> bool {
    text.ends_with(&format!("{POSITION_LABEL}{position}"))
}

pub unsafe fn is_import(statement: &pg_sys::VariableSetStmt) -> bool {
    statement.kind == pg_sys::VariableSetKind::VAR_SET_MULTI && to_string(statement.name) == "TRANSACTION SNAPSHOT"
}

/// Has `run_statement` import the local snapshot that `plan` names, and returns its position.
pub unsafe fn run_import(plan: *mut pg_sys::PlannedStmt, run_statement: impl FnOnce(*mut pg_sys::PlannedStmt)) -> Lsn {
    catalog_readers::register_reader();
    let copy = pg_sys::copyObjectImpl(plan.cast()).cast::<pg_sys::PlannedStmt>();
    let mut arguments = iter_pointers::<pg_sys::A_Const>((*(*copy).utilityStmt.cast::<pg_sys::VariableSetStmt>()).args);
    let argument = &mut (*arguments.next().expect("an import names its snapshot")).val.sval;
    let identifier = to_string(argument.sval);
    let identifier = match crate::hooks::replication::find_slot_snapshot(&identifier) {
        Some((lsn, None)) => return lsn,
        Some((lsn, Some(local_identifier))) => format!("{local_identifier}{POSITION_SEPARATOR}{lsn}"),
        None => identifier,
    };
    let (local_identifier, position) = identifier.split_once(POSITION_SEPARATOR).unwrap_or((&identifier, ""));
    argument.sval = pg_sys::pstrdup(CString::new(local_identifier).expect("it is part of a C string").as_ptr());
    // This also refuses a local identifier that is not a plain file name.
    run_statement(copy);
    let is_exported =
        fs::read_to_string(get_snapshot_path(local_identifier)).is_ok_and(|text| has_position(&text, position));
    match position.parse() {
        Ok(lsn) if is_exported => Lsn(lsn),
        _ => Report::new("42704", format!("snapshot \"{identifier}\" does not exist")).raise(),
    }
}
