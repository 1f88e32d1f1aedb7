//! Finds the calls in a stored expression that may assign a parameter. `pg_depend` omits those of built-in functions, and all arguments.

use pgrx::pg_sys;

use super::code::{Change, CodeContext, CodeSummary, summarize_function_body};

/// `tree` is the text of a `pg_node_tree`. Returns a summary of each assignment and of each query in an argument.
pub unsafe fn summarize_tree(tree: &str, context: CodeContext) -> Vec<CodeSummary> {
    const CALL_PREFIX: &str = ":funcid ";
    let mut summaries = Vec::new();
    for (index, _) in tree.match_indices(CALL_PREFIX) {
        let Some((oid, call)) = tree[index + CALL_PREFIX.len()..].split_once(' ') else { continue };
        let list_arguments = || split_nodes(call.split_once(":args (").map_or("", |(_, list)| list));
        let get_text = |arguments: &[&str], index: usize| decode_text_constant(arguments.get(index)?);
        if oid.parse() == Ok(pg_sys::F_SET_CONFIG) {
            let arguments = list_arguments();
            if !matches!(arguments[..], [_, _, is_local] if is_true_constant(is_local)) {
                let has_constant_name = arguments.first().is_some_and(|name| name.starts_with("{CONST "));
                summaries.push(has_constant_name.then(|| CodeSummary::from_change(Change::Named)));
            }
        } else if let Some(function) = context.query_functions.iter().find(|each| oid.parse() == Ok(each.oid.to_u32()))
        {
            let arguments = list_arguments();
            let texts = function.sql_argument_indexes.iter().map(|&index| get_text(&arguments, index));
            summaries.extend(texts.map(|text| Some(summarize_function_body(&text?, context))));
        }
    }
    summaries.into_iter().map(|summary| summary.unwrap_or(CodeSummary::from_change(Change::Unnamed))).collect()
}

fn is_true_constant(node: &str) -> bool {
    node.starts_with("{CONST ") && node.contains(":constvalue 1 [ 1 ")
}

/// Returns the value of `node`, if it is a constant of type `text` that is not NULL.
fn decode_text_constant(node: &str) -> Option<Vec<u8>> {
    let fields = node.strip_prefix(&format!("{{CONST :consttype {} ", pg_sys::TEXTOID.to_u32()))?;
    let (datum, _) = fields.split_once('[')?.1.split_once(']')?;
    // Each byte is printed as a `char`, which may be signed.
    datum.split_whitespace().skip(pg_sys::VARHDRSZ).map(|byte| Some(byte.parse::<i16>().ok()? as u8)).collect()
}

/// Returns the nodes of a list in a `pg_node_tree`. `list` follows its opening parenthesis, and may continue beyond its end.
fn split_nodes(list: &str) -> Vec<&str> {
    let (mut nodes, mut depth, mut start_index, mut bytes) = (Vec::new(), 0, 0, list.bytes().enumerate());
    while let Some((index, byte)) = bytes.next() {
        match (byte, depth) {
            (b'\\', _) => _ = bytes.next(),
            (b')', 0) => break,
            (b'{', 0) => (depth, start_index) = (1, index),
            (b'{', _) => depth += 1,
            (b'}', _) => {
                depth -= 1;
                nodes.extend((depth == 0).then(|| &list[start_index..=index]));
            }
            _ => {}
        }
    }
    nodes
}
