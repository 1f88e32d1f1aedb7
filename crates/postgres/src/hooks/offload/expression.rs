//! Converts expressions to SQL for a query server. Every cast is explicit, so that the server resolves the same overloads.

use pgrx::pg_sys::{self, List, Node, NodeTag, Oid};

use super::allowlist::{self, TypeClass, refuse};
use super::query::{Deparser, format_clause};
use super::{Result, parameters};
use crate::pg::ffi;

/// Repeated operands and join columns can make the SQL grow exponentially. A query server accepts no longer statement.
const MAX_SQL_BYTES: usize = 1 << 20;
/// The limit of a query server.
const MAX_DEPTH: usize = 200;
const AGGKIND_ORDERED_SET: u8 = b'o';

impl Deparser {
    /// Every value of an offloaded statement passes through this function or `deparse_operand`.
    pub unsafe fn deparse_expression<T>(&mut self, node: *mut T) -> Result<String> {
        if self.expression_depth == MAX_DEPTH {
            return Err(format!("an expression has more than {MAX_DEPTH} levels"));
        }
        self.expression_depth += 1;
        let sql = self.deparse_value(node.cast());
        self.expression_depth -= 1;
        sql
    }

    unsafe fn deparse_value(&mut self, node: *mut Node) -> Result<String> {
        pg_sys::check_stack_depth();
        // Only an argument of a function such as `concat` keeps this type.
        if (*node).type_ == NodeTag::T_Const && pg_sys::exprType(node) == pg_sys::UNKNOWNOID {
            return Ok(self.add_parameter(node));
        }
        let (class, collation) = (allowlist::classify_type(pg_sys::exprType(node))?, pg_sys::exprCollation(node));
        allowlist::check_collation(collation, "=")?;
        self.has_enums |= class == TypeClass::Enum;
        // Even a comparison fails on a deeply nested value.
        self.has_fallible_conditions |= !self.is_above_filters && class == TypeClass::Json;
        match class {
            // It cannot be evaluated alone, and the SQL passes arguments by position.
            _ if (*node).type_ == NodeTag::T_NamedArgExpr => refuse("a named argument"),
            TypeClass::String if collation == Oid::INVALID => refuse("text with an indeterminate collation"),
            _ if !parameters::is_parameter(node) => match self.deparse_node(node)? {
                sql if sql.len() > MAX_SQL_BYTES => Err(format!("an expression exceeds {MAX_SQL_BYTES} bytes")),
                sql => Ok(sql),
            },
            TypeClass::Enum => refuse("an enum constant outside a comparison"),
            _ => Ok(self.add_parameter(node)),
        }
    }

    /// A comparison also accepts a constant enum label, which takes the other operand's type, or a `name` such as `current_user`.
    unsafe fn deparse_operand(&mut self, node: *mut Node, operator: &str) -> Result<String> {
        let type_oid = pg_sys::exprType(node);
        let is_label = type_oid == pg_sys::NAMEOID || pg_sys::type_is_enum(type_oid);
        if is_label && allowlist::is_comparison(operator) && parameters::is_parameter(node) {
            return Ok(self.add_parameter(node));
        }
        self.deparse_expression(node)
    }

    fn add_parameter(&mut self, node: *mut Node) -> String {
        self.parameters.push(node);
        parameters::format_placeholder(self.parameters.len() - 1)
    }

    pub unsafe fn deparse_expressions(&mut self, nodes: *mut List) -> Result<Vec<String>> {
        ffi::iter_pointers::<Node>(nodes).map(|node| self.deparse_expression(node)).collect()
    }

    /// Returns `node` after `keyword`, or nothing if `node` is null.
    pub unsafe fn deparse_optional<T>(&mut self, keyword: &str, node: *mut T) -> Result<String> {
        Ok(if node.is_null() { String::new() } else { format!(" {keyword} {}", self.deparse_expression(node)?) })
    }

    pub unsafe fn deparse_call(&mut self, name: &str, arguments: *mut List) -> Result<String> {
        Ok(format!("{name}({})", self.deparse_expressions(arguments)?.join(", ")))
    }

    unsafe fn deparse_node(&mut self, node: *mut Node) -> Result<String> {
        check_input_collation(node)?;
        self.has_fallible_conditions |= !self.is_above_filters && !is_infallible(node);
        self.record_time_zones(node)?;
        self.record_output_styles(node);
        match (*node).type_ {
            NodeTag::T_Var => self.deparse_column(&*node.cast()),
            NodeTag::T_OpExpr => self.deparse_operator(&*node.cast(), None),
            NodeTag::T_DistinctExpr => self.deparse_operator(&*node.cast(), Some("IS DISTINCT FROM")),
            NodeTag::T_ScalarArrayOpExpr => self.deparse_array_comparison(&*node.cast()),
            NodeTag::T_FuncExpr => self.deparse_function(node.cast()),
            NodeTag::T_CaseExpr => self.deparse_case(&*node.cast()),
            NodeTag::T_CaseTestExpr => self.case_operand.clone().map_or_else(|| refuse("the operand of CASE"), Ok),
            NodeTag::T_Aggref => self.deparse_aggregate(&*node.cast()),
            NodeTag::T_WindowFunc => self.deparse_window_function(&*node.cast()),
            NodeTag::T_SubLink => {
                let sql =
                    self.sublink_texts.get(&node).cloned().map_or_else(|| self.deparse_sublink(&*node.cast()), Ok)?;
                Ok(self.sublink_texts.entry(node).or_insert(sql).clone())
            }
            NodeTag::T_CoalesceExpr => self.deparse_call("COALESCE", (*node.cast::<pg_sys::CoalesceExpr>()).args),
            NodeTag::T_GroupingFunc if (*node.cast::<pg_sys::GroupingFunc>()).agglevelsup == 0 => {
                self.deparse_call("GROUPING", (*node.cast::<pg_sys::GroupingFunc>()).args)
            }
            NodeTag::T_RelabelType => {
                let argument = (*node.cast::<pg_sys::RelabelType>()).arg.cast::<Node>();
                let [source, target] = [argument, node].map(|node| pg_sys::getBaseType(pg_sys::exprType(node)));
                match [source, target].map(|type_oid| allowlist::classify_type(type_oid)) {
                    _ if source == target => self.deparse_expression(argument),
                    [Ok(TypeClass::String), Ok(TypeClass::String)] => self.deparse_cast(argument, target, -1),
                    [Err(reason), _] => Err(reason),
                    _ => refuse("a user-defined cast"),
                }
            }
            NodeTag::T_CoerceViaIO => {
                let cast = &*node.cast::<pg_sys::CoerceViaIO>();
                allowlist::check_cast(pg_sys::exprType(cast.arg.cast()), cast.resulttype, None)?;
                self.deparse_cast(cast.arg.cast(), cast.resulttype, -1)
            }
            NodeTag::T_NullIfExpr => {
                let call = &*node.cast::<pg_sys::OpExpr>();
                allowlist::get_operator_name(call.opno, call.inputcollid)?;
                self.deparse_call("NULLIF", call.args)
            }
            NodeTag::T_MinMaxExpr => {
                let call = &*node.cast::<pg_sys::MinMaxExpr>();
                allowlist::check_collation(call.inputcollid, "<")?;
                self.deparse_call(if call.op == pg_sys::MinMaxOp::IS_LEAST { "LEAST" } else { "GREATEST" }, call.args)
            }
            NodeTag::T_BoolExpr => {
                let operation = &*node.cast::<pg_sys::BoolExpr>();
                let operands = self.deparse_expressions(operation.args)?;
                Ok(match operation.boolop {
                    pg_sys::BoolExprType::AND_EXPR => format!("({})", operands.join(" AND ")),
                    pg_sys::BoolExprType::OR_EXPR => format!("({})", operands.join(" OR ")),
                    _ => format!("(NOT {})", operands[0]),
                })
            }
            NodeTag::T_NullTest => {
                let test = &*node.cast::<pg_sys::NullTest>();
                let predicate = ["NULL", "NOT NULL"][test.nulltesttype as usize];
                Ok(format!("({} IS {predicate})", self.deparse_expression(test.arg)?))
            }
            NodeTag::T_BooleanTest => {
                let test = &*node.cast::<pg_sys::BooleanTest>();
                let predicates = ["TRUE", "NOT TRUE", "FALSE", "NOT FALSE", "UNKNOWN", "NOT UNKNOWN"];
                Ok(format!("({} IS {})", self.deparse_expression(test.arg)?, predicates[test.booltesttype as usize]))
            }
            other => refuse(format_args!("the expression {}", format!("{other:?}").trim_start_matches("T_"))),
        }
    }

    unsafe fn record_time_zones(&mut self, node: *mut Node) -> Result<()> {
        // Of the allowed functions, only those that depend on `TimeZone` are not immutable.
        self.uses_session_zone |= (*node).type_ != NodeTag::T_CoerceViaIO
            && pg_sys::check_functions_in_node(node, Some(is_mutable_function), std::ptr::null_mut());
        if (*node).type_ == NodeTag::T_SubLink {
            self.uses_session_zone |= pg_sys::contain_mutable_functions((*node.cast::<pg_sys::SubLink>()).testexpr);
        }
        if (*node).type_ != NodeTag::T_FuncExpr {
            return Ok(());
        }
        let call = &*node.cast::<pg_sys::FuncExpr>();
        // This one is marked immutable all the same.
        self.uses_session_zone |= call.funcid.to_u32() == pg_sys::F_AGE_TIMESTAMPTZ_TIMESTAMPTZ;
        let index = match call.funcid.to_u32() {
            pg_sys::F_TIMEZONE_TEXT_TIMESTAMP | pg_sys::F_TIMEZONE_TEXT_TIMESTAMPTZ => 0,
            pg_sys::F_DATE_TRUNC_TEXT_TIMESTAMPTZ_TEXT => 2,
            _ => return Ok(()),
        };
        let argument = ffi::iter_pointers::<Node>(call.args).nth(index).expect("the function takes a time zone");
        if !parameters::is_parameter(argument) {
            return refuse("a time zone that depends on a row");
        }
        self.zone_arguments = pg_sys::list_append_unique(self.zone_arguments, argument.cast());
        Ok(())
    }

    /// Records the parameters that the output functions below `node` read.
    unsafe fn record_output_styles(&mut self, node: *mut Node) {
        let arguments: Vec<*mut Node> = match (*node).type_ {
            NodeTag::T_CoerceViaIO => vec![(*node.cast::<pg_sys::CoerceViaIO>()).arg.cast()],
            NodeTag::T_OpExpr if pg_sys::exprType(node) == pg_sys::TEXTOID => {
                ffi::iter_pointers((*node.cast::<pg_sys::OpExpr>()).args).collect()
            }
            NodeTag::T_FuncExpr if is_concatenation((*node.cast::<pg_sys::FuncExpr>()).funcid) => {
                ffi::iter_pointers((*node.cast::<pg_sys::FuncExpr>()).args).collect()
            }
            _ => return,
        };
        for type_oid in arguments.into_iter().map(|argument| pg_sys::getBaseType(pg_sys::exprType(argument))) {
            self.uses_session_zone |= type_oid == pg_sys::TIMESTAMPTZOID;
            self.uses_output_styles |= matches!(type_oid, pg_sys::INTERVALOID | pg_sys::BYTEAOID)
                || matches!(allowlist::classify_type(type_oid), Ok(TypeClass::Float | TypeClass::Instant));
        }
    }

    unsafe fn deparse_cast(&mut self, argument: *mut Node, target: Oid, modifier: i32) -> Result<String> {
        Ok(format!("{}::{}", self.deparse_expression(argument)?, allowlist::format_type(target, modifier)))
    }

    unsafe fn deparse_function(&mut self, call: *mut pg_sys::FuncExpr) -> Result<String> {
        use pg_sys::CoercionForm::{COERCE_EXPLICIT_CAST, COERCE_IMPLICIT_CAST};
        let pg_sys::FuncExpr { funcid, funcformat, funcresulttype, inputcollid, args, .. } = *call;
        if let Some(name) = allowlist::find_json_path_function(funcid) {
            return self.deparse_json_path(name, args);
        } else if funcid.to_u32() == pg_sys::F_JSONB_BUILD_OBJECT_ANY {
            check_json_members(args)?;
        }
        let is_cast = matches!(funcformat, COERCE_EXPLICIT_CAST | COERCE_IMPLICIT_CAST)
            || matches!(funcid.to_u32(), pg_sys::F_DATE_TIMESTAMP | pg_sys::F_DATE_TIMESTAMPTZ);
        if !is_cast {
            return self.deparse_call(&allowlist::get_function_name(funcid, inputcollid)?, args);
        }
        let argument = ffi::iter_pointers::<Node>(args).next().expect("a cast has an argument");
        allowlist::check_cast(pg_sys::exprType(argument), funcresulttype, Some(funcid))?;
        let modifier = pg_sys::exprTypmod(call.cast());
        // Only an explicit cast truncates a string.
        if modifier >= 0 && funcformat != COERCE_EXPLICIT_CAST {
            return refuse("an implicit length coercion");
        }
        self.deparse_cast(argument, funcresulttype, modifier)
    }

    unsafe fn deparse_json_path(&mut self, name: &str, arguments: *mut List) -> Result<String> {
        let [json, steps] = get_operands(arguments);
        if !parameters::is_parameter(steps) {
            return refuse("a JSON path that depends on a row");
        }
        Ok(format!("{name}({}, {})", self.deparse_expression(json)?, self.add_parameter(steps)))
    }

    /// `keyword` replaces the operator's name.
    unsafe fn deparse_operator(&mut self, operation: &pg_sys::OpExpr, keyword: Option<&str>) -> Result<String> {
        if allowlist::is_builtin(operation.opno)
            && let Some(name) = allowlist::find_json_path_function(pg_sys::get_opcode(operation.opno))
        {
            return self.deparse_json_path(name, operation.args);
        }
        let name = allowlist::get_operator_name(operation.opno, operation.inputcollid)?;
        let operands = ffi::iter_pointers(operation.args).map(|operand| self.deparse_operand(operand, &name));
        let mut tokens = operands.collect::<Result<Vec<_>>>()?;
        tokens.insert(tokens.len() - 1, keyword.map_or(name, str::to_owned));
        Ok(format!("({})", tokens.join(" ")))
    }

    unsafe fn deparse_array_comparison(&mut self, comparison: &pg_sys::ScalarArrayOpExpr) -> Result<String> {
        let name = allowlist::get_operator_name(comparison.opno, comparison.inputcollid)?;
        let [operand, array] = get_operands(comparison.args);
        let operand = self.deparse_expression(operand)?;
        if !parameters::is_parameter(array) {
            return refuse("an array that depends on a row");
        }
        let class = allowlist::classify_type(pg_sys::get_base_element_type(pg_sys::exprType(array)))?;
        let elements = self.add_parameter(array);
        match (class, &*name, comparison.useOr) {
            (TypeClass::Enum, "=", true) => Ok(format!("({operand} IN ({elements}))")),
            (TypeClass::Enum, "<>", false) => Ok(format!("({operand} NOT IN ({elements}))")),
            (TypeClass::Enum, ..) => refuse("this comparison with an array of enums"),
            (.., is_any) => {
                Ok(format!("({operand} {name} {} (ARRAY[{elements}]))", if is_any { "ANY" } else { "ALL" }))
            }
        }
    }

    unsafe fn deparse_case(&mut self, case: &pg_sys::CaseExpr) -> Result<String> {
        let operand = (!case.arg.is_null()).then(|| self.deparse_repeatable(case.arg.cast())).transpose()?;
        let mut sql = "(CASE".to_owned();
        for branch in ffi::iter_pointers::<pg_sys::CaseWhen>(case.args) {
            let outer_operand = std::mem::replace(&mut self.case_operand, operand.clone());
            let condition = self.deparse_expression((*branch).expr);
            self.case_operand = outer_operand;
            sql += &format!(" WHEN {} THEN {}", condition?, self.deparse_expression((*branch).result)?);
        }
        Ok(format!("{sql}{} END)", self.deparse_optional("ELSE", case.defresult)?))
    }

    unsafe fn deparse_filter(&mut self, filter: *mut pg_sys::Expr) -> Result<String> {
        Ok(if filter.is_null() {
            String::new()
        } else {
            format!(" FILTER (WHERE {})", self.deparse_expression(filter)?)
        })
    }

    unsafe fn deparse_aggregate(&mut self, call: &pg_sys::Aggref) -> Result<String> {
        let name = allowlist::get_function_name(call.aggfnoid, call.inputcollid)?;
        if call.agglevelsup == 0 && call.aggkind as u8 == AGGKIND_ORDERED_SET {
            let (function, order) =
                (self.deparse_call(&name, call.aggdirectargs)?, self.deparse_order(call.aggorder, call.args)?);
            return Ok(format!(
                "{function} WITHIN GROUP ({}){}",
                order.trim_start(),
                self.deparse_filter(call.aggfilter)?
            ));
        } else if call.agglevelsup != 0 {
            return refuse("an aggregate of an outer query");
        }
        let is_ordered = !call.aggorder.is_null();
        if call.aggfnoid.to_u32() != pg_sys::F_STRING_AGG_TEXT_TEXT && is_ordered {
            return refuse("ORDER BY in an aggregate other than string_agg");
        } else if call.aggfnoid.to_u32() == pg_sys::F_STRING_AGG_TEXT_TEXT && !is_ordered && call.aggdistinct.is_null()
        {
            return refuse("string_agg without ORDER BY or DISTINCT");
        }
        let arguments = ffi::iter_pointers::<pg_sys::TargetEntry>(call.args).filter(|&entry| !(*entry).resjunk);
        let arguments = arguments.map(|entry| self.deparse_expression((*entry).expr)).collect::<Result<Vec<_>>>()?;
        let argument = if call.aggstar { "*".to_owned() } else { arguments.join(", ") };
        let order = self.deparse_order(call.aggorder, call.args)?;
        let quantifier = if call.aggdistinct.is_null() { "" } else { "DISTINCT " };
        Ok(format!("{name}({quantifier}{argument}{order}){}", self.deparse_filter(call.aggfilter)?))
    }

    unsafe fn deparse_window_function(&mut self, call: &pg_sys::WindowFunc) -> Result<String> {
        let name = allowlist::get_function_name(call.winfnoid, call.inputcollid)?;
        if call.winfnoid.to_u32() == pg_sys::F_STRING_AGG_TEXT_TEXT {
            return refuse("string_agg as a window function");
        }
        let function = if call.winstar { format!("{name}(*)") } else { self.deparse_call(&name, call.args)? };
        let mut windows = ffi::iter_pointers::<pg_sys::WindowClause>(self.get_current_query().windowClause);
        let window = &*windows.find(|&window| (*window).winref == call.winref).expect("the query defines the window");
        let mut definition = format_clause("PARTITION BY", &self.deparse_keys(window.partitionClause)?);
        definition += &self.deparse_order(window.orderClause, self.get_current_query().targetList)?;
        let (start, end) =
            (self.deparse_optional("", window.startOffset)?, self.deparse_optional("", window.endOffset)?);
        let frame_parts = [
            (pg_sys::FRAMEOPTION_RANGE, " RANGE BETWEEN"),
            (pg_sys::FRAMEOPTION_ROWS, " ROWS BETWEEN"),
            (pg_sys::FRAMEOPTION_GROUPS, " GROUPS BETWEEN"),
            (pg_sys::FRAMEOPTION_START_UNBOUNDED_PRECEDING, " UNBOUNDED PRECEDING AND"),
            (pg_sys::FRAMEOPTION_START_CURRENT_ROW, " CURRENT ROW AND"),
            (pg_sys::FRAMEOPTION_START_OFFSET_PRECEDING, &format!("{start} PRECEDING AND")),
            (pg_sys::FRAMEOPTION_START_OFFSET_FOLLOWING, &format!("{start} FOLLOWING AND")),
            (pg_sys::FRAMEOPTION_END_UNBOUNDED_FOLLOWING, " UNBOUNDED FOLLOWING"),
            (pg_sys::FRAMEOPTION_END_CURRENT_ROW, " CURRENT ROW"),
            (pg_sys::FRAMEOPTION_END_OFFSET_PRECEDING, &format!("{end} PRECEDING")),
            (pg_sys::FRAMEOPTION_END_OFFSET_FOLLOWING, &format!("{end} FOLLOWING")),
        ];
        let has_option = |option: u32| window.frameOptions as u32 & option != 0;
        if has_option(pg_sys::FRAMEOPTION_EXCLUSION) {
            return refuse("EXCLUDE in a window frame");
        } else if has_option(pg_sys::FRAMEOPTION_NONDEFAULT) {
            definition.extend(frame_parts.into_iter().filter(|part| has_option(part.0)).map(|part| part.1));
        }
        Ok(format!("({function}{} OVER ({}))", self.deparse_filter(call.aggfilter)?, definition.trim_start()))
    }

    unsafe fn deparse_sublink(&mut self, link: &pg_sys::SubLink) -> Result<String> {
        use pg_sys::SubLinkType::*;
        let prefix = match link.subLinkType {
            EXPR_SUBLINK => String::new(),
            EXISTS_SUBLINK => "EXISTS ".to_owned(),
            kind @ (ANY_SUBLINK | ALL_SUBLINK) if (*link.testexpr).type_ == NodeTag::T_OpExpr => {
                let comparison = &*link.testexpr.cast::<pg_sys::OpExpr>();
                let name = allowlist::get_operator_name(comparison.opno, comparison.inputcollid)?;
                check_input_collation(link.testexpr)?;
                // The query server adds the implicit cast of the subquery's column.
                let [operand, _] = get_operands(comparison.args);
                format!(
                    "{} {name} {} ",
                    self.deparse_expression(operand)?,
                    if kind == ANY_SUBLINK { "ANY" } else { "ALL" }
                )
            }
            _ => return refuse("a subquery that yields an array or several columns"),
        };
        let mut omitted_columns = (link.subLinkType == EXISTS_SUBLINK).then(Default::default);
        Ok(format!("({prefix}({}))", self.deparse_subquery(link.subselect.cast(), omitted_columns.as_mut())?))
    }
}

#[pgrx::pg_guard]
unsafe extern "C-unwind" fn is_mutable_function(function: Oid, _context: *mut std::ffi::c_void) -> bool {
    pg_sys::func_volatile(function) as u8 != pg_sys::PROVOLATILE_IMMUTABLE
}

/// Accepts the values of `jsonb_build_object` that depend on no setting and on no user's cast to `json`.
unsafe fn check_json_members(arguments: *mut List) -> Result<()> {
    let is_allowed = |argument: *mut Node| {
        let type_oid = pg_sys::getBaseType(pg_sys::exprType(argument));
        matches!(
            type_oid,
            pg_sys::UNKNOWNOID | pg_sys::BOOLOID | pg_sys::JSONBOID | pg_sys::TEXTOID | pg_sys::VARCHAROID
        ) || allowlist::classify_type(type_oid) == Ok(TypeClass::Exact)
    };
    if ffi::iter_pointers(arguments).all(is_allowed) {
        Ok(())
    } else {
        refuse("jsonb_build_object with a value of this type")
    }
}

fn is_concatenation(function: Oid) -> bool {
    matches!(function.to_u32(), pg_sys::F_CONCAT | pg_sys::F_CONCAT_WS)
}

/// Returns whether `node` raises no error, whatever the values of its operands.
unsafe fn is_infallible(node: *mut Node) -> bool {
    use NodeTag::*;
    let is_comparison = |operator| allowlist::is_comparison(&allowlist::copy_text(pg_sys::get_opname(operator)));
    match (*node).type_ {
        T_Var | T_BoolExpr | T_NullTest | T_BooleanTest | T_RelabelType | T_DistinctExpr => true,
        T_CaseExpr | T_CaseTestExpr | T_CoalesceExpr => true,
        T_OpExpr => is_comparison((*node.cast::<pg_sys::OpExpr>()).opno),
        T_ScalarArrayOpExpr => is_comparison((*node.cast::<pg_sys::ScalarArrayOpExpr>()).opno),
        T_FuncExpr => pg_sys::get_func_leakproof((*node.cast::<pg_sys::FuncExpr>()).funcid),
        _ => false,
    }
}

unsafe fn get_operands(operands: *mut List) -> [*mut Node; 2] {
    ffi::iter_pointers(operands).collect::<Vec<_>>().try_into().expect("the operation has two operands")
}

/// PostgreSQL raises an error when it compares strings whose collations conflict.
unsafe fn check_input_collation(node: *mut Node) -> Result<()> {
    if matches!((*node).type_, NodeTag::T_OpExpr | NodeTag::T_DistinctExpr | NodeTag::T_NullIfExpr)
        && let operation = &*node.cast::<pg_sys::OpExpr>()
        && operation.inputcollid == Oid::INVALID
        && ffi::iter_pointers(operation.args).any(|operand| pg_sys::exprCollation(operand) != Oid::INVALID)
    {
        return refuse("text with an indeterminate collation");
    }
    Ok(())
}
