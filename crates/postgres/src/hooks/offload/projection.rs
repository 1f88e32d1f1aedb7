//! Splits the outermost select list into the columns that a query server returns and the expressions that PostgreSQL computes
//! from them. So `to_char(sum(amount), ...)` or a user's function above an aggregate keeps a query eligible.
//!
//! **Invariant.** The split changes no row count. Only `DISTINCT` compares whole select lists, so its list is not split.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, List, Node, NodeTag, Query, TargetEntry};

use super::query::Deparser;
use super::{Result, parameters};
use crate::pg::ffi;

/// A query, divided between a query server and PostgreSQL.
pub struct SplitQuery {
    /// SQL with placeholders for `parameters`.
    pub template: String,
    pub parameters: *mut List,
    /// A `TargetEntry` for each column of `template`.
    pub remote_columns: *mut List,
    /// The expression of each result column. It reads `remote_columns` from the scan tuple.
    pub outputs: *mut List,
    /// The `RTEPermissionInfo` of each relation in `template`.
    pub permissions: *mut List,
    /// The indexes of the `parameters` that name a time zone.
    pub zone_indexes: *mut List,
    pub has_enums: bool,
    pub uses_session_zone: bool,
    pub uses_output_styles: bool,
}

impl SplitQuery {
    pub unsafe fn from_query(query: *mut Query) -> Result<Self> {
        if pg_sys::contain_volatile_functions(query.cast()) {
            return Err("the query calls a volatile function".to_owned());
        }
        let mut deparser = Deparser::default();
        let split_query = Self::deparse_query(query, &mut deparser)?;
        if !(deparser.has_barriers && deparser.has_fallible_conditions) {
            return Ok(split_query);
        }
        // Enforced barriers also keep the other conditions from skipping files.
        deparser = Deparser::default();
        deparser.enforces_barriers = true;
        Self::deparse_query(query, &mut deparser)
    }

    unsafe fn deparse_query(query: *mut Query, deparser: &mut Deparser) -> Result<Self> {
        let (mut outputs, mut remote_columns) = (std::ptr::null_mut(), std::ptr::null_mut());
        let template = deparser.deparse_query(query, &mut |deparser| {
            let mut splitter = Splitter { deparser, texts: Vec::new(), columns: std::ptr::null_mut(), refusal: None };
            for target in ffi::iter_pointers::<TargetEntry>((*query).targetList).filter(|&target| !(*target).resjunk) {
                let output = if (*query).distinctClause.is_null() || (*query).hasDistinctOn {
                    split_expression((*target).expr.cast(), (&raw mut splitter).cast())
                } else {
                    splitter.send_expression((*target).expr.cast())
                };
                outputs = pg_sys::lappend(outputs, output.cast());
            }
            if splitter.texts.is_empty() {
                splitter.add_column(pg_sys::makeBoolConst(true, false), "true".to_owned());
            }
            remote_columns = splitter.columns;
            splitter.refusal.map_or(Ok(splitter.texts), Err)
        })?;
        let (template, parameters) = parameters::remove_unused(&template, &deparser.parameters);
        let zone_indexes = ffi::iter_pointers::<c_void>(parameters)
            .zip(0..)
            .filter(|&(parameter, _)| pg_sys::list_member(deparser.zone_arguments, parameter))
            .fold(std::ptr::null_mut(), |list, (_, index)| pg_sys::lappend_int(list, index));
        let Deparser { permissions, has_enums, uses_session_zone, uses_output_styles, .. } = *deparser;
        Ok(Self {
            template,
            parameters,
            remote_columns,
            outputs,
            permissions,
            zone_indexes,
            has_enums,
            uses_session_zone,
            uses_output_styles,
        })
    }

    /// Returns a list that `copyObject` can copy with the plan.
    pub unsafe fn to_list(&self) -> *mut List {
        let bytes = pg_sys::cstring_to_text_with_len(self.template.as_ptr().cast(), self.template.len() as i32);
        let template = pg_sys::makeConst(pg_sys::BYTEAOID, -1, pg_sys::Oid::INVALID, -1, bytes.into(), false, false);
        let flags = [self.has_enums, self.uses_session_zone, self.uses_output_styles]
            .map(|flag| pg_sys::makeBoolConst(flag, false).cast());
        let fields =
            [template.cast(), self.parameters, self.remote_columns, self.outputs, self.permissions, self.zone_indexes];
        fields.into_iter().chain(flags).fold(std::ptr::null_mut(), |list, field| pg_sys::lappend(list, field.cast()))
    }

    pub unsafe fn from_list(list: *mut List) -> Self {
        let fields = ffi::iter_pointers::<List>(list).collect::<Vec<_>>().try_into();
        let [template, parameters, remote_columns, outputs, permissions, zone_indexes, flags @ ..]: [_; 9] =
            fields.expect("the list is from `to_list`");
        let get_value = |field: *mut List| (*field.cast::<pg_sys::Const>()).constvalue;
        let template = String::from_utf8_lossy(ffi::get_varlena_bytes(get_value(template))).into_owned();
        let [has_enums, uses_session_zone, uses_output_styles] = flags.map(|flag| get_value(flag).value() != 0);
        Self {
            template,
            parameters,
            remote_columns,
            outputs,
            permissions,
            zone_indexes,
            has_enums,
            uses_session_zone,
            uses_output_styles,
        }
    }
}

struct Splitter<'a> {
    deparser: &'a mut Deparser,
    texts: Vec<String>,
    columns: *mut List,
    refusal: Option<String>,
}

impl Splitter<'_> {
    /// Returns a reference to a remote column with the value of `node`, or records why there is none.
    unsafe fn send_expression(&mut self, node: *mut Node) -> *mut Node {
        match self.deparser.deparse_expression(node) {
            Ok(sql) => self.add_column(node, sql),
            Err(reason) => {
                self.refusal.get_or_insert(reason);
                node
            }
        }
    }

    /// Returns a reference to the remote column `sql`.
    unsafe fn add_column(&mut self, node: *mut Node, sql: String) -> *mut Node {
        let (type_oid, modifier) = (pg_sys::exprType(node), pg_sys::exprTypmod(node));
        // A domain's value and its cast to the base type have the same SQL.
        let index = ffi::iter_pointers::<TargetEntry>(self.columns)
            .zip(&self.texts)
            .position(|(entry, text)| *text == sql && pg_sys::exprType((*entry).expr.cast()) == type_oid)
            .unwrap_or(self.texts.len());
        let number = index as i16 + 1;
        let column = pg_sys::makeVar(pg_sys::INDEX_VAR, number, type_oid, modifier, pg_sys::exprCollation(node), 0);
        if index == self.texts.len() {
            self.texts.push(sql);
            let entry = pg_sys::makeTargetEntry(column.cast(), number, std::ptr::null_mut(), false);
            self.columns = pg_sys::lappend(self.columns, entry.cast());
        }
        if self.texts.len() > pg_sys::MaxTupleAttributeNumber as usize {
            self.refusal = Some(format!("the result needs more than {} columns", pg_sys::MaxTupleAttributeNumber));
        }
        column.cast()
    }
}

/// Returns `node` with its columns, aggregates, window functions and subqueries replaced by remote columns. A query server may
/// refuse an expression that is on the allowlist, such as a pattern, so it gets none that it does not need.
#[pg_guard]
unsafe extern "C-unwind" fn split_expression(node: *mut Node, context: *mut c_void) -> *mut Node {
    use NodeTag::*;
    let splitter = &mut *context.cast::<Splitter>();
    if splitter.refusal.is_some() || node.is_null() {
        node
    } else if matches!((*node).type_, T_Var | T_Aggref | T_GroupingFunc | T_WindowFunc | T_SubLink) {
        splitter.send_expression(node)
    } else {
        pg_sys::expression_tree_mutator_impl(node, Some(split_expression), context)
    }
}
