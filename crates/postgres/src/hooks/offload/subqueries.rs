//! Offloads the subqueries in FROM of a statement that is not eligible as a whole.
//!
//! Such a statement is planned again, with a custom scan above the local plan of each eligible subquery.
//!
//! **Invariant.** A custom scan has the rows of its local plan, in no order that the planner relies on. So `add_subquery_path`
//! accepts only a subquery that refers to nothing outside itself, and into which the planner has moved no outer condition.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;

use pgrx::pg_guard;
use pgrx::pg_sys::{
    self, CustomPath, CustomScan, List, Node, NodeTag, Plan, PlannedStmt, Query, RTEKind, RangeTblEntry,
};

use super::estimate::ReadEstimate;
use super::projection::SplitQuery;
use super::{get_min_cost, scan};
use crate::access::executor::OFFLOAD_SCAN_NAME;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;

/// Whether the innermost call of the planner is such a second one.
static IS_SPLITTING: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
static PATH_METHODS: BackendLocal<pg_sys::CustomPathMethods> = BackendLocal::new(pg_sys::CustomPathMethods {
    CustomName: OFFLOAD_SCAN_NAME.as_ptr(),
    PlanCustomPath: Some(create_plan),
    ReparameterizeCustomPathByChild: None,
});

/// Sets `IS_SPLITTING` until it is dropped.
pub struct PlanningScope(bool);

impl PlanningScope {
    #[inline]
    pub fn enter(is_splitting: bool) -> Self {
        Self(IS_SPLITTING.replace(is_splitting))
    }
}

impl Drop for PlanningScope {
    #[inline]
    fn drop(&mut self) {
        IS_SPLITTING.set(self.0);
    }
}

/// Returns `None` if no subquery gains from a query server. `plan_locally` modifies `query`.
pub unsafe fn plan_subqueries(
    query: *mut Query,
    options: c_int,
    plan_locally: impl FnOnce(*mut Query, c_int) -> *mut PlannedStmt,
) -> Option<*mut PlannedStmt> {
    let mut entries = ffi::iter_pointers::<RangeTblEntry>((*query).rtable);
    if !entries.any(|entry| matches!((*entry).rtekind, RTEKind::RTE_SUBQUERY | RTEKind::RTE_CTE)) {
        return None;
    }
    let _scope = PlanningScope::enter(true);
    // A custom scan leaves parallel mode while it runs, which no worker may outlast.
    let statement = plan_locally(query, options & !(pg_sys::CURSOR_OPT_PARALLEL_OK as c_int));
    let mut has_remote_scan = false;
    for node in ReadEstimate::from_statement(&*statement).custom_scans {
        if std::ptr::eq((*node).methods, &*scan::PLAN_METHODS) {
            let [split_query, query] = ffi::iter_pointers::<Node>((*node).custom_private).collect::<Vec<_>>()[..]
            else {
                unreachable!("the list is from `add_subquery_path`")
            };
            let child = (*node).scan.plan.lefttree;
            let estimate = ReadEstimate::from_plan(&*statement, child);
            let is_remote = super::is_large(&estimate) && super::check_gain(&estimate, query.cast(), &*child).is_ok();
            (*node).custom_private =
                scan::build_private_list(split_query.cast(), is_remote.then_some(estimate.local_row_count));
            has_remote_scan |= is_remote;
        }
    }
    has_remote_scan.then_some(statement)
}

/// `context` is the number of queries that enclose `node` within the subquery, counting that itself.
#[pg_guard]
unsafe extern "C-unwind" fn has_outer_reference(node: *mut Node, context: *mut c_void) -> bool {
    let is_outer = |level_count: pg_sys::Index| level_count as usize >= context.addr();
    let has_own_reference = match node.as_ref().map(|node| node.type_) {
        None => return false,
        Some(NodeTag::T_Query) => {
            let flags = pg_sys::QTW_EXAMINE_RTES_BEFORE as c_int;
            return pg_sys::query_tree_walker(
                node.cast(),
                Some(has_outer_reference),
                context.wrapping_byte_add(1),
                flags,
            );
        }
        Some(NodeTag::T_RangeTblEntry) => {
            let entry = &*node.cast::<RangeTblEntry>();
            return entry.rtekind == RTEKind::RTE_CTE && is_outer(entry.ctelevelsup);
        }
        Some(NodeTag::T_Var) => is_outer((*node.cast::<pg_sys::Var>()).varlevelsup),
        Some(NodeTag::T_Aggref) => is_outer((*node.cast::<pg_sys::Aggref>()).agglevelsup),
        Some(NodeTag::T_GroupingFunc) => is_outer((*node.cast::<pg_sys::GroupingFunc>()).agglevelsup),
        Some(tag) => tag == NodeTag::T_PlaceHolderVar,
    };
    has_own_reference || pg_sys::expression_tree_walker(node, Some(has_outer_reference), context)
}

/// Returns `SELECT columns FROM entry`, unless one of `columns` is not a plain column of it.
unsafe fn build_projection(entry: *mut RangeTblEntry, columns: *mut List) -> Option<*mut Query> {
    let mut targets = null_mut();
    for (column, number) in ffi::iter_pointers::<pg_sys::Var>(columns).zip(1..) {
        ((*column).xpr.type_ == NodeTag::T_Var && (*column).varattno > 0).then_some(())?;
        let pg_sys::Var { varattno, vartype, vartypmod, varcollid, .. } = *column;
        let column = pg_sys::makeVar(1, varattno, vartype, vartypmod, varcollid, 0);
        targets = pg_sys::lappend(targets, pg_sys::makeTargetEntry(column.cast(), number, null_mut(), false).cast());
    }
    let reference = ffi::allocate_zeroed::<pg_sys::RangeTblRef>();
    reference.write(pg_sys::RangeTblRef { type_: NodeTag::T_RangeTblRef, rtindex: 1 });
    let query = ffi::allocate_zeroed::<Query>();
    query.write(Query {
        type_: NodeTag::T_Query,
        commandType: pg_sys::CmdType::CMD_SELECT,
        rtable: pg_sys::lappend(null_mut(), entry.cast()),
        jointree: pg_sys::makeFromExpr(pg_sys::lappend(null_mut(), reference.cast()), null_mut()),
        targetList: targets,
        ..Default::default()
    });
    Some(query)
}

/// Replaces the paths of the subquery `entry` by a custom one, if it is eligible. The planner has modified only a copy of it.
pub unsafe fn add_subquery_path(info: &mut pg_sys::RelOptInfo, entry: *mut RangeTblEntry) {
    // The planner does not update this field when it moves a condition into the subquery.
    let has_conditions = info.baserestrict_min_security != pg_sys::Index::MAX;
    if IS_SPLITTING.get()
        && !has_conditions
        && !(*entry).lateral
        && info.lateral_relids.is_null()
        && let Some(child) = ffi::iter_pointers::<pg_sys::Path>(info.pathlist).next()
        && (*child).pathtype == NodeTag::T_SubqueryScan
        && (*child).total_cost >= get_min_cost()
        && !has_outer_reference((*entry).subquery.cast(), null_mut())
        && let Some(query) = build_projection(entry, (*info.reltarget).exprs)
        && let Ok(split_query) = SplitQuery::from_query(query)
    {
        let path = ffi::allocate_zeroed::<CustomPath>();
        path.write(CustomPath {
            path: pg_sys::Path {
                type_: NodeTag::T_CustomPath,
                pathtype: NodeTag::T_CustomScan,
                pathkeys: null_mut(),
                ..*child
            },
            custom_paths: pg_sys::lappend(null_mut(), child.cast()),
            custom_private: pg_sys::lappend(pg_sys::lappend(null_mut(), split_query.to_list().cast()), query.cast()),
            methods: &*PATH_METHODS,
            ..Default::default()
        });
        info.pathlist = pg_sys::lappend(null_mut(), path.cast());
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn create_plan(
    _root: *mut pg_sys::PlannerInfo,
    _info: *mut pg_sys::RelOptInfo,
    path: *mut CustomPath,
    targetlist: *mut List,
    _conditions: *mut List,
    children: *mut List,
) -> *mut Plan {
    let lefttree = ffi::iter_pointers(children).next().expect("the path has a child");
    let plan = Plan { type_: NodeTag::T_CustomScan, targetlist, lefttree, ..Default::default() };
    let node = ffi::allocate_zeroed::<CustomScan>();
    node.write(CustomScan {
        scan: pg_sys::Scan { plan, scanrelid: 0 },
        custom_private: (*path).custom_private,
        custom_scan_tlist: pg_sys::copyObjectImpl(targetlist.cast()).cast(),
        methods: &*scan::PLAN_METHODS,
        ..Default::default()
    });
    node.cast()
}
