//! Refuses the features that would act on one compute node only.

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, NodeTag};

use super::catalog::to_string;
use crate::builtin::replace_function;
use crate::error::{OrRaise, raise_unsupported};

const LARGE_OBJECT: u32 = 2613;
const LARGE_OBJECT_METADATA: u32 = 2995;
const PUBLICATION: u32 = 6104;
const REPLICATION_ORIGIN: u32 = 6000;
const SUBSCRIPTION: u32 = 6100;

pub fn install_hooks() {
    replace_function(pg_sys::F_PG_NOTIFY, c"pg_notify", refuse_notify_function).or_raise();
}

/// Refuses a write to the catalog `oid`.
pub fn check_catalog(oid: u32) {
    match oid {
        LARGE_OBJECT | LARGE_OBJECT_METADATA => raise_unsupported("a large object", "Use a bytea column."),
        PUBLICATION | REPLICATION_ORIGIN | SUBSCRIPTION => refuse_replication(),
        _ => {}
    }
}

pub unsafe fn check_statement(statement: *mut pg_sys::Node) {
    match (*statement).type_ {
        NodeTag::T_CreateExtensionStmt => {
            check_extension(&to_string((*statement.cast::<pg_sys::CreateExtensionStmt>()).extname))
        }
        NodeTag::T_ListenStmt | NodeTag::T_NotifyStmt => refuse_notifications(),
        NodeTag::T_CreatePublicationStmt | NodeTag::T_CreateSubscriptionStmt => refuse_replication(),
        NodeTag::T_CreateTableSpaceStmt => raise_unsupported("CREATE TABLESPACE", "Waterline places data by itself."),
        _ => {}
    }
}

fn check_extension(name: &str) {
    let hint = match name {
        // They would report a stored relation as corrupt or empty.
        "amcheck" | "pageinspect" | "pg_freespacemap" | "pg_prewarm" | "pg_surgery" | "pg_visibility"
        | "pgrowlocks" | "pgstattuple" => "It reads heap and btree pages, which stored tables do not have.",
        // It calls the C function `nextval`, which counts in this node's copy of the sequence.
        "autoinc" => "It would repeat the values of a sequence. Use an identity column.",
        "tcn" => refuse_notifications(),
        _ => return,
    };
    raise_unsupported(format_args!("the extension {name}"), hint)
}

fn refuse_replication() -> ! {
    raise_unsupported("logical replication", "Read the tables through the Iceberg catalog, or copy them with pg_dump.")
}

fn refuse_notifications() -> ! {
    raise_unsupported("LISTEN/NOTIFY", "A notification would not reach other compute nodes. Poll a table instead.")
}

#[pg_guard]
unsafe extern "C-unwind" fn refuse_notify_function(_call: pg_sys::FunctionCallInfo) -> Datum {
    refuse_notifications()
}
