//! Parses with PostgreSQL's own grammar, and reads its parse tree.

use pg_query::protobuf::{AExprKind, MinMaxOp, SelectStmt, SubLinkType, a_const};
use pg_query::{Node, NodeEnum};
use waterline_scalar::{bail, sql_error};

use super::limits::{MAX_DEPTH, MAX_STATEMENT_BYTES, check_count};
use super::{BindError, Result};

/// Returns the content of a node whose kind the grammar fixes.
macro_rules! expect_node {
    ($node:expr, $kind:ident) => {
        match &$node.node {
            Some(pg_query::NodeEnum::$kind(content)) => content,
            _ => return Err($crate::sql::syntax::refuse_node($node)),
        }
    };
}
pub(super) use expect_node;

pub fn parse_statement(sql: &str) -> Result<Node> {
    check_count(sql.len(), MAX_STATEMENT_BYTES, "bytes")?;
    let statements = match pg_query::parse(sql.trim_start_matches('\u{feff}'), 0) {
        Ok(result) => result.protobuf.stmts,
        Err(pg_query::Error::Parse(message))
            if ["stack depth", "memory exhausted"].iter().any(|prefix| message.starts_with(prefix)) =>
        {
            bail!(LimitExceeded, "the statement has more than {MAX_DEPTH} levels of nesting")
        }
        Err(pg_query::Error::Parse(message)) => bail!(Invalid, "{message}"),
        Err(error) => bail!(Invalid, "{error}"),
    };
    match <[_; 1]>::try_from(statements) {
        Ok([statement]) => Ok(*statement.stmt.unwrap_or_default()),
        Err(statements) => bail!(Unsupported, "{} statements in one request", statements.len()),
    }
}

pub fn get_child(child: &Option<Box<Node>>) -> &Node {
    static ABSENT: Node = Node { node: None };
    child.as_deref().unwrap_or(&ABSENT)
}

pub fn list_strings(nodes: &[Node]) -> Vec<&str> {
    let strings = nodes
        .iter()
        .filter_map(|node| if let Some(NodeEnum::String(string)) = &node.node { Some(&*string.sval) } else { None });
    strings.collect()
}

/// Returns the name of a function, operator, type or collation, without the schema `pg_catalog`.
pub fn get_object_name(nodes: &[Node]) -> String {
    let parts = list_strings(nodes);
    parts.strip_prefix(&["pg_catalog"]).unwrap_or(&parts).join(".")
}

pub fn get_integer(node: &Node) -> Option<i32> {
    let Some(NodeEnum::AConst(constant)) = &node.node else { return None };
    if let Some(a_const::Val::Ival(integer)) = &constant.val { Some(integer.ival) } else { None }
}

pub fn get_unqualified_name(node: &Node) -> Option<&str> {
    let Some(NodeEnum::ColumnRef(reference)) = &node.node else { return None };
    list_strings(&reference.fields).pop().filter(|_| reference.fields.len() == 1)
}

/// Returns the fields of a row constructor, or else the node itself.
pub fn list_row_fields(node: &Node) -> &[Node] {
    match &node.node {
        Some(NodeEnum::RowExpr(row)) if row.args.len() > 1 => &row.args,
        _ => std::slice::from_ref(node),
    }
}

/// Returns a text that is equal for two expressions if they differ only in their positions in the statement.
pub fn format_syntax(node: &Node) -> String {
    ["location: ", "list_start: ", "list_end: "].into_iter().fold(format!("{node:?}"), |text, field| {
        text.split(field).map(|part| part.trim_start_matches(|digit: char| digit.is_ascii_digit())).collect()
    })
}

pub fn refuse_node(node: &Node) -> BindError {
    let construct = match &node.node {
        Some(NodeEnum::AArrayExpr(_)) => "an array, other than the operand of ANY or ALL".to_owned(),
        Some(NodeEnum::AIndirection(_)) => "a subscript or a field selection".to_owned(),
        Some(NodeEnum::RowExpr(_)) => "a row value outside a comparison".to_owned(),
        Some(NodeEnum::NamedArgExpr(_)) => "a named argument".to_owned(),
        Some(other) => {
            // The buffer ends the formatting after the variant's name, however large the tree is.
            let mut buffer = [b'('; 40];
            _ = std::io::Write::write_fmt(&mut &mut buffer[..], format_args!("{other:?}"));
            let kind = String::from_utf8_lossy(buffer.split(|&byte| byte == b'(').next().unwrap_or_default());
            kind.strip_suffix("Stmt")
                .map_or_else(|| format!("the syntax {kind}"), |kind| format!("the statement {kind}; it is read-only"))
        }
        None => "an empty expression".to_owned(),
    };
    sql_error!(Unsupported, "{construct}").into()
}

pub fn derive_column_name(node: &Node) -> String {
    find_strong_name(node).unwrap_or_else(|| match &node.node {
        Some(NodeEnum::TypeCast(cast)) => cast.type_name.iter().map(|name| get_object_name(&name.names)).collect(),
        Some(NodeEnum::CaseExpr(_)) => "case".to_owned(),
        _ => "?column?".to_owned(),
    })
}

/// Returns a name that an enclosing cast or CASE keeps.
fn find_strong_name(node: &Node) -> Option<String> {
    let name = match node.node.as_ref()? {
        NodeEnum::ColumnRef(reference) => list_strings(&reference.fields).pop()?,
        NodeEnum::FuncCall(call) => list_strings(&call.funcname).pop()?,
        NodeEnum::TypeCast(cast) => return find_strong_name(get_child(&cast.arg)),
        NodeEnum::CollateClause(clause) => return find_strong_name(get_child(&clause.arg)),
        NodeEnum::CaseExpr(case) => return find_strong_name(get_child(&case.defresult)),
        NodeEnum::AExpr(operation) if operation.kind() == AExprKind::AexprNullif => "nullif",
        NodeEnum::CoalesceExpr(_) => "coalesce",
        NodeEnum::GroupingFunc(_) => "grouping",
        NodeEnum::MinMaxExpr(call) if call.op() == MinMaxOp::IsGreatest => "greatest",
        NodeEnum::MinMaxExpr(_) => "least",
        NodeEnum::SqlvalueFunction(function) => {
            return Some(
                function.op().as_str_name().trim_start_matches("SVFOP_").trim_end_matches("_N").to_lowercase(),
            );
        }
        NodeEnum::SubLink(link) if link.sub_link_type() == SubLinkType::ExistsSublink => "exists",
        NodeEnum::SubLink(link) if link.sub_link_type() == SubLinkType::ExprSublink => {
            let NodeEnum::SelectStmt(select) = get_child(&link.subselect).node.as_ref()? else { return None };
            let first_select: &SelectStmt =
                std::iter::successors(Some(&**select), |select| select.larg.as_deref()).last()?;
            let NodeEnum::ResTarget(target) = first_select.target_list.first()?.node.as_ref()? else { return None };
            return Some(if target.name.is_empty() {
                derive_column_name(get_child(&target.val))
            } else {
                target.name.clone()
            });
        }
        _ => return None,
    };
    Some(name.to_owned())
}
