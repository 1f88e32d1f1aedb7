//! Turns the constants of an analyzed simple query into parameters, and converts the literals of later texts.
//!
//! **Invariant.** A literal becomes a parameter only where parse analysis uses nothing but its type, and only if
//! `Parameter::convert_literal` reproduces its constant. Any other literal is *fixed*: a text must repeat it exactly.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Node, NodeTag, Oid};

use super::lexer::{Literal, LiteralKind};
use super::trees::{is_scalar_expression, visit_nodes};
use crate::pg::ffi;

/// Their input functions report invalid text without raising an error, as do those of enums and of arrays.
const CONVERTIBLE_TYPES: [Oid; 20] = [
    pg_sys::BOOLOID,
    pg_sys::BPCHAROID,
    pg_sys::BYTEAOID,
    pg_sys::DATEOID,
    pg_sys::FLOAT4OID,
    pg_sys::FLOAT8OID,
    pg_sys::INETOID,
    pg_sys::INT2OID,
    pg_sys::INT4OID,
    pg_sys::INT8OID,
    pg_sys::INTERVALOID,
    pg_sys::JSONBOID,
    pg_sys::JSONOID,
    pg_sys::NUMERICOID,
    pg_sys::TEXTOID,
    pg_sys::TIMEOID,
    pg_sys::TIMESTAMPOID,
    pg_sys::TIMESTAMPTZOID,
    pg_sys::UUIDOID,
    pg_sys::VARCHAROID,
];

/// `ErrorSaveContext` in `nodes/miscnodes.h`.
#[repr(C)]
struct ErrorSaveContext {
    tag: NodeTag,
    has_error: bool,
    needs_details: bool,
    error: *mut pg_sys::ErrorData,
}

struct Parameter {
    literal_index: usize,
    /// The grammar has merged a minus sign into the number.
    is_negated: bool,
    type_oid: Oid,
    type_modifier: i32,
    input_function: *mut pg_sys::FmgrInfo,
    input_argument: Oid,
}

/// Points into the memory context that was current in `extract`.
#[derive(Default)]
pub struct LiteralParameters {
    parameters: Vec<Parameter>,
    /// By index.
    fixed_literals: Vec<(usize, Box<[u8]>)>,
}

struct Extraction<'a> {
    text: &'a [u8],
    literals: &'a [Literal],
    parameters: Vec<Parameter>,
}

impl Parameter {
    /// Returns `None` if the literal is invalid for the type.
    unsafe fn convert_literal(&self, text: &[u8], literals: &[Literal], buffer: &mut Vec<u8>) -> Option<Datum> {
        buffer.clear();
        buffer.extend(self.is_negated.then_some(b'-'));
        literals[self.literal_index].append_value(text, buffer);
        buffer.push(0);
        let mut errors = ErrorSaveContext {
            tag: NodeTag::T_ErrorSaveContext,
            has_error: false,
            needs_details: false,
            error: std::ptr::null_mut(),
        };
        let mut value = Datum::null();
        let (input, errors) = (buffer.as_mut_ptr().cast(), (&raw mut errors).cast());
        pg_sys::InputFunctionCallSafe(
            self.input_function,
            input,
            self.input_argument,
            self.type_modifier,
            errors,
            &mut value,
        )
        .then_some(value)
    }
}

impl Extraction<'_> {
    unsafe fn replace_constant(&mut self, constant: &pg_sys::Const) -> Option<*mut Node> {
        let location = usize::try_from(constant.location).ok().filter(|_| !constant.constisnull)?;
        let is_negated = self.text.get(location) == Some(&b'-');
        let start = location + usize::from(is_negated);
        let literal_index = self.literals.binary_search_by_key(&start, |literal| literal.range.start).ok()?;
        let (type_oid, type_modifier) = (constant.consttype, constant.consttypmod);
        let is_convertible = |type_oid| CONVERTIBLE_TYPES.contains(&type_oid) || pg_sys::type_is_enum(type_oid);
        let has_expected_type = match self.literals[literal_index].kind {
            LiteralKind::Integer => type_oid == pg_sys::INT4OID,
            LiteralKind::BigInteger => type_oid == pg_sys::INT8OID,
            LiteralKind::Decimal => type_oid == pg_sys::NUMERICOID,
            _ => !is_negated && (is_convertible(type_oid) || is_convertible(pg_sys::get_element_type(type_oid))),
        };
        has_expected_type.then_some(())?;
        let (mut function_oid, mut input_argument, input_function) =
            (Oid::INVALID, Oid::INVALID, ffi::allocate_zeroed());
        pg_sys::getTypeInputInfo(type_oid, &mut function_oid, &mut input_argument);
        pg_sys::fmgr_info(function_oid, input_function);
        let parameter =
            Parameter { literal_index, is_negated, type_oid, type_modifier, input_function, input_argument };
        let value = parameter.convert_literal(self.text, self.literals, &mut Vec::new())?;
        let converted = pg_sys::Const { constvalue: value, ..*constant };
        pg_sys::equal((&raw const converted).cast(), std::ptr::from_ref(constant).cast()).then_some(())?;
        self.parameters.push(parameter);
        let node = ffi::allocate_zeroed::<pg_sys::Param>();
        node.write(pg_sys::Param {
            xpr: pg_sys::Expr { type_: NodeTag::T_Param },
            paramkind: pg_sys::ParamKind::PARAM_EXTERN,
            paramid: self.parameters.len() as i32,
            paramtype: type_oid,
            paramtypmod: type_modifier,
            paramcollid: constant.constcollid,
            location: constant.location,
        });
        Some(node.cast())
    }

    unsafe fn replace_in_field<T>(&mut self, field: &mut *mut T) {
        *field = replace_constants(field.cast(), std::ptr::from_mut(self).cast()).cast();
    }

    unsafe fn replace_in_query(&mut self, query: &mut pg_sys::Query) {
        // Analysis compares the expressions of these clauses with those of the target list.
        let clauses =
            [query.sortClause, query.groupClause, query.groupingSets, query.distinctClause, query.windowClause];
        if clauses.iter().all(|clause| clause.is_null()) && !query.hasAggs && query.havingQual.is_null() {
            self.replace_in_field(&mut query.targetList);
        }
        self.replace_in_field(&mut query.jointree);
        self.replace_in_field(&mut query.returningList);
        if let Some(clause) = query.onConflict.as_mut() {
            self.replace_in_field(&mut clause.onConflictSet);
            self.replace_in_field(&mut clause.onConflictWhere);
        }
        for entry in ffi::iter_pointers::<pg_sys::RangeTblEntry>(query.rtable) {
            match (*entry).rtekind {
                pg_sys::RTEKind::RTE_VALUES => self.replace_in_field(&mut (*entry).values_lists),
                pg_sys::RTEKind::RTE_FUNCTION => self.replace_in_field(&mut (*entry).functions),
                pg_sys::RTEKind::RTE_SUBQUERY => self.replace_in_query(&mut *(*entry).subquery),
                _ => {}
            }
        }
        for clause in ffi::iter_pointers::<pg_sys::CommonTableExpr>(query.cteList) {
            self.replace_in_query(&mut *(*clause).ctequery.cast());
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn replace_constants(node: *mut Node, extraction: *mut c_void) -> *mut Node {
    use NodeTag::{T_Const, T_FromExpr, T_JoinExpr, T_List, T_Query, T_RangeTblFunction, T_SubLink, T_TargetEntry};
    match node.as_ref().map(|node| node.type_) {
        Some(T_Const) => (*extraction.cast::<Extraction>()).replace_constant(&*node.cast()).unwrap_or(node),
        Some(T_Query) => {
            (*extraction.cast::<Extraction>()).replace_in_query(&mut *node.cast());
            node
        }
        Some(tag)
            if is_scalar_expression(tag)
                || matches!(tag, T_FromExpr | T_JoinExpr | T_List | T_RangeTblFunction | T_SubLink | T_TargetEntry) =>
        {
            pg_sys::expression_tree_mutator_impl(node, Some(replace_constants), extraction)
        }
        _ => node,
    }
}

impl LiteralParameters {
    /// Replaces constants in `query`, which is the analysis of `text` before rewriting.
    pub unsafe fn extract(query: &mut pg_sys::Query, text: &[u8], literals: &[Literal]) -> Self {
        let mut extraction = Extraction { text, literals, parameters: Vec::new() };
        extraction.replace_in_query(query);
        let mut are_fixed = vec![true; literals.len()];
        extraction.parameters.iter().for_each(|parameter| are_fixed[parameter.literal_index] = false);
        // Analysis may have copied a literal, as for BETWEEN.
        visit_nodes(std::ptr::from_mut(query).cast(), &mut |node| {
            if pgrx::is_a(node, NodeTag::T_Const)
                && let Ok(location) = usize::try_from((*node.cast::<pg_sys::Const>()).location)
            {
                let start = location + usize::from(text.get(location) == Some(&b'-'));
                let index = literals.binary_search_by_key(&start, |literal| literal.range.start);
                index.into_iter().for_each(|index| are_fixed[index] = true);
            }
        });
        let fixed_indexes = (0..literals.len()).filter(|&index| are_fixed[index]);
        let fixed_literals = fixed_indexes.map(|index| (index, text[literals[index].range.clone()].into())).collect();
        Self { parameters: extraction.parameters, fixed_literals }
    }

    pub fn list_types(&self) -> Vec<Oid> {
        self.parameters.iter().map(|parameter| parameter.type_oid).collect()
    }

    pub fn has_same_fixed_literals(&self, text: &[u8], literals: &[Literal]) -> bool {
        self.fixed_literals.iter().all(|(index, token)| text[literals[*index].range.clone()] == **token)
    }

    /// Returns `None` if one of `literals` is invalid for its type.
    pub unsafe fn convert_literals(&self, text: &[u8], literals: &[Literal]) -> Option<pg_sys::ParamListInfo> {
        let (list, mut buffer) = (pg_sys::makeParamList(self.parameters.len() as i32), Vec::new());
        for (index, parameter) in self.parameters.iter().enumerate() {
            (*list).params.as_mut_ptr().add(index).write(pg_sys::ParamExternData {
                value: parameter.convert_literal(text, literals, &mut buffer)?,
                isnull: false,
                pflags: pg_sys::PARAM_FLAG_CONST as u16,
                ptype: parameter.type_oid,
            });
        }
        Some(list)
    }
}
