//! Tells the planner what stored tables can do and what reading them costs.
//!
//! Costs are in the planner's usual unit, in which processing a row (0.01) takes about 0.1 µs.

use std::cell::Cell;
use std::ffi::{c_char, c_int};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Cost, IndexOptInfo, NodeTag, Oid, PlannerInfo, RelOptInfo};

use crate::access::index::inverted::is_inverted_method;
use crate::access::index::{IndexKind, IndexLayout};
use crate::access::table::row_count;
use crate::access::{relation, sequence};
use crate::ddl::{self, past_queries};
use crate::pg::error::raise_unsupported;
use crate::pg::ffi;
use crate::pg::local::BackendLocal;
use crate::transaction::{past, snapshot};

/// Assumed for a table that was never analyzed or was empty then. Too many rows only cost a small table a few
/// look-ups, whereas too few would make every statement scan a table that has grown.
const DEFAULT_ROW_COUNT: f64 = 100_000.0;
/// A scan of a whole table asks every page server and opens its column files.
const SCAN_START_PAGES: f64 = 200.0;
const ROWS_PER_PAGE: f64 = 100.0;
/// On top of the one random page that the planner charges by itself.
const POINT_READ_COST: Cost = 1.0;
pub(super) const RANGE_START_COST: Cost = 10.0;
/// A row that a secondary index refers to is read by key, in a batch.
pub(super) const INDEXED_ROW_COST: Cost = 0.5;

static NEXT_PLANNER_HOOK: BackendLocal<Cell<pg_sys::planner_hook_type>> = BackendLocal::new(Cell::new(None));
static NEXT_RELATION_HOOK: BackendLocal<Cell<pg_sys::get_relation_info_hook_type>> = BackendLocal::new(Cell::new(None));
static NEXT_PATH_HOOK: BackendLocal<Cell<pg_sys::set_rel_pathlist_hook_type>> = BackendLocal::new(Cell::new(None));

pub unsafe fn install_hooks() {
    row_count::map_cache();
    NEXT_PLANNER_HOOK.set((&raw mut pg_sys::planner_hook).replace(Some(plan_query)));
    NEXT_RELATION_HOOK.set((&raw mut pg_sys::get_relation_info_hook).replace(Some(adjust_relation_info)));
    NEXT_PATH_HOOK.set((&raw mut pg_sys::set_rel_pathlist_hook).replace(Some(adjust_paths)));
}

#[pg_guard]
unsafe extern "C-unwind" fn plan_query(
    query: *mut pg_sys::Query,
    text: *const c_char,
    options: c_int,
    parameters: pg_sys::ParamListInfo,
) -> *mut pg_sys::PlannedStmt {
    let _read_lsn = crate::pg::settings::ReadLsnScope::follow_setting();
    let query = sequence::replace_identity_values(query);
    let has_order_by_tid = crate::access::ctid::has_order_by_tid(query.cast());
    crate::session::pool::check_changed_settings();
    let _settings = past_queries::PlannerSettings::override_for_past();
    let statement = super::offload::plan_query(query, options, |query, options| match NEXT_PLANNER_HOOK.get() {
        Some(hook) => ffi::call_guarded!(hook(query, text, options, parameters)),
        None => pg_sys::standard_planner(query, text, options, parameters),
    });
    ffi::iter_pointers((*statement).permInfos)
        .for_each(|permissions| check_system_columns(statement, permissions, has_order_by_tid));
    past_queries::check_plan(&*statement);
    statement
}

unsafe fn check_system_columns(
    statement: *mut pg_sys::PlannedStmt,
    permissions: *mut pg_sys::RTEPermissionInfo,
    has_order_by_tid: bool,
) {
    for attribute in ffi::iter_attribute_numbers((*permissions).selectedCols).take_while(|&number| number < 0) {
        let table = relation::open_relation((*permissions).relid);
        if !relation::is_stored(table.as_ptr()) && (*table.rd_rel).relkind as u8 != pg_sys::RELKIND_PARTITIONED_TABLE {
            return;
        }
        match attribute {
            pg_sys::SelfItemPointerAttributeNumber => {
                if has_order_by_tid && pg_sys::RelationGetPrimaryKeyIndex(table.as_ptr(), false) != Oid::INVALID {
                    crate::access::ctid::raise_unknown_order();
                }
                // Each process numbers the rows by itself, so the plan must run without its workers.
                (*statement).parallelModeNeeded = false;
            }
            // The slot refuses the other reads of a statement that inserts, such as `old.xmax`.
            pg_sys::MaxTransactionIdAttributeNumber => {
                if (*permissions).requiredPerms & pg_sys::AclMode::from(pg_sys::ACL_INSERT) == 0 {
                    crate::access::slot::raise_unknown_xmax();
                }
            }
            pg_sys::TableOidAttributeNumber => {}
            _ => crate::access::slot::raise_unknown_version_column(),
        }
    }
}

#[pg_guard]
pub unsafe extern "C-unwind" fn estimate_table_size(
    table: pg_sys::Relation,
    _attribute_widths: *mut i32,
    page_count: *mut pg_sys::BlockNumber,
    row_count: *mut f64,
    all_visible_fraction: *mut f64,
) {
    *row_count = row_count::estimate_row_count(table).unwrap_or(DEFAULT_ROW_COUNT);
    *page_count = (SCAN_START_PAGES + *row_count / ROWS_PER_PAGE) as u32;
    *all_visible_fraction = 0.0;
}

#[pg_guard]
unsafe extern "C-unwind" fn adjust_relation_info(
    root: *mut PlannerInfo,
    table_oid: Oid,
    is_parent: bool,
    info: *mut RelOptInfo,
) {
    if let Some(hook) = NEXT_RELATION_HOOK.get() {
        ffi::call_guarded!(hook(root, table_oid, is_parent, info));
    }
    let table = relation::open_relation(table_oid);
    past_queries::restrict_relation(root, table.as_ptr(), info);
    distrust_unique_indexes(root, table.as_ptr(), info);
    if !relation::is_stored(table.as_ptr()) {
        return;
    }
    // Starting workers costs more than scanning a table that only `DEFAULT_ROW_COUNT` makes look large.
    if (*table.rd_rel).reltuples <= 0.0 && (*info).rel_parallel_workers < 0 {
        (*info).rel_parallel_workers = 0;
    }
    let all_indexes = std::mem::take(&mut (*info).indexlist);
    for index in ffi::iter_pointers::<IndexOptInfo>(all_indexes) {
        let index_relation = relation::open_relation((*index).indexoid);
        // ALTER TABLE validates constraints and fires event triggers before its outdated indexes are rebuilt.
        if !crate::access::index::has_outdated_entries(table.as_ptr(), index_relation.as_ptr())
            && !ddl::may_await_rebuild(index_relation.as_ptr())
            && snapshot::get_fixed_lsn().is_none_or(|lsn| past::exists_at(index_relation.as_ptr(), lsn))
        {
            restrict_index(&mut *index);
            (*info).indexlist = pg_sys::lappend((*info).indexlist, index.cast());
        } else {
            (*(*root).glob).transientPlan = true;
        }
    }
}

/// The planner takes a unique index as a proof without scanning it, but an older snapshot may have duplicates: a build waits
/// only for the snapshots of its own node. Under a fixed position, `adjust_relation_info` hides the later indexes of a stored
/// table. No other case has a position to compare with, or storage to compare.
unsafe fn distrust_unique_indexes(root: *mut PlannerInfo, table: pg_sys::Relation, info: *mut RelOptInfo) {
    let is_partitioned = (*(*table).rd_rel).relkind as u8 == pg_sys::RELKIND_PARTITIONED_TABLE;
    let may_have_duplicates = match snapshot::get_fixed_lsn() {
        Some(lsn) => is_partitioned && lsn < ddl::get_schema_lsn(),
        None => (is_partitioned || relation::is_stored(table)) && past::may_plan_for_past_statement(),
    };
    if may_have_duplicates {
        ffi::iter_pointers::<IndexOptInfo>((*info).indexlist).for_each(|index| (*index).unique = false);
        (*(*root).glob).transientPlan = true;
    }
}

unsafe fn restrict_index(index: &mut IndexOptInfo) {
    (index.amhasgetbitmap, index.amcanmarkpos, index.amcanparallel) = (false, false, false);
    index.amhasgettuple = !is_inverted_method(index.relam);
    index.canreturn.write_bytes(0, index.ncolumns as usize);
    // The field is declared without its arguments.
    let estimate: pg_sys::amcostestimate_function = Some(estimate_index_cost);
    (&raw mut index.amcostestimate).cast::<pg_sys::amcostestimate_function>().write(estimate);
}

/// Cuts the order that `path` claims at the first column whose keys have another order. The planner has already left
/// out the columns that equal a constant, so an index on an enum and a time still serves one state in time order.
unsafe fn truncate_order(path: &mut pg_sys::IndexPath, layout: &IndexLayout) {
    let index = &*path.indexinfo;
    let is_unordered = |key: *mut pg_sys::PathKey| {
        layout.columns.iter().enumerate().any(|(position, column)| {
            !column.codec.is_ordered()
                && *index.sortopfamily.add(position) == (*key).pk_opfamily
                && *index.indexcollations.add(position) == (*(*key).pk_eclass).ec_collation
        })
    };
    if let Some(length) = ffi::iter_pointers(path.path.pathkeys).position(is_unordered) {
        path.path.pathkeys = pg_sys::list_copy_head(path.path.pathkeys, length as i32);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn adjust_paths(
    root: *mut PlannerInfo,
    info: *mut RelOptInfo,
    range_index: pg_sys::Index,
    entry: *mut pg_sys::RangeTblEntry,
) {
    if let Some(hook) = NEXT_PATH_HOOK.get() {
        ffi::call_guarded!(hook(root, info, range_index, entry));
    }
    if (*entry).rtekind == pg_sys::RTEKind::RTE_SUBQUERY {
        return super::offload::add_subquery_path(&mut *info, entry);
    }
    if (*entry).rtekind != pg_sys::RTEKind::RTE_RELATION
        || !relation::is_stored(relation::open_relation((*entry).relid).as_ptr())
    {
        return;
    }
    if ffi::iter_pointers::<pg_sys::RestrictInfo>((*info).baserestrictinfo)
        .any(|condition| is_ctid_range((*condition).clause))
    {
        raise_unsupported("a range of ctid values", "Divide a table by ranges of its primary key.");
    }
    // A query that needs no column at all gets an index-only path even from an index that can return none.
    for path in ffi::iter_pointers::<pg_sys::Path>((*info).pathlist) {
        if (*path).pathtype == NodeTag::T_IndexOnlyScan {
            (*path).pathtype = NodeTag::T_IndexScan;
        }
    }
    add_bitmap_paths(root, info);
    // The planner lets a scan output all columns unless a system column is needed. Then its target list would not show
    // which columns to fetch.

    let needed_by = (*info).attr_needed.add((pg_sys::TableOidAttributeNumber - i32::from((*info).min_attr)) as usize);
    *needed_by = pg_sys::bms_add_member(*needed_by, 0);
}

/// Adds the bitmap paths that search an inverted index or combine indexes by OR. No other bitmap scan is supported, or
/// would beat an index scan.
unsafe fn add_bitmap_paths(root: *mut PlannerInfo, info: *mut RelOptInfo) {
    let mut conditions = ffi::iter_pointers((*info).baserestrictinfo).chain(ffi::iter_pointers((*info).joininfo));
    let has_scan = ffi::iter_pointers::<pg_sys::Path>((*info).pathlist)
        .any(|path| matches!((*path).pathtype, NodeTag::T_SeqScan | NodeTag::T_IndexScan));
    let has_inverted_index =
        ffi::iter_pointers::<IndexOptInfo>((*info).indexlist).any(|index| is_inverted_method((*index).relam));
    if !has_scan || !has_inverted_index && !conditions.any(|condition| pg_sys::restriction_is_or_clause(condition)) {
        return;
    }
    let set_scan_method = move |uses_bitmaps: bool| {
        for index in ffi::iter_pointers::<IndexOptInfo>((*info).indexlist) {
            ((*index).amhasgetbitmap, (*index).amhasgettuple) =
                (uses_bitmaps, !uses_bitmaps && !is_inverted_method((*index).relam));
        }
    };
    let other_paths = std::mem::take(&mut (*info).pathlist);
    let partial_paths = std::mem::take(&mut (*info).partial_pathlist);
    set_scan_method(true);
    pg_sys::create_index_paths(root, info);
    set_scan_method(false);
    (*info).partial_pathlist = partial_paths;
    let bitmap_paths = std::mem::replace(&mut (*info).pathlist, other_paths);
    for path in ffi::iter_pointers::<pg_sys::BitmapHeapPath>(bitmap_paths) {
        let bitmap = remove_intersections((*path).bitmapqual);
        if (*bitmap).type_ == NodeTag::T_BitmapOrPath
            || is_inverted_method((*(*bitmap.cast::<pg_sys::IndexPath>()).indexinfo).relam)
        {
            let (mut index_cost, mut selectivity) = (0.0, 0.0);
            pg_sys::cost_bitmap_tree_node(bitmap, &raw mut index_cost, &raw mut selectivity);
            let row_cost = pg_sys::cpu_tuple_cost + (*info).baserestrictcost.per_tuple;
            (*path).bitmapqual = bitmap;
            prepend_predicates(root, bitmap);
            // Unlike a heap's, the scan returns its first rows before it has read the other branches.
            (*path).path.startup_cost = RANGE_START_COST.min(index_cost) + pg_sys::random_page_cost;
            (*path).path.total_cost = index_cost + pg_sys::random_page_cost + row_cost * selectivity * (*info).tuples;
            pg_sys::add_path(info, path.cast());
        }
    }
}

/// Makes the recheck test each partial index's predicate before its conditions, which may fail for a row outside that index.
/// A branch returns such rows if it scans the table, and so do the other branches.
unsafe fn prepend_predicates(root: *mut PlannerInfo, path: *mut pg_sys::Path) {
    if (*path).type_ == NodeTag::T_BitmapOrPath {
        let branches = ffi::iter_pointers((*path.cast::<pg_sys::BitmapOrPath>()).bitmapquals);
        return branches.for_each(|branch| prepend_predicates(root, branch));
    }
    let path = &mut *path.cast::<pg_sys::IndexPath>();
    // Several bitmap paths can share `path`.
    let first_clause = ffi::iter_pointers::<pg_sys::IndexClause>(path.indexclauses).next();
    if first_clause.is_none_or(|clause| (*clause).indexquals.is_null()) {
        return;
    }
    for (predicate, position) in ffi::iter_pointers::<pg_sys::Expr>((*path.indexinfo).indpred).zip(0..) {
        let none = std::ptr::null_mut();
        let clause = ffi::allocate_zeroed::<pg_sys::IndexClause>();
        (*clause).type_ = NodeTag::T_IndexClause;
        (*clause).rinfo = pg_sys::make_restrictinfo(root, predicate, true, false, false, false, 0, none, none, none);
        path.indexclauses = pg_sys::list_insert_nth(pg_sys::list_copy(path.indexclauses), position, clause.cast());
    }
}

/// Replaces each BitmapAnd by one of its inputs, if possible a BitmapOr. The conditions of the others become filters.
unsafe fn remove_intersections(path: *mut pg_sys::Path) -> *mut pg_sys::Path {
    match (*path).type_ {
        NodeTag::T_BitmapAndPath => {
            let inputs = ffi::iter_pointers::<pg_sys::Path>((*path.cast::<pg_sys::BitmapAndPath>()).bitmapquals);
            let input = inputs.min_by_key(|&input| (*input).type_ != NodeTag::T_BitmapOrPath);
            remove_intersections(input.expect("a BitmapAnd has inputs"))
        }
        NodeTag::T_BitmapOrPath => {
            let union = &mut *path.cast::<pg_sys::BitmapOrPath>();
            let branches = ffi::iter_pointers(union.bitmapquals).map(|branch| remove_intersections(branch));
            union.bitmapquals =
                branches.fold(std::ptr::null_mut(), |list, branch| pg_sys::lappend(list, branch.cast()));
            path
        }
        _ => path,
    }
}

/// Returns whether `expression` compares the order of a `tid` with a value from the client, who expects it to name pages.
unsafe fn is_ctid_range(expression: *mut pg_sys::Expr) -> bool {
    let is_client_value = |argument: *mut pg_sys::Node| match (*argument).type_ {
        NodeTag::T_Param => (*argument.cast::<pg_sys::Param>()).paramkind == pg_sys::ParamKind::PARAM_EXTERN,
        tag => tag == NodeTag::T_Const,
    };
    (*expression).type_ == NodeTag::T_OpExpr && {
        let comparison = &*expression.cast::<pg_sys::OpExpr>();
        [pg_sys::F_TIDLT, pg_sys::F_TIDLE, pg_sys::F_TIDGT, pg_sys::F_TIDGE].contains(&comparison.opfuncid.to_u32())
            && ffi::iter_pointers(comparison.args).any(is_client_value)
    }
}

/// The conditions that bound an index scan, as `index::bounds` will choose them.
struct BoundingConditions {
    conditions: *mut pg_sys::List,
    range_count: f64,
    equality_count: usize,
}

unsafe fn find_bounding_conditions(
    root: *mut PlannerInfo,
    path: &pg_sys::IndexPath,
    layout: &IndexLayout,
) -> BoundingConditions {
    let mut bounding = BoundingConditions { conditions: std::ptr::null_mut(), range_count: 1.0, equality_count: 0 };
    for clause in ffi::iter_pointers::<pg_sys::IndexClause>(path.indexclauses) {
        let column_index = (*clause).indexcol as usize;
        if column_index > bounding.equality_count {
            break;
        }
        let family = *(*path.indexinfo).opfamily.add(column_index);
        let is_equality_operator =
            |operator| pg_sys::get_op_opfamily_strategy(operator, family) == pg_sys::BTEqualStrategyNumber as i32;
        for condition in ffi::iter_pointers::<pg_sys::RestrictInfo>((*clause).indexquals) {
            let expression = (*condition).clause;
            let is_equality = match (*expression).type_ {
                NodeTag::T_OpExpr => is_equality_operator((*expression.cast::<pg_sys::OpExpr>()).opno),
                NodeTag::T_NullTest => {
                    (*expression.cast::<pg_sys::NullTest>()).nulltesttype == pg_sys::NullTestType::IS_NULL
                }
                NodeTag::T_ScalarArrayOpExpr => {
                    let comparison = &*expression.cast::<pg_sys::ScalarArrayOpExpr>();
                    if !is_equality_operator(comparison.opno) {
                        continue;
                    }
                    bounding.range_count *= pg_sys::estimate_array_length(
                        root,
                        ffi::iter_pointers(comparison.args).last().expect("an array is the last argument"),
                    );
                    true
                }
                _ => false,
            };
            if is_equality {
                bounding.equality_count = column_index + 1;
            }
            if is_equality || layout.columns[column_index].codec.is_ordered() {
                bounding.conditions = pg_sys::lappend(bounding.conditions, condition.cast());
            }
        }
    }
    bounding
}

#[pg_guard]
#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn estimate_index_cost(
    root: *mut PlannerInfo,
    path: *mut pg_sys::IndexPath,
    _loop_count: f64,
    startup_cost: *mut Cost,
    total_cost: *mut Cost,
    selectivity: *mut pg_sys::Selectivity,
    correlation: *mut f64,
    page_count: *mut f64,
) {
    let index = (*path).indexinfo;
    let table_info = &*(*index).rel;
    let table = relation::open_relation((**(*root).simple_rte_array.add(table_info.relid as usize)).relid);
    let table_layout = relation::get_layout(table.as_ptr());
    let layout = table_layout.get_index((*index).indexoid);
    // With full correlation the planner charges the selected share of a sequential scan.
    (*correlation, *page_count) = (1.0, 0.0);
    if let Some(tokens) = &layout.tokens {
        *startup_cost = RANGE_START_COST;
        (*total_cost, *selectivity) = super::inverted_costs::estimate_search(root, &*path, tokens);
        return;
    }
    truncate_order(&mut *path, layout);
    let bounding = find_bounding_conditions(root, &*path, layout);
    *selectivity = estimate_selectivity(root, index, bounding.conditions);
    let are_points =
        matches!(layout.kind, IndexKind::RowKey | IndexKind::Unique) && bounding.equality_count == layout.columns.len();
    if are_points {
        *selectivity = (*selectivity).min(bounding.range_count / table_info.tuples.max(1.0));
    }
    let start_cost = if are_points { POINT_READ_COST } else { RANGE_START_COST };
    let row_cost = if layout.kind == IndexKind::RowKey { 0.0 } else { INDEXED_ROW_COST };
    *startup_cost = start_cost + row_cost;
    *total_cost = start_cost * bounding.range_count + row_cost * (*selectivity * table_info.tuples).max(1.0);
}

/// Returns the share of the table's rows that satisfy `conditions` and the predicate of `index`.
pub(super) unsafe fn estimate_selectivity(
    root: *mut PlannerInfo,
    index: *mut IndexOptInfo,
    conditions: *mut pg_sys::List,
) -> pg_sys::Selectivity {
    let (conditions, range_index) = (pg_sys::add_predicate_to_index_quals(index, conditions), (*(*index).rel).relid);
    pg_sys::clauselist_selectivity(
        root,
        conditions,
        range_index as i32,
        pg_sys::JoinType::JOIN_INNER,
        std::ptr::null_mut(),
    )
}
