//! Decides from the tokens of SQL or PL/pgSQL whether that code itself may assign a parameter for the session.
//!
//! **Invariant.** PostgreSQL assigns one only through the commands and functions that `get_change` matches. Each occurrence of
//! these counts, unless it has a form that is listed there as harmless. Code that cannot be scanned counts too.

use std::collections::BTreeSet;

use super::tokens::{Token, get_depth_change, scan_tokens, split_call, split_list};

const SET_FUNCTION: &str = "set_config";
/// In PL/pgSQL a command can follow these.
const LEADING_WORDS: [&str; 5] = ["begin", "atomic", "then", "else", "loop"];
const LOCAL_SCOPES: [&str; 3] = ["local", "transaction", "constraints"];
/// Stands for a name that dynamic SQL computes.
const DYNAMIC_NAME: &str = "waterline_dynamic_name";
/// Stands for a value that dynamic SQL computes.
const DYNAMIC_VALUE: &str = " $1 ";
/// Bounds the nesting of code in literals.
const MAX_CODE_DEPTH: usize = 8;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    #[default]
    None,
    /// Only of parameters whose names are constants.
    Named,
    /// The statement's arguments may select the parameter.
    Unnamed,
}

/// Includes the code in literals: that of DO, of CREATE FUNCTION and of dynamic SQL.
#[derive(Default)]
pub struct CodeSummary {
    pub change: Change,
    /// The code has a SET, RESET, DISCARD or `set_config` that counts.
    pub has_explicit_change: bool,
    /// Dynamic SQL computes a name that may be a relation's.
    pub has_dynamic_name: bool,
    /// The keywords and names.
    pub words: BTreeSet<String>,
}

/// `text` is in the server's encoding.
pub unsafe fn summarize_code(text: &[u8]) -> CodeSummary {
    let mut summary = CodeSummary::default();
    summary.change = summary.add_code(text, 0).unwrap_or(Change::Unnamed);
    // An UPDATE of this view calls `SET_FUNCTION`.
    let has_word = |word| summary.words.contains(word);
    if has_word("update") && (has_word("pg_settings") || summary.has_dynamic_name && has_word("setting")) {
        (summary.change, summary.has_explicit_change) = (Change::Unnamed, true);
    }
    summary
}

impl CodeSummary {
    /// Returns `None` if the effects of `text` are unknown.
    unsafe fn add_code(&mut self, text: &[u8], depth: usize) -> Option<Change> {
        let tokens = scan_tokens(text).filter(|_| depth < MAX_CODE_DEPTH)?;
        let mut change = Change::None;
        for (index, token) in tokens.iter().enumerate() {
            pgrx::check_for_interrupts!();
            change = change.max(self.get_change(&tokens, index, depth).unwrap_or(Change::Unnamed));
            self.words.extend(token.get_word().map(str::to_owned));
        }
        Some(change)
    }

    /// Returns the change that starts at `tokens[index]`, or `None` if it is unknown.
    unsafe fn get_change(&mut self, tokens: &[Token], index: usize, depth: usize) -> Option<Change> {
        let (before, after) = (&tokens[..index], &tokens[index + 1..]);
        let is_command = before.last().is_none_or(|last| *last == Token::Symbol(b';') || last.is_word(&LEADING_WORDS));
        let word = match &tokens[index] {
            // A computed name could close the literal.
            Token::Literal(text) if text.contains(DYNAMIC_NAME) => return None,
            token => token.get_word().unwrap_or_default(),
        };
        match word {
            "set" if is_local_set(after) => Some(Change::None),
            "set" | "reset" | "discard" if is_command => {
                self.has_explicit_change = true;
                let statement = split_statement(after);
                let has_constant_name =
                    parse_parameter_name(statement).is_some_and(|name| !name.contains(DYNAMIC_NAME));
                (has_constant_name || !statement.iter().any(is_dynamic_name)).then_some(Change::Named)
            }
            SET_FUNCTION => {
                let arguments = split_call(&tokens[index..]).map(|(_, arguments, _)| arguments).unwrap_or_default();
                if matches!(arguments[..], [_, _, [is_local]] if is_local.is_keyword("true")) {
                    return Some(Change::None);
                }
                self.has_explicit_change = true;
                matches!(arguments[..], [[Token::Literal(_)], _, _]).then_some(Change::Named)
            }
            // A library's initialization can assign parameters.
            "load" if is_command && split_statement(after).len() == 1 => None,
            "do" if is_command => match split_statement(after) {
                [Token::Literal(code)] => self.add_code(code.as_bytes(), depth + 1),
                [Token::Literal(code), _, language] | [_, language, Token::Literal(code)] if is_plpgsql(language) => {
                    self.add_code(code.as_bytes(), depth + 1)
                }
                _ => None,
            },
            // A later statement may call the function that this one defines.
            "as" => match after.first() {
                Some(Token::Literal(code)) if is_in_function_definition(before) => {
                    self.add_code(code.as_bytes(), depth + 1)
                }
                _ => Some(Change::None),
            },
            "execute" if is_command || !is_inert_execute(before, after) => {
                self.add_code(build_template(after)?.as_bytes(), depth + 1)
            }
            // These functions run a query or read relations that their arguments select. The last is the symbol of `SET_FUNCTION`.
            "ts_stat" | "ts_rewrite" | "set_config_by_name" => None,
            _ if word.contains("_to_xml") && after.first() == Some(&Token::Symbol(b'(')) => None,
            _ if word.contains(DYNAMIC_NAME) => {
                self.has_dynamic_name = true;
                let is_call = after.first() == Some(&Token::Symbol(b'(')) && !is_insert_target(before);
                (!is_command && !is_call).then_some(Change::None)
            }
            _ => Some(Change::None),
        }
    }
}

fn split_statement(tokens: &[Token]) -> &[Token] {
    tokens.split(|token| *token == Token::Symbol(b';')).next().unwrap_or_default()
}

fn is_dynamic_name(token: &Token) -> bool {
    token.get_word().is_some_and(|word| word.contains(DYNAMIC_NAME))
}

fn is_plpgsql(language: &Token) -> bool {
    language.is_word(&["plpgsql"]) || matches!(language, Token::Literal(name) if name == "plpgsql")
}

/// `after` follows SET. The scopes are not reserved, so each may also start the name of a parameter.
fn is_local_set(after: &[Token]) -> bool {
    matches!(after, [scope, next, ..] if scope.is_word(&LOCAL_SCOPES) && !matches!(next, Token::Symbol(_)) && !next.is_keyword("to"))
}

fn is_in_function_definition(before: &[Token]) -> bool {
    let mut statement = before.iter().rev().take_while(|token| **token != Token::Symbol(b';'));
    statement.any(|token| token.is_keyword("function") || token.is_keyword("procedure"))
}

/// Returns whether an EXECUTE that starts no command is a privilege, a clause of CREATE TRIGGER or a column.
fn is_inert_execute(before: &[Token], after: &[Token]) -> bool {
    match after {
        [] | [Token::Symbol(b',' | b'=' | b')' | b';'), ..] => true,
        [next, ..] if next.is_keyword("on") || next.is_keyword("from") => true,
        [next, _, Token::Symbol(b'(' | b'.'), ..] if next.is_word(&["function", "procedure"]) => true,
        _ => before.last() == Some(&Token::Symbol(b'.')),
    }
}

fn is_insert_target(before: &[Token]) -> bool {
    matches!(before, [.., into] | [.., into, _, Token::Symbol(b'.')] if into.is_keyword("into"))
}

/// `after` follows the EXECUTE of PL/pgSQL. Returns the text that it runs, with placeholders, if it consists of constants and of
/// quoted names and values.
fn build_template(after: &[Token]) -> Option<String> {
    let (statement, mut depth) = (split_statement(after), 0);
    let is_end = |token: &Token| {
        depth += get_depth_change(token);
        depth == 0 && token.is_word(&["into", "using", "loop"])
    };
    let expression = statement.split(is_end).next()?;
    let build_part = |part: &[Token]| match (part, split_call(part)) {
        ([Token::Literal(text)], _) => Some(text.clone()),
        (_, Some(("format", arguments, []))) => expand_format(&arguments),
        _ => get_placeholder(part).map(str::to_owned),
    };
    split_list(expression, Token::Concatenation).into_iter().map(build_part).collect()
}

/// Returns the placeholder for `expression`, if its result is a single name or value.
fn get_placeholder(expression: &[Token]) -> Option<&'static str> {
    match (expression, split_call(expression)) {
        ([variable], _) if variable.is_word(&["tg_table_name", "tg_table_schema", "tg_relname"]) => Some(DYNAMIC_NAME),
        ([_, Token::Cast, target], _) if target.is_word(&["regclass"]) => Some(DYNAMIC_NAME),
        (_, Some(("quote_ident", _, []))) => Some(DYNAMIC_NAME),
        (_, Some(("quote_literal" | "quote_nullable", _, []))) => Some(DYNAMIC_VALUE),
        _ => None,
    }
}

/// `arguments` are those of a call of `format`.
fn expand_format(arguments: &[&[Token]]) -> Option<String> {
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
            b's' => get_placeholder(arguments.get(argument_index)?)?,
            _ => return None,
        });
        rest = &rest[1..];
    }
    Some(template + rest)
}

/// Returns the parameters that `text` assigns for the session, in lower case, if it does nothing else. `get_argument` returns the
/// text of `$n`.
pub unsafe fn list_assigned_parameters(
    text: &[u8],
    get_argument: impl Fn(usize) -> Option<String>,
) -> Option<Vec<String>> {
    let mut names = Vec::new();
    for statement in scan_tokens(text)?.split(|token| *token == Token::Symbol(b';')) {
        match statement {
            [] => {}
            [command, rest @ ..] if command.is_keyword("set") && is_local_set(rest) => {}
            [command, rest @ ..] if command.is_keyword("set") || command.is_keyword("reset") => {
                names.push(parse_parameter_name(rest)?);
            }
            [command, targets @ ..] if command.is_keyword("select") => {
                for target in split_list(targets, Token::Symbol(b',')) {
                    names.extend(parse_set_call(target, &get_argument)?);
                }
            }
            _ => return None,
        }
    }
    names.iter().all(|name| name.is_ascii()).then(|| names.iter().map(|name| name.to_ascii_lowercase()).collect())
}

/// `tokens` follow SET or RESET.
fn parse_parameter_name(tokens: &[Token]) -> Option<String> {
    let tokens = match tokens {
        [scope, next, ..] if scope.is_keyword("session") && next.get_word().is_some() && !next.is_keyword("to") => {
            &tokens[1..]
        }
        _ => tokens,
    };
    match tokens.split(|token| token.is_keyword("to") || *token == Token::Symbol(b'=')).next()? {
        [all] if all.is_keyword("all") => None,
        [first, _] if first.is_keyword("role") => Some("role".into()),
        [first, second, ..] if first.is_keyword("time") && second.is_keyword("zone") => Some("timezone".into()),
        [first, ..] if first.is_keyword("authorization") => Some("session_authorization".into()),
        name => {
            let parts = name.split(|token| *token == Token::Symbol(b'.'));
            let words: Option<Vec<_>> =
                parts.map(|part| part.first().filter(|_| part.len() == 1)?.get_word()).collect();
            Some(words?.join("."))
        }
    }
}

/// If `target` only calls `SET_FUNCTION` on constants and arguments, returns the parameter that it assigns for the session, if any.
fn parse_set_call(target: &[Token], get_argument: impl Fn(usize) -> Option<String>) -> Option<Option<String>> {
    let (SET_FUNCTION, arguments, alias) = split_call(target)? else { return None };
    (alias.is_empty() || matches!(alias, [keyword, _] if keyword.is_keyword("as"))).then_some(())?;
    let get_operand = |index: usize| match arguments[index] {
        [operand] => Some(operand),
        [operand, Token::Cast, target] if target.is_word(&["text", "varchar", "bool", "boolean"]) => Some(operand),
        _ => None,
    };
    let get_text = |index| match get_operand(index)? {
        Token::Literal(text) => Some(text.clone()),
        Token::Keyword(word) if word == "true" || word == "false" => Some(word.clone()),
        Token::Parameter(number) => get_argument(*number),
        _ => None,
    };
    // A keyword such as CURRENT_USER depends on the settings.
    let is_constant = |value: &Token| value.get_word().is_none() || value.is_keyword("null");
    (arguments.len() == 3 && is_constant(get_operand(1)?)).then_some(())?;
    // The last spelling of each is the binary format.
    match get_text(2)?.as_str() {
        "true" | "t" | "\x01" => Some(None),
        "false" | "f" | "\0" => get_text(0).map(Some),
        _ => None,
    }
}
