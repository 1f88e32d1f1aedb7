//! `pg_export_snapshot` and SET TRANSACTION SNAPSHOT, which a parallel pg_dump relies on. The identifier of an exported
//! snapshot is PostgreSQL's own, followed by the log position.

use std::cell::OnceCell;
use std::ffi::CString;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum};
use waterline_types::Lsn;

use crate::builtin::{BuiltinFunction, replace_function};
use crate::ddl::catalog::to_string;
use crate::error::OrRaise;
use crate::ffi::{call_guarded, get_varlena_bytes, iter_pointers};
use crate::local::BackendLocal;
use crate::snapshot;

const POSITION_SEPARATOR: &str = "@";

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
    let local_identifier = String::from_utf8_lossy(get_varlena_bytes(call_guarded!(original(call))));
    let lsn = snapshot::resolve(pg_sys::GetActiveSnapshot()).lsn;
    let identifier = format!("{local_identifier}{POSITION_SEPARATOR}{lsn}");
    pg_sys::cstring_to_text_with_len(identifier.as_ptr().cast(), identifier.len() as i32).into()
}

/// If `plan` imports a snapshot, returns its position and a copy of the plan that names only the local snapshot.
pub unsafe fn split_import(plan: *mut pg_sys::PlannedStmt) -> Option<(*mut pg_sys::PlannedStmt, Lsn)> {
    let statement = &*(*plan).utilityStmt.cast::<pg_sys::VariableSetStmt>();
    if statement.kind != pg_sys::VariableSetKind::VAR_SET_MULTI || to_string(statement.name) != "TRANSACTION SNAPSHOT" {
        return None;
    }
    let copy = pg_sys::copyObjectImpl(plan.cast()).cast::<pg_sys::PlannedStmt>();
    let argument =
        iter_pointers::<pg_sys::A_Const>((*(*copy).utilityStmt.cast::<pg_sys::VariableSetStmt>()).args).next()?;
    let identifier = to_string((*argument).val.sval.sval);
    let (local_identifier, position) = identifier.split_once(POSITION_SEPARATOR)?;
    (*argument).val.sval.sval = pg_sys::pstrdup(CString::new(local_identifier).ok()?.as_ptr());
    Some((copy, Lsn(position.parse().ok()?)))
}
