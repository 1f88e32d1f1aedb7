//! Refuses a trigger in PL/pgSQL that refers to a system column which stored rows lack.
//!
//! PL/pgSQL reads those fields from the header of a heap tuple, where no hook sees the read.

use std::ffi::CStr;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, PLpgSQL_execstate, PLpgSQL_function, PLpgSQL_recfield};

use crate::access::{relation, slot};

/// Runs at the start and the end of each function in PL/pgSQL. Its compiler has made a datum of each field that the source
/// names. Another record than OLD and NEW may have an ordinary column of such a name, so its field is refused only once a read
/// has resolved it to a system column.
#[pg_guard]
pub unsafe extern "C-unwind" fn check_trigger_fields(state: *mut PLpgSQL_execstate, function: *mut PLpgSQL_function) {
    let Some(trigger) = (*state).trigdata.as_ref() else { return };
    if trigger.tg_event & pg_sys::TRIGGER_EVENT_ROW == 0 || !relation::is_stored(trigger.tg_relation) {
        return;
    }
    let datums = std::slice::from_raw_parts((*function).datums, (*function).ndatums as usize);
    let fields = datums.iter().filter(|&&datum| (*datum).dtype == pg_sys::PLpgSQL_datum_type::PLPGSQL_DTYPE_RECFIELD);
    for field in fields.map(|datum| &*datum.cast::<PLpgSQL_recfield>()) {
        if [(*function).old_varno, (*function).new_varno].contains(&field.recparentno) || field.finfo.fnumber < 0 {
            match CStr::from_ptr(field.fieldname).to_bytes() {
                b"xmin" | b"cmin" | b"cmax" => slot::raise_unknown_version_column(),
                b"xmax" => slot::raise_unknown_xmax(),
                _ => {}
            }
        }
    }
}
