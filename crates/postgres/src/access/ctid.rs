//! Comparisons of `ctid` values in SQL.
//!
//! The number in an identifier is the order in which the transaction first read the row, and means nothing in another
//! transaction. So the built-in functions of type `tid` are wrapped: they order handles as a heap that only grows orders
//! its rows, by the time of writing, and refuse an identifier whose handle is gone. A trigger's OLD and NEW may not
//! have canonical identifiers, so each argument is replaced by its canonical one.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::ffi::CStr;
use std::ptr;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, ItemPointerData, Node, NodeTag};
use smallvec::SmallVec;
use waterline_transaction::Origin;
use waterline_types::{Lsn, TableId};

use crate::pg::builtin::{BuiltinFunction, replace_function};
use crate::pg::error::{OrRaise, raise_unsupported};
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::pg::nodes::contains_node;
use crate::transaction::handle;

/// `TIDEqualOperator`.
const TID_EQUALITY_OPERATOR: u32 = 387;

macro_rules! list_functions {
    ($($oid:ident $name:literal),*) => {
        [$((pg_sys::$oid, $name, call_function::<{ pg_sys::$oid }> as BuiltinFunction)),*]
    };
}

const FUNCTIONS: [(u32, &CStr, BuiltinFunction); 13] = list_functions!(
    F_TIDEQ c"tideq", F_TIDNE c"tidne", F_HASHTID c"hashtid", F_BTTIDCMP c"bttidcmp", F_TIDLT c"tidlt", F_TIDLE c"tidle",
    F_TIDGT c"tidgt", F_TIDGE c"tidge", F_TIDLARGER c"tidlarger", F_TIDSMALLER c"tidsmaller",
    F_HASHTIDEXTENDED c"hashtidextended", F_TIDOUT c"tidout", F_TIDSEND c"tidsend"
);

static ORIGINALS: BackendLocal<RefCell<Vec<BuiltinFunction>>> = BackendLocal::new(RefCell::new(Vec::new()));

pub fn install_hooks() {
    ORIGINALS.replace(FUNCTIONS.map(|(oid, name, wrapper)| replace_function(oid, name, wrapper).or_raise()).into());
}

/// Sorts by commit, then by command. Within those, only a generated key shows the order of insertion.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct WriteOrder {
    origin: (Lsn, u32),
    table: TableId,
    key: SmallVec<[u8; 24]>,
}

fn get_write_order(identifier: ItemPointerData) -> WriteOrder {
    handle::visit_handle(identifier, |table, row| {
        let origin = match row.origin {
            Origin::Committed(lsn) => (lsn, 0),
            Origin::Own { command, .. } => (Lsn::MAX, command.saturating_add(1)),
        };
        WriteOrder { origin, table, key: row.key.into() }
    })
}

pub fn raise_unknown_order() -> ! {
    raise_unsupported(
        "ordering by ctid in a table with a primary key",
        "The order of rows within one transaction is not stored. Order them by a column.",
    )
}

/// Owns nothing that needs dropping, so an error may jump over it.
unsafe extern "C-unwind" fn call_function<const OID: u32>(call: FunctionCallInfo) -> Datum {
    evaluate_function(OID, call)
}

#[pg_guard]
unsafe extern "C-unwind" fn evaluate_function(oid: u32, call: FunctionCallInfo) -> Datum {
    let is_binary = (*call).nargs == 2 && oid != pg_sys::F_HASHTIDEXTENDED;
    let arguments = (*call).args.as_mut_slice(1 + usize::from(is_binary));
    let values = [arguments[0].value, arguments[arguments.len() - 1].value];
    let mut identifiers = values.map(|value| *value.cast_mut_ptr::<ItemPointerData>());
    identifiers = identifiers.map(|identifier| handle::find_canonical_identifier(identifier).unwrap_or(identifier));
    let is_comparison = is_binary || oid == pg_sys::F_HASHTID;
    let has_handle = handle::are_identifiers_exposed() && identifiers.into_iter().any(handle::is_handle_identifier);
    let orders = (is_comparison && has_handle).then(|| identifiers.map(get_write_order));
    if let (pg_sys::F_HASHTID, Some([row, _])) = (oid, &orders) {
        // `ctid IN (SELECT ...)` locks rows in the order of their hashes, which must be the same in every session.
        return waterline_types::key::hash_table_key(row.table, &row.key).into();
    }
    let Some([left, right]) = orders.filter(|_| ![pg_sys::F_TIDEQ, pg_sys::F_TIDNE].contains(&oid)) else {
        let index = FUNCTIONS.iter().position(|function| function.0 == oid).expect("the function is wrapped");
        let original = ORIGINALS.borrow()[index];
        if !has_handle {
            return ffi::call_guarded!(original(call));
        }
        arguments
            .iter_mut()
            .zip(&identifiers)
            .for_each(|(argument, identifier)| argument.value = ptr::from_ref(identifier).into());
        let result = ffi::call_guarded!(original(call));
        // The executor sets a constant argument only once.
        (*call)
            .args
            .as_mut_slice(1 + usize::from(is_binary))
            .iter_mut()
            .zip(values)
            .for_each(|(argument, value)| argument.value = value);
        return result;
    };
    let order = left.cmp(&right);
    let is_decided_by_key = (left.origin, left.table) == (right.origin, right.table) && order != Ordering::Equal;
    // A sort may serve only to group or join. The planner refuses one whose order is visible.
    if is_decided_by_key && oid != pg_sys::F_BTTIDCMP && !waterline_types::key::is_generated_key(&left.key) {
        raise_unknown_order();
    }
    match oid {
        pg_sys::F_TIDLT => order.is_lt().into(),
        pg_sys::F_TIDLE => order.is_le().into(),
        pg_sys::F_TIDGT => order.is_gt().into(),
        pg_sys::F_TIDGE => order.is_ge().into(),
        pg_sys::F_TIDLARGER => values[usize::from(order.is_lt())],
        pg_sys::F_TIDSMALLER => values[usize::from(order.is_gt())],
        _ => (order as i32).into(),
    }
}

/// Returns whether `statement` reads the `ctid` column of any table.
#[inline]
pub unsafe fn reads_identifiers(statement: *mut pg_sys::PlannedStmt) -> bool {
    ffi::iter_pointers::<pg_sys::RTEPermissionInfo>((*statement).permInfos).any(|permissions| {
        ffi::iter_attribute_numbers((*permissions).selectedCols)
            .take_while(|&number| number < 0)
            .any(|number| number == pg_sys::SelfItemPointerAttributeNumber)
    })
}

/// Returns whether a query, window or aggregate in `node` has ORDER BY on a value of type `tid`.
pub unsafe fn has_order_by_tid(node: *mut Node) -> bool {
    let has_tid = |clauses| {
        ffi::iter_pointers::<pg_sys::SortGroupClause>(clauses)
            .any(|clause| (*clause).eqop.to_u32() == TID_EQUALITY_OPERATOR)
    };
    contains_node(node, |node| match (*node).type_ {
        NodeTag::T_Aggref => has_tid((*node.cast::<pg_sys::Aggref>()).aggorder),
        NodeTag::T_Query => {
            let query = &*node.cast::<pg_sys::Query>();
            has_tid(query.sortClause)
                || ffi::iter_pointers::<pg_sys::WindowClause>(query.windowClause)
                    .any(|window| has_tid((*window).orderClause))
        }
        _ => false,
    })
}
