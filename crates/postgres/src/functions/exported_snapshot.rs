//! `pg_export_snapshot` and SET TRANSACTION SNAPSHOT, which a parallel pg_dump relies on.
//!
//! The log position is a last line in PostgreSQL's own file of the exported snapshot, which PostgreSQL does not read and
//! deletes with the exporting transaction. In the identifier, a client could replace it by any position of the past.

use std::cell::OnceCell;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum};
use waterline_types::{Error, Lsn};

use crate::builtin::{BuiltinFunction, replace_function};
use crate::ddl::catalog::to_string;
use crate::error::{OrRaise, Report};
use crate::ffi::{call_guarded, get_varlena_bytes, iter_pointers};
use crate::local::BackendLocal;
use crate::snapshot;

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
    snapshot::align_statement_snapshot(pg_sys::GetActiveSnapshot());
    let identifier = call_guarded!(original(call));
    let lsn = snapshot::resolve(pg_sys::GetActiveSnapshot()).lsn;
    let file =
        File::options().append(true).open(get_snapshot_path(&String::from_utf8_lossy(get_varlena_bytes(identifier))));
    file.and_then(|mut file| file.write_all(format!("{POSITION_LABEL}{lsn}").as_bytes()))
        .map_err(Error::from)
        .or_raise();
    identifier
}

fn get_snapshot_path(identifier: &str) -> PathBuf {
    Path::new("pg_snapshots").join(identifier)
}

pub unsafe fn is_import(statement: &pg_sys::VariableSetStmt) -> bool {
    statement.kind == pg_sys::VariableSetKind::VAR_SET_MULTI && to_string(statement.name) == "TRANSACTION SNAPSHOT"
}

/// PostgreSQL must have run the import `statement`, and so have accepted its identifier.
pub unsafe fn read_position(statement: &pg_sys::VariableSetStmt) -> Lsn {
    let argument = iter_pointers::<pg_sys::A_Const>(statement.args).next().expect("an import names its snapshot");
    let identifier = to_string((*argument).val.sval.sval);
    let text = fs::read_to_string(get_snapshot_path(&identifier)).ok();
    let position = text.and_then(|text| text.rsplit_once(POSITION_LABEL)?.1.parse().ok());
    Lsn(position.unwrap_or_else(|| Report::new("42704", format!("snapshot \"{identifier}\" does not exist")).raise()))
}
