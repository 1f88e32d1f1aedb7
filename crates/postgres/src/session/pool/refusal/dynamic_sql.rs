//! Reconstructs the texts that PL/pgSQL's EXECUTE may run, with placeholders for their computed parts.

use super::tokens::{Token, get_depth_change, is_command_start, split_call, split_list, split_statement};

/// Stands for a name that dynamic SQL computes.
pub const DYNAMIC_NAME: &str = "waterline_dynamic_name";
/// Stands for a value that dynamic SQL computes.
const DYNAMIC_VALUE: &str = " $1 ";
const RAISE_LEVELS: [&str; 6] = ["debug", "log", "info", "notice", "warning", "exception"];

/// `after` follows an EXECUTE in `code`. Returns each text that it may run, if all consist of constants and placeholders.
/// `trigger_arguments` is the initial value of `TG_ARGV`, if known.
pub fn list_templates(code: &[Token], after: &[Token], trigger_arguments: Option<&[String]>) -> Option<Vec<String>> {
    let trigger_arguments = trigger_arguments.filter(|_| !may_assign_trigger_arguments(code));
    let mut depth = 0;
    let is_end = |token: &Token| {
        depth += get_depth_change(token);
        depth == 0 && token.is_word(&["into", "using", "loop"])
    };
    let expressions = match split_statement(after).split(is_end).next()? {
        [variable @ (Token::Name(_) | Token::Keyword(_))] => list_assigned_expressions(code, variable.get_word()?)?,
        expression => vec![expression],
    };
    expressions.into_iter().map(|expression| build_template(expression, trigger_arguments)).collect()
}

/// Returns whether `code` may assign `TG_ARGV` or an element of it, or declare another variable with that name.
fn may_assign_trigger_arguments(code: &[Token]) -> bool {
    (0..code.len()).filter(|&index| code[index].is_word(&["tg_argv"])).any(|index| {
        let (before, after) = (&code[..index], &code[index + 1..]);
        let mut statement = before.iter().rev().take_while(|token| **token != Token::Symbol(b';'));
        let is_element = after.first() == Some(&Token::Symbol(b'['));
        is_command_start(before, after)
            || before.last() == Some(&Token::Symbol(b'.'))
            || !is_element && statement.any(|token| token.is_word(&["declare", "into", "call", "for"]))
    })
}

/// Returns every value of the variable `name`, if the outermost block of `code` declares it, and each other occurrence is an
/// assignment or an operand of EXECUTE or RAISE.
fn list_assigned_expressions<'a>(code: &'a [Token], name: &str) -> Option<Vec<&'a [Token]>> {
    let body_index = code.iter().position(|token| token.is_keyword("begin"))?;
    let is_assignment =
        |token: &Token| matches!(token, Token::Assignment | Token::Symbol(b'=')) || token.is_keyword("default");
    let is_raise = |pair: &[Token]| pair[0].is_word(&["raise"]) && pair[1].is_word(&RAISE_LEVELS);
    let (mut expressions, mut is_declared) = (Vec::new(), false);
    for index in (0..code.len()).filter(|&index| code[index].is_word(&[name])) {
        let (before, after) = (&code[..index], &code[index + 1..]);
        let previous = before.last()?;
        let value = match split_statement(after) {
            [data_type, value @ ..] if index < body_index && data_type.is_word(&["text", "varchar"]) => {
                (*previous == Token::Symbol(b';') || previous.is_keyword("declare")).then_some(())?;
                is_declared = true;
                value
            }
            value @ [_, ..] if index > body_index && is_command_start(before, after) => value,
            _ if previous.is_keyword("execute") => continue,
            _ if before.rsplit(|token| *token == Token::Symbol(b';')).next()?.windows(2).any(is_raise) => continue,
            _ => return None,
        };
        if let [operator, expression @ ..] = value {
            expressions.push(is_assignment(operator).then_some(expression)?);
        }
    }
    is_declared.then_some(expressions)
}

/// Returns the value of `expression`, if it consists of constants and placeholders.
pub fn build_template(expression: &[Token], trigger_arguments: Option<&[String]>) -> Option<String> {
    let build_part = |part: &[Token]| match (part, split_call(part)) {
        ([Token::Literal(text)], _) => Some(text.clone()),
        (_, Some(("format", arguments, []))) => expand_format(&arguments, trigger_arguments),
        _ => get_placeholder(part, trigger_arguments).map(str::to_owned),
    };
    split_list(expression, Token::Concatenation).into_iter().map(build_part).collect()
}

/// Returns the placeholder for `expression`, if its result is a single name or value. An element of `TG_ARGV` gives its text.
fn get_placeholder<'a>(expression: &[Token], trigger_arguments: Option<&'a [String]>) -> Option<&'a str> {
    match (expression, split_call(expression)) {
        ([variable], _) if variable.is_word(&["tg_table_name", "tg_table_schema", "tg_relname"]) => Some(DYNAMIC_NAME),
        ([array, Token::Symbol(b'['), Token::Integer(index), Token::Symbol(b']')], _)
            if array.is_word(&["tg_argv"]) =>
        {
            Some(trigger_arguments?.get(*index).map_or("", String::as_str))
        }
        ([_, Token::Cast, target], _) if target.is_word(&["regclass"]) => Some(DYNAMIC_NAME),
        (_, Some(("quote_ident", _, []))) => Some(DYNAMIC_NAME),
        (_, Some(("quote_literal" | "quote_nullable", _, []))) => Some(DYNAMIC_VALUE),
        _ => None,
    }
}

/// `arguments` are those of a call of `format`.
fn expand_format(arguments: &[&[Token]], trigger_arguments: Option<&[String]>) -> Option<String> {
    let [Token::Literal(format)] = arguments.first()? else { return None };
    let (mut template, mut rest, mut argument_index) = (String::new(), format.as_str(), 0);
    while let Some((text, specifier)) = rest.split_once('%') {
        template.push_str(text);
        if let Some(after) = specifier.strip_prefix('%') {
            template.push('%');
            rest = after;
            continue;
        }
        let (position, after) = specifier.split_at(specifier.bytes().take_while(u8::is_ascii_digit).count());
        (argument_index, rest) = if position.is_empty() {
            (argument_index + 1, after)
        } else {
            (position.parse().ok()?, after.strip_prefix('$')?)
        };
        template.push_str(match rest.bytes().next()? {
            b'I' => DYNAMIC_NAME,
            b'L' => DYNAMIC_VALUE,
            b's' => get_placeholder(arguments.get(argument_index)?, trigger_arguments)?,
            _ => return None,
        });
        rest = &rest[1..];
    }
    Some(template + rest)
}
