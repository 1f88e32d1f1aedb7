//! Decides from an UPDATE's plan and its table's constraints whether it can run as an increment.

use std::ffi::CStr;

use pgrx::pg_sys::{self, Node, NodeTag, Oid, Relation};
use waterline_types::increment::{ColumnChange, ColumnChanges};
use waterline_types::{ColumnMask, ColumnType, RowReader, Value};

use crate::access::relation;
use crate::pg::codec::ValueCodec;
use crate::pg::ffi;

const INTEGER_TYPES: [Oid; 3] = [pg_sys::INT2OID, pg_sys::INT4OID, pg_sys::INT8OID];
/// Far above the error of converting a decimal bound to `f64`.
const RELATIVE_BOUND_MARGIN: f64 = 1e-12;

/// A column that the statement adds to. Its stored value is the SQL value times 10^`scale`.
#[derive(Clone, Copy)]
struct Counter {
    max_magnitude: i64,
    /// `None` for an integer type.
    scale: Option<u8>,
}

/// A comparison of a counter with an expression that does not depend on the row.
#[derive(Clone, Copy)]
struct Bound {
    position: usize,
    is_lower: bool,
    is_inclusive: bool,
    /// It is in the WHERE clause, not in a constraint.
    applies_to_old_value: bool,
    limit: *mut pg_sys::ExprState,
    limit_type: Oid,
}

#[derive(Clone, Copy)]
pub struct IncrementPlan {
    pub read_columns: ColumnMask,
    /// The columns of the SET clause, by ascending position.
    targets: &'static [(usize, Option<Counter>)],
    bounds: &'static [Bound],
    context: *mut pg_sys::ExprContext,
}

/// Returns the positions of the columns in `node`, or `None` if it has a system column or the whole row.
unsafe fn list_columns(node: *mut Node, range_index: pg_sys::Index) -> Option<Vec<usize>> {
    let mut attributes = std::ptr::null_mut();
    pg_sys::pull_varattnos(node, range_index, &mut attributes);
    ffi::iter_attribute_numbers(attributes).map(|number| usize::try_from(number - 1).ok()).collect()
}

unsafe fn get_column_position(node: *mut Node) -> Option<usize> {
    ((*node).type_ == NodeTag::T_Var).then(|| usize::try_from((*node.cast::<pg_sys::Var>()).varattno - 1).ok())?
}

/// Returns the name and the operands of a built-in binary operator on integers or `numeric`.
unsafe fn split_operation<'a>(node: *mut Node) -> Option<(&'a [u8], [*mut Node; 2])> {
    let operation = ((*node).type_ == NodeTag::T_OpExpr).then(|| &*node.cast::<pg_sys::OpExpr>())?;
    let operands: [*mut Node; 2] = ffi::iter_pointers(operation.args).collect::<Vec<_>>().try_into().ok()?;
    let is_exact_type = |type_oid| type_oid == pg_sys::NUMERICOID || INTEGER_TYPES.contains(&type_oid);
    (operation.opno.to_u32() < pg_sys::FirstGenbkiObjectId
        && operands.iter().all(|&operand| is_exact_type(pg_sys::exprType(operand))))
    .then(|| (CStr::from_ptr(pg_sys::get_opname(operation.opno)).to_bytes(), operands))
}

/// If `expression` adds to or subtracts from `attribute`, returns the counter and the other operand.
unsafe fn match_addition(
    mut expression: *mut Node,
    attribute: &pg_sys::FormData_pg_attribute,
) -> Option<(Counter, *mut Node)> {
    if (*expression).type_ == NodeTag::T_FuncExpr {
        let cast = &*expression.cast::<pg_sys::FuncExpr>();
        let is_assignment_cast = cast.funcformat == pg_sys::CoercionForm::COERCE_IMPLICIT_CAST
            && cast.funcid.to_u32() < pg_sys::FirstGenbkiObjectId;
        expression = ffi::iter_pointers(cast.args).next().filter(|_| is_assignment_cast)?;
    }
    let is_counter = |operand| get_column_position(operand) == Some(attribute.attnum as usize - 1);
    let operand = match split_operation(expression)? {
        (b"+" | b"-", [left, right]) if is_counter(left) => right,
        (b"+", [left, right]) if is_counter(right) => left,
        _ => return None,
    };
    let is_integer_sum = INTEGER_TYPES.contains(&pg_sys::exprType(expression));
    let (max_magnitude, scale) = match attribute.atttypid {
        pg_sys::INT2OID if is_integer_sum => (i16::MAX.into(), None),
        pg_sys::INT4OID if is_integer_sum => (i32::MAX.into(), None),
        pg_sys::INT8OID if is_integer_sum => (i64::MAX, None),
        pg_sys::NUMERICOID => match ValueCodec::for_type(attribute.atttypid, attribute.atttypmod).get_column_type() {
            ColumnType::Decimal { precision, scale } => {
                (10i64.checked_pow(precision.into()).map_or(i64::MAX, |limit| limit - 1), Some(scale))
            }
            _ => return None,
        },
        _ => return None,
    };
    Some((Counter { max_magnitude, scale }, operand))
}

/// Returns whether an index, a foreign key, a trigger or a generated column may depend on the columns at `positions`.
unsafe fn has_dependent_objects(table: Relation, positions: &[usize]) -> bool {
    let layout = relation::get_layout(table);
    let is_changed = |position: &usize| positions.contains(position);
    let mut indexes = layout.primary_key.iter().chain(&layout.secondary_indexes);
    let mut foreign_keys = ffi::iter_pointers::<pg_sys::ForeignKeyCacheInfo>(pg_sys::RelationGetFKeyList(table));
    let descriptor = &*(*table).rd_att;
    let mut attributes = descriptor.compact_attrs.as_slice(descriptor.natts as usize).iter();
    layout.has_user_triggers
        || descriptor.constr.as_ref().is_some_and(|all| all.has_generated_stored || all.has_generated_virtual)
        || attributes.any(|attribute| attribute.attnullability as u8 == pg_sys::ATTNULLABLE_INVALID)
        || indexes.any(|index| index.referenced_columns.as_ref().is_none_or(|columns| columns.iter().any(is_changed)))
        || foreign_keys.any(|key| {
            (*key).conkey.iter().take((*key).nkeys as usize).any(|&number| is_changed(&(number as usize - 1)))
        })
}

struct Analysis {
    scan: *mut pg_sys::PlanState,
    targets: Vec<(usize, Option<Counter>)>,
    bounds: Vec<Bound>,
    read_positions: Vec<usize>,
}

impl Analysis {
    unsafe fn match_bound(&self, condition: *mut Node, applies_to_old_value: bool) -> Option<Bound> {
        let (name @ (b"<" | b"<=" | b">" | b">="), [left, right]) = split_operation(condition)? else { return None };
        let (position, limit, is_lower) = match get_column_position(left) {
            Some(position) => (position, right, name[0] == b'>'),
            None => (get_column_position(right)?, left, name[0] == b'<'),
        };
        self.targets.iter().find(|target| target.0 == position)?.1?;
        (!pg_sys::contain_var_clause(limit) && !pg_sys::contain_mutable_functions(limit)).then(|| Bound {
            position,
            is_lower,
            is_inclusive: name.ends_with(b"="),
            applies_to_old_value,
            limit: pg_sys::ExecInitExpr(limit.cast(), self.scan),
            limit_type: pg_sys::exprType(limit),
        })
    }

    unsafe fn add_conditions(&mut self, list: *mut pg_sys::List, range_index: u32, is_filter: bool) -> Option<()> {
        for condition in ffi::iter_pointers::<Node>(list) {
            match self.match_bound(condition, is_filter) {
                Some(bound) => self.bounds.push(bound),
                None => self.read_positions.extend(list_columns(condition, range_index)?),
            }
        }
        Some(())
    }
}

impl IncrementPlan {
    /// The query's memory must be current.
    pub unsafe fn analyze_update(node: &pg_sys::ModifyTableState) -> Option<Self> {
        let update = &*node.ps.plan.cast::<pg_sys::ModifyTable>();
        let scan = &*(*node.ps.lefttree).plan.cast::<pg_sys::Scan>();
        let table = (*node.resultRelInfo).ri_RelationDesc;
        if !update.withCheckOptionLists.is_null() || (*node.resultRelInfo).ri_RangeTableIndex != scan.scanrelid {
            return None;
        }
        let read_positions = list_columns(update.returningLists.cast(), scan.scanrelid)?;
        let mut analysis = Analysis { scan: node.ps.lefttree, targets: Vec::new(), bounds: Vec::new(), read_positions };
        let numbers = ffi::iter_pointers::<pg_sys::List>(update.updateColnosLists).next()?;
        let positions: Vec<usize> = ffi::iter_integers(numbers).map(|number| number as usize - 1).collect();
        for (&position, entry) in positions.iter().zip(ffi::iter_pointers::<pg_sys::TargetEntry>(scan.plan.targetlist))
        {
            let addition = match_addition((*entry).expr.cast(), &ffi::get_attributes((*table).rd_att)[position]);
            let operand = addition.map_or((*entry).expr.cast(), |(_, operand)| operand);
            analysis.read_positions.extend(list_columns(operand, scan.scanrelid)?);
            analysis.targets.push((position, addition.map(|(counter, _)| counter)));
        }
        if analysis.targets.iter().all(|(_, counter)| counter.is_none()) || has_dependent_objects(table, &positions) {
            return None;
        }
        analysis.add_conditions(scan.plan.qual, scan.scanrelid, true)?;
        let constraints = (*(*table).rd_att).constr.as_ref();
        for index in 0..constraints.map_or(0, |constraints| usize::from(constraints.num_check)) {
            let check = &*constraints?.check.add(index);
            let condition = pg_sys::stringToNode(check.ccbin);
            // Every version satisfies a validated constraint on other columns.
            if !check.ccvalid || list_columns(condition.cast(), 1)?.iter().any(|column| positions.contains(column)) {
                let conditions = pg_sys::make_ands_implicit(pg_sys::expression_planner(condition.cast()));
                analysis.add_conditions(conditions, 1, false)?;
            }
        }
        analysis.targets.sort_by_key(|&(position, _)| position);
        (!analysis.read_positions.iter().any(|position| positions.contains(position))).then(|| Self {
            read_columns: ColumnMask::for_columns(analysis.read_positions.iter().copied()),
            targets: ffi::copy_slice(&analysis.targets),
            bounds: ffi::copy_slice(&analysis.bounds),
            context: (*analysis.scan).ps_ExprContext,
        })
    }

    /// Describes an update that has passed the statement's conditions and constraints. Returns `None` if a counter is
    /// null, not finite or too large.
    pub unsafe fn list_changes(self, old_row: &[u8], new_row: &[u8]) -> Option<ColumnChanges> {
        let describe_change = |&(position, counter): &(usize, Option<Counter>)| {
            let Some(counter) = counter else { return Some((position as u16, ColumnChange::Assign)) };
            let values = [old_row, new_row].map(|row| RowReader::new(row).nth(position));
            let [Some(Ok(Value::Int(old_value))), Some(Ok(Value::Int(new_value)))] = values else { return None };
            let delta = new_value.checked_sub(old_value)?;
            // A sum with more digits than the column is rounded away from zero, so its delta depends on its sign.
            let (mut min, mut max) = match (counter.scale, new_value.signum()) {
                (None, _) => (-counter.max_magnitude, counter.max_magnitude),
                (_, 1) => (1, counter.max_magnitude),
                (_, -1) => (-counter.max_magnitude, -1),
                _ => (0, 0),
            };
            for bound in self.bounds.iter().filter(|bound| bound.position == position) {
                let limit = bound.evaluate_limit(self.context, counter)?;
                let limit = limit.checked_add(if bound.applies_to_old_value { delta } else { 0 })?;
                if bound.is_lower {
                    min = min.max(limit);
                } else {
                    max = max.min(limit);
                }
            }
            Some((position as u16, ColumnChange::Add { delta, min, max }))
        };
        self.targets.iter().map(describe_change).collect()
    }
}

impl Bound {
    /// Returns a stored value of `counter` that satisfies the bound, at or near its limit.
    unsafe fn evaluate_limit(&self, context: *mut pg_sys::ExprContext, counter: Counter) -> Option<i64> {
        let _switch = ffi::ContextSwitch::new((*context).ecxt_per_tuple_memory);
        let mut is_null = false;
        let evaluate = (*self.limit).evalfunc?;
        let limit = ffi::call_guarded!(evaluate(self.limit, context, &mut is_null));
        let unit = 10i64.checked_pow(counter.scale.unwrap_or(0).into())?;
        let direction: i64 = if self.is_lower { 1 } else { -1 };
        let integer = match self.limit_type {
            _ if is_null => return None,
            pg_sys::INT2OID => (limit.value() as i16).into(),
            pg_sys::INT4OID => (limit.value() as i32).into(),
            pg_sys::INT8OID => limit.value() as i64,
            _ => {
                let limit = pgrx::direct_function_call::<f64>(pg_sys::numeric_float8_no_overflow, &[Some(limit)])?;
                let limit = Some(limit * unit as f64).filter(|limit| limit.abs() < 1e18)?;
                return Some(limit as i64 + direction * (2 + (limit.abs() * RELATIVE_BOUND_MARGIN) as i64));
            }
        };
        integer.checked_mul(unit)?.checked_add(if self.is_inclusive { 0 } else { direction })
    }
}
