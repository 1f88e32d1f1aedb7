//! The SQL functions in the `waterline` schema, and replacements of built-in ones.

pub mod exported_snapshot;
mod pending_list;
mod private_wal;
mod sizes;
mod transaction_ids;

use pgrx::pg_sys::{Datum, FunctionCallInfo};

use crate::access::{index, table};
use crate::ddl;
use crate::pg::error::OrRaise;
use crate::session::cluster;
use crate::transaction::snapshot;

/// Exports `$name` as a version-1 function, with the record `$info_name` that PostgreSQL looks for.
macro_rules! export_function {
    ($name:ident, $info_name:ident, $body:expr) => {
        #[unsafe(no_mangle)]
        pub extern "C" fn $info_name() -> &'static pgrx::pg_sys::Pg_finfo_record {
            &pgrx::pg_sys::Pg_finfo_record { api_version: 1 }
        }

        #[unsafe(no_mangle)]
        pub unsafe extern "C-unwind" fn $name(call: FunctionCallInfo) -> Datum {
            pgrx::pgrx_extern_c_guard(|| $body(call))
        }
    };
}

export_function!(waterline_table_handler, pg_finfo_waterline_table_handler, |_| table::get_routine().into());
export_function!(waterline_current_lsn, pg_finfo_waterline_current_lsn, |_| snapshot::fetch_newest_lsn().0.into());
export_function!(waterline_serve_peer, pg_finfo_waterline_serve_peer, ddl::serve_peer);
export_function!(waterline_verify_index, pg_finfo_waterline_verify_index, verify_index);
export_function!(
    waterline_describe_published_table,
    pg_finfo_waterline_describe_published_table,
    super::replication::describe_table
);
export_function!(waterline_list_cluster_activity, pg_finfo_waterline_list_cluster_activity, |call| {
    cluster::list_view_rows(call, "pg_stat_activity")
});
export_function!(waterline_list_cluster_locks, pg_finfo_waterline_list_cluster_locks, |call| {
    cluster::list_view_rows(call, "pg_locks")
});
export_function!(waterline_describe_waits, pg_finfo_waterline_describe_waits, cluster::waits::describe_waits);
export_function!(waterline_get_cluster_id, pg_finfo_waterline_get_cluster_id, |_| {
    pgrx::rust_str_to_text_p(&ddl::peers::nodes::get_cluster_id().or_raise().to_string()).into_pg().into()
});

unsafe fn verify_index(call: FunctionCallInfo) -> Datum {
    let arguments = (*call).args.as_slice(2);
    let result = index::verify_index((arguments[0].value.value() as u32).into(), arguments[1].value.value() != 0);
    (*call).isnull = result.is_none();
    (result == Some(true)).into()
}

pub fn install_hooks() {
    exported_snapshot::install_hooks();
    pending_list::install_hooks();
    private_wal::install_hooks();
    sizes::install_hooks();
    transaction_ids::install_hooks();
}
