//! Converts a rewritten query to SQL for a query server: its clauses, relations and column references.
//!
//! Tables are named by their ids. Range table entry `N` of the query numbered `Q` has the alias `tQ_N`, and the columns of a
//! subquery are `c1`, `c2` and so on. No name therefore depends on the search path or on a user's alias.

use std::collections::{HashMap, HashSet};

use pgrx::pg_sys::{self, List, Node, NodeTag, Query, RTEKind, RangeTblEntry, TargetEntry};
use waterline_protocol::offload::TABLE_ID_SCHEMA;

use super::Result;
use super::allowlist::{copy_text, refuse};
use crate::access::relation;
use crate::pg::ffi;

/// A query server moves no condition below a limit. This is the largest count that it does not drop.
const BARRIER_LIMIT: &str = " LIMIT 281474976710655";

pub const ROW_LOCK_REASON: &str = "the statement locks or changes rows";

/// By column number, why a column of a subquery was replaced by NULL. Only a reference to it makes the statement ineligible.
type OmittedColumns = HashMap<i16, String>;

struct Level {
    query: *mut Query,
    number: usize,
    omitted_by_range_index: HashMap<i32, OmittedColumns>,
    /// By name, the index of each WITH query.
    common_tables: HashMap<String, (usize, OmittedColumns)>,
    /// The name of a WITH query and the number of a column, for each that the statement refers to.
    read_columns: HashSet<(String, i16)>,
}

#[derive(Default)]
pub struct Deparser {
    /// The enclosing queries, outermost first.
    levels: Vec<Level>,
    query_count: usize,
    /// The expressions that PostgreSQL evaluates once for each execution.
    pub parameters: Vec<*mut Node>,
    /// The operand of the innermost `CASE operand WHEN`.
    pub case_operand: Option<String>,
    /// The SQL of each `SubLink`. A query server recognizes the calls of one window by the text of its keys, aliases included.
    pub sublink_texts: HashMap<*mut Node, String>,
    pub has_enums: bool,
    pub expression_depth: usize,
    /// The `RTEPermissionInfo` of each relation.
    pub permissions: *mut List,
    /// The parameters that name a time zone.
    pub zone_arguments: *mut List,
    pub uses_session_zone: bool,
    /// Whether a value's text depends on `DateStyle`, `IntervalStyle`, `extra_float_digits` or `bytea_output`.
    pub uses_output_styles: bool,
    /// Whether a relation has row security or is a view with `security_barrier`.
    pub has_barriers: bool,
    /// Whether the current expression is evaluated only for rows that have passed all conditions of its query.
    pub is_above_filters: bool,
    /// Whether another expression may raise an error. A query server could move it below a barrier's conditions.
    pub has_fallible_conditions: bool,
    /// Keeps the query server from moving conditions below barriers.
    pub enforces_barriers: bool,
}

pub unsafe fn get_range_entry<'a>(range_table: *mut List, index: i32) -> &'a RangeTblEntry {
    &*(*(*range_table).elements.add(index as usize - 1)).ptr_value.cast()
}

/// Returns `items` after `keyword`, or nothing if there are none.
pub fn format_clause(keyword: &str, items: &[String]) -> String {
    if items.is_empty() { String::new() } else { format!(" {keyword} {}", items.join(", ")) }
}

impl Deparser {
    pub unsafe fn get_current_query<'a>(&self) -> &'a Query {
        &*self.levels.last().expect("an expression belongs to a query").query
    }

    /// `deparse_targets` returns the select list. It runs once the relations of `query` are known.
    pub unsafe fn deparse_query(
        &mut self,
        query: *mut Query,
        deparse_targets: &mut dyn FnMut(&mut Self) -> Result<Vec<String>>,
    ) -> Result<String> {
        pg_sys::check_stack_depth();
        self.query_count += 1;
        self.levels.push(Level {
            query,
            number: self.query_count,
            omitted_by_range_index: HashMap::new(),
            common_tables: HashMap::new(),
            read_columns: HashSet::new(),
        });
        let was_above_filters = std::mem::take(&mut self.is_above_filters);
        self.permissions = pg_sys::list_concat(self.permissions, (*query).rteperminfos);
        let sql = self.deparse_clauses(&*query, deparse_targets);
        self.is_above_filters = was_above_filters;
        self.levels.pop();
        sql
    }

    /// Without `omitted_columns`, every column must be on the allowlist.
    pub unsafe fn deparse_subquery(
        &mut self,
        query: *mut Query,
        omitted_columns: Option<&mut OmittedColumns>,
    ) -> Result<String> {
        // A query without GROUP BY would lose its aggregation together with its last aggregate.
        let mut omitted_columns = omitted_columns.filter(|_| !(*query).hasAggs || !(*query).groupClause.is_null());
        self.deparse_query(query, &mut |deparser| {
            let targets = ffi::iter_pointers::<TargetEntry>((*query).targetList).filter(|&target| !(*target).resjunk);
            let deparse_target =
                |target: *mut TargetEntry| match (deparser.deparse_expression((*target).expr), &mut omitted_columns) {
                    (Err(reason), Some(omitted_columns)) => {
                        omitted_columns.insert((*target).resno, reason);
                        Ok("NULL".to_owned())
                    }
                    (result, _) => result,
                };
            targets.map(deparse_target).collect()
        })
    }

    unsafe fn deparse_clauses(
        &mut self,
        query: &Query,
        deparse_targets: &mut dyn FnMut(&mut Self) -> Result<Vec<String>>,
    ) -> Result<String> {
        if query.commandType != pg_sys::CmdType::CMD_SELECT || !query.rowMarks.is_null() {
            return Err(ROW_LOCK_REASON.to_owned());
        } else if query.hasTargetSRFs {
            return refuse("a set-returning function");
        } else if query.limitOption == pg_sys::LimitOption::LIMIT_OPTION_WITH_TIES || query.groupDistinct {
            return refuse("WITH TIES or GROUP BY DISTINCT");
        }
        let mut sql = self.deparse_common_tables(query)?;
        let relations = if query.setOperations.is_null() {
            ffi::iter_pointers((*query.jointree).fromlist)
                .map(|item| self.deparse_from_item(item))
                .collect::<Result<_>>()?
        } else {
            let (operation, first_index) = self.deparse_set_operation(query.setOperations)?;
            vec![format!("{operation} {}", self.format_alias(first_index))]
        };
        let condition = self.deparse_optional("WHERE", (*query.jointree).quals)?;
        let group_condition = self.deparse_optional("HAVING", query.havingQual)?;
        // A subquery's columns can become part of an outer query's conditions.
        self.is_above_filters = self.levels.len() == 1;
        let distinct_keys = self.deparse_keys(query.distinctClause)?;
        sql += &match (query.hasDistinctOn, distinct_keys.is_empty()) {
            (true, _) => format!(" SELECT DISTINCT ON ({}) ", distinct_keys.join(", ")),
            (false, false) => " SELECT DISTINCT ".to_owned(),
            (false, true) => " SELECT ".to_owned(),
        };
        let targets = deparse_targets(self)?.into_iter().zip(1..).map(|(sql, number)| format!("{sql} AS c{number}"));
        sql += &targets.reduce(|list, target| list + ", " + &target).unwrap_or_else(|| "true".to_owned());
        sql += &format_clause("FROM", &relations);
        sql += &condition;
        let group_keys = self.deparse_group_clause(query)?;
        sql += &format_clause("GROUP BY", &group_keys);
        // The only aggregate may be in an unused window or in an omitted column of a subquery, which are not deparsed.
        let may_omit_expressions = query.hasSubLinks || !query.windowClause.is_null();
        let may_lose_aggregation = query.hasAggs && group_keys.is_empty() && may_omit_expressions;
        sql += if may_lose_aggregation && group_condition.is_empty() { " HAVING true" } else { &group_condition };
        sql += &self.deparse_order(query.sortClause, query.targetList)?;
        sql += &self.deparse_optional("LIMIT", query.limitCount)?;
        sql += &self.deparse_optional("OFFSET", query.limitOffset)?;
        self.check_unread_columns(query)?;
        Ok(sql.trim_start().to_owned())
    }

    /// MATERIALIZED asks for every column to be evaluated, with its errors, and a query server skips the unread ones.
    unsafe fn check_unread_columns(&self, query: &Query) -> Result<()> {
        use NodeTag::{T_Aggref, T_Const, T_Var, T_WindowFunc};
        let read_columns = &self.levels.last().expect("the query has a level").read_columns;
        for table in ffi::iter_pointers::<pg_sys::CommonTableExpr>(query.cteList) {
            let is_skipped = |target: *mut TargetEntry| {
                !(*target).resjunk
                    && !matches!((*(*target).expr).type_, T_Var | T_Const | T_Aggref | T_WindowFunc)
                    && !read_columns.contains(&(copy_text((*table).ctename), (*target).resno))
            };
            if (*table).ctematerialized == pg_sys::CTEMaterialize::CTEMaterializeAlways
                && ffi::iter_pointers((*(*table).ctequery.cast::<Query>()).targetList).any(is_skipped)
            {
                return refuse("an unread computed column of a MATERIALIZED query");
            }
        }
        Ok(())
    }

    unsafe fn deparse_common_tables(&mut self, query: &Query) -> Result<String> {
        let mut definitions = Vec::new();
        for (index, table) in ffi::iter_pointers::<pg_sys::CommonTableExpr>(query.cteList).enumerate() {
            if (*table).cterecursive {
                return refuse("WITH RECURSIVE");
            }
            let mut omitted_columns = OmittedColumns::new();
            let sql = self.deparse_subquery((*table).ctequery.cast(), Some(&mut omitted_columns))?;
            check_omitted_columns(&*table, &omitted_columns)?;
            let level = self.levels.last_mut().expect("the query has a level");
            level.common_tables.insert(copy_text((*table).ctename), (index, omitted_columns));
            definitions.push(format!("w{}_{index} AS ({sql})", level.number));
        }
        Ok(format_clause("WITH", &definitions))
    }

    /// Also returns the range table index of the first operand, which the query's select list refers to.
    unsafe fn deparse_set_operation(&mut self, node: *mut Node) -> Result<(String, i32)> {
        pg_sys::check_stack_depth();
        if (*node).type_ == NodeTag::T_RangeTblRef {
            let index = (*node.cast::<pg_sys::RangeTblRef>()).rtindex;
            let operand = get_range_entry(self.get_current_query().rtable, index).subquery;
            return Ok((format!("({})", self.deparse_subquery(operand, None)?), index));
        }
        let operation = &*node.cast::<pg_sys::SetOperationStmt>();
        // The query server adds the implicit casts of the operands.
        self.uses_session_zone |= pg_sys::list_member_oid(operation.colTypes, pg_sys::TIMESTAMPTZOID);
        let keyword = match operation.op {
            pg_sys::SetOperation::SETOP_UNION => "UNION",
            pg_sys::SetOperation::SETOP_INTERSECT => "INTERSECT",
            _ => "EXCEPT",
        };
        let (left, first_index) = self.deparse_set_operation(operation.larg)?;
        let (right, _) = self.deparse_set_operation(operation.rarg)?;
        Ok((format!("({left} {keyword}{} {right})", if operation.all { " ALL" } else { "" }), first_index))
    }

    fn format_alias(&self, range_index: i32) -> String {
        format!("t{}_{range_index}", self.levels.last().expect("a relation belongs to a query").number)
    }

    unsafe fn deparse_from_item(&mut self, node: *mut Node) -> Result<String> {
        pg_sys::check_stack_depth();
        if (*node).type_ == NodeTag::T_RangeTblRef {
            return self.deparse_relation((*node.cast::<pg_sys::RangeTblRef>()).rtindex);
        }
        let join = &*node.cast::<pg_sys::JoinExpr>();
        let keyword = match join.jointype {
            pg_sys::JoinType::JOIN_INNER => "JOIN",
            pg_sys::JoinType::JOIN_LEFT => "LEFT JOIN",
            pg_sys::JoinType::JOIN_RIGHT => "RIGHT JOIN",
            pg_sys::JoinType::JOIN_FULL => "FULL JOIN",
            other => return refuse(format_args!("join type {other}")),
        };
        let (left, right) = (self.deparse_from_item(join.larg)?, self.deparse_from_item(join.rarg)?);
        let condition = if join.quals.is_null() { "true".to_owned() } else { self.deparse_expression(join.quals)? };
        Ok(format!("({left} {keyword} {right} ON {condition})"))
    }

    unsafe fn deparse_relation(&mut self, index: i32) -> Result<String> {
        let (entry, alias) = (get_range_entry(self.get_current_query().rtable, index), self.format_alias(index));
        let mut omitted_columns = OmittedColumns::new();
        let source = match entry.rtekind {
            RTEKind::RTE_FUNCTION => return Ok(format!("{} {alias}(c1)", self.deparse_series(entry)?)),
            _ if entry.lateral => return refuse("LATERAL"),
            RTEKind::RTE_VALUES => {
                let rows = ffi::iter_pointers(entry.values_lists).map(|row| self.deparse_call("", row));
                let names: Vec<_> = (1..=(*entry.coltypes).length).map(|number| format!("c{number}")).collect();
                return Ok(format!(
                    "(VALUES {}) {alias}({})",
                    rows.collect::<Result<Vec<_>>>()?.join(", "),
                    names.join(", ")
                ));
            }
            RTEKind::RTE_RELATION => format_table(entry)?,
            RTEKind::RTE_SUBQUERY => {
                format!("({})", self.deparse_subquery(entry.subquery, Some(&mut omitted_columns))?)
            }
            RTEKind::RTE_CTE => {
                let level = &self.levels[self.levels.len() - 1 - entry.ctelevelsup as usize];
                let (table_index, columns) = &level.common_tables[&copy_text(entry.ctename)];
                omitted_columns.clone_from(columns);
                format!("w{}_{table_index}", level.number)
            }
            _ => return refuse("this kind of FROM item"),
        };
        self.levels.last_mut().expect("the query has a level").omitted_by_range_index.insert(index, omitted_columns);
        if entry.securityQuals.is_null() && !entry.security_barrier {
            return Ok(format!("{source} {alias}"));
        }
        self.has_barriers = true;
        let policies = self.deparse_expressions(entry.securityQuals)?;
        let condition = if policies.is_empty() { String::new() } else { format!(" WHERE {}", policies.join(" AND ")) };
        // EXPLAIN ANALYZE and the duration show whether the server failed, so no error may depend on a hidden row.
        let limit = if self.enforces_barriers { BARRIER_LIMIT } else { "" };
        Ok(format!("(SELECT * FROM {source} {alias}{condition}{limit}) {alias}"))
    }

    unsafe fn deparse_series(&mut self, entry: &RangeTblEntry) -> Result<String> {
        const FUNCTIONS: [u32; 6] = [
            pg_sys::F_GENERATE_SERIES_INT4_INT4,
            pg_sys::F_GENERATE_SERIES_INT4_INT4_INT4,
            pg_sys::F_GENERATE_SERIES_INT8_INT8,
            pg_sys::F_GENERATE_SERIES_INT8_INT8_INT8,
            pg_sys::F_GENERATE_SERIES_TIMESTAMP_TIMESTAMP_INTERVAL,
            pg_sys::F_GENERATE_SERIES_TIMESTAMPTZ_TIMESTAMPTZ_INTERVAL,
        ];
        if let [function] = ffi::iter_pointers::<pg_sys::RangeTblFunction>(entry.functions).collect::<Vec<_>>()[..]
            && (*(*function).funcexpr).type_ == NodeTag::T_FuncExpr
            && let call = &*(*function).funcexpr.cast::<pg_sys::FuncExpr>()
            && FUNCTIONS.contains(&call.funcid.to_u32())
            && !entry.funcordinality
            && super::parameters::is_parameter((*function).funcexpr)
        {
            self.uses_session_zone |= call.funcresulttype == pg_sys::TIMESTAMPTZOID;
            return self.deparse_call("generate_series", call.args);
        }
        refuse("a function in FROM other than generate_series of constants")
    }

    pub unsafe fn deparse_column(&mut self, column: &pg_sys::Var) -> Result<String> {
        if column.varattno <= 0 {
            return refuse("a system column or a whole-row reference");
        }
        let inner_levels = self.levels.split_off(self.levels.len() - column.varlevelsup as usize);
        let sql = self.deparse_local_column(column.varno, column.varattno);
        self.levels.extend(inner_levels);
        sql
    }

    unsafe fn deparse_local_column(&mut self, range_index: i32, number: i16) -> Result<String> {
        let entry = get_range_entry(self.get_current_query().rtable, range_index);
        let alias = self.format_alias(range_index);
        let get_definition =
            |list| ffi::iter_pointers::<Node>(list).nth(number as usize - 1).expect("the column exists");
        match entry.rtekind {
            RTEKind::RTE_JOIN => self.deparse_expression(get_definition(entry.joinaliasvars)),
            RTEKind::RTE_GROUP => self.deparse_expression(get_definition(entry.groupexprs)),
            RTEKind::RTE_RELATION => {
                if pg_sys::get_attgenerated(entry.relid, number) as u8 == pg_sys::ATTRIBUTE_GENERATED_VIRTUAL {
                    return refuse("a virtual generated column");
                }
                let name = copy_text(pg_sys::get_attname(entry.relid, number, false));
                Ok(format!("{alias}.\"{}\"", name.replace('"', "\"\"")))
            }
            kind => {
                if kind == RTEKind::RTE_CTE {
                    let level_index = self.levels.len() - 1 - entry.ctelevelsup as usize;
                    self.levels[level_index].read_columns.insert((copy_text(entry.ctename), number));
                }
                let level = self.levels.last().expect("the query has a level");
                let reason = level.omitted_by_range_index.get(&range_index).and_then(|columns| columns.get(&number));
                reason.cloned().map_or_else(|| Ok(format!("{alias}.c{number}")), Err)
            }
        }
    }
}

/// PostgreSQL evaluates every column of a WITH query that it materializes, and so raises the errors of unread ones.
unsafe fn check_omitted_columns(table: &pg_sys::CommonTableExpr, omitted_columns: &OmittedColumns) -> Result<()> {
    let is_materialized = match table.ctematerialized {
        pg_sys::CTEMaterialize::CTEMaterializeDefault => table.cterefcount > 1,
        option => option == pg_sys::CTEMaterialize::CTEMaterializeAlways,
    };
    let reason = ffi::iter_pointers::<TargetEntry>((*table.ctequery.cast::<Query>()).targetList)
        .filter(|&target| is_materialized && !matches!((*(*target).expr).type_, NodeTag::T_Var | NodeTag::T_Const))
        .find_map(|target| omitted_columns.get(&(*target).resno));
    reason.cloned().map_or(Ok(()), Err)
}

unsafe fn format_table(entry: &RangeTblEntry) -> Result<String> {
    let table = relation::open_relation(entry.relid);
    let id = super::request::get_table_id(table.as_ptr())?;
    let is_partitioned = entry.relkind as u8 == pg_sys::RELKIND_PARTITIONED_TABLE;
    if !entry.tablesample.is_null() {
        refuse("TABLESAMPLE")
    } else if is_partitioned && !entry.inh {
        refuse("ONLY of a partitioned table")
    } else if !is_partitioned && entry.inh && (*table.rd_rel).relhassubclass {
        refuse("a table with inheritance children")
    } else {
        Ok(format!("{TABLE_ID_SCHEMA}.\"{}\"", id.0))
    }
}
