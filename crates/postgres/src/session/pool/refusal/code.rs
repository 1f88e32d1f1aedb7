//! Decides from the tokens of SQL or PL/pgSQL whether that code itself may assign a parameter for the session.
//!
//! **Invariant.** PostgreSQL assigns one only through the commands and functions that `get_change` matches. Each occurrence of
//! these counts, unless it has a form that is listed there as harmless. Code that cannot be scanned counts too.

use std::collections::BTreeSet;

use waterline_ipc::refused_statements::Source;

use super::c_functions::QueryFunction;
use super::dynamic_sql::{DYNAMIC_NAME, build_template, list_templates};
use super::find_prepared_text;
use super::tokens::{Token, is_command_start, scan_tokens, split_call, split_list, split_statement};

const SET_FUNCTION: &str = "set_config";
const LOCAL_SCOPES: [&str; 3] = ["local", "transaction", "constraints"];
/// Outside the start of a command, EXECUTE only runs something after one of these, or after the options of EXPLAIN.
const WORDS_BEFORE_EXECUTE: [&str; 8] = ["in", "for", "query", "as", "explain", "analyze", "analyse", "verbose"];
/// Bounds the nesting of code in literals.
const MAX_CODE_DEPTH: usize = 8;
/// The depth of a client's text is 0.
const FUNCTION_BODY_DEPTH: usize = 1;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    #[default]
    None,
    /// Only of parameters whose names are constants. The statement's arguments may decide which of them it assigns.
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
    /// The code has a FETCH or MOVE command, which runs a cursor's query.
    pub has_cursor_command: bool,
    /// Dynamic SQL computes a name that may be a relation's.
    pub has_dynamic_name: bool,
    /// The keywords and names.
    pub words: BTreeSet<String>,
}

/// What the catalog says about the names in code.
#[derive(Clone, Copy, Default)]
pub struct CodeContext<'a> {
    pub query_functions: &'a [QueryFunction],
    /// The value of `TG_ARGV`, if the code is the body of a known trigger's function.
    pub trigger_arguments: Option<&'a [String]>,
}

/// `text` is from the client, in the server's encoding.
pub unsafe fn summarize_code(text: &[u8], context: CodeContext) -> CodeSummary {
    summarize_tokens(scan_tokens(text).as_deref(), 0, context)
}

/// `text` is a portal's source. That of a DECLARE also has the other statements of its message, which the portal does not run.
pub unsafe fn summarize_cursor(text: &[u8], context: CodeContext) -> Vec<CodeSummary> {
    let tokens = scan_tokens(text);
    let statements = tokens.iter().flat_map(|tokens| tokens.split(|token| *token == Token::Symbol(b';')));
    let declarations =
        statements.filter(|statement| statement.first().is_some_and(|first| first.is_keyword("declare")));
    let summaries: Vec<_> = declarations.map(|statement| summarize_tokens(Some(statement), 0, context)).collect();
    if summaries.is_empty() { vec![summarize_tokens(tokens.as_deref(), 0, context)] } else { summaries }
}

pub unsafe fn summarize_function_body(text: &[u8], context: CodeContext) -> CodeSummary {
    summarize_tokens(scan_tokens(text).as_deref(), FUNCTION_BODY_DEPTH, context)
}

/// `depth` is 0 only for a client's text, which is never PL/pgSQL. `tokens` is `None` if the text cannot be scanned.
unsafe fn summarize_tokens(tokens: Option<&[Token]>, depth: usize, context: CodeContext) -> CodeSummary {
    let mut summary = CodeSummary::default();
    summary.change = tokens.and_then(|tokens| summary.add_tokens(tokens, depth, context)).unwrap_or(Change::Unnamed);
    // An UPDATE of this view calls `SET_FUNCTION`.
    let has_word = |word| summary.words.contains(word);
    if has_word("update") && (has_word("pg_settings") || summary.has_dynamic_name && has_word("setting")) {
        (summary.change, summary.has_explicit_change) = (Change::Unnamed, true);
    }
    summary
}

impl CodeSummary {
    pub fn from_change(change: Change) -> Self {
        Self { change, ..Self::default() }
    }

    /// Returns `None` if the effects of `text` are unknown.
    unsafe fn add_code(&mut self, text: &[u8], depth: usize, context: CodeContext) -> Option<Change> {
        self.add_tokens(&scan_tokens(text).filter(|_| depth < MAX_CODE_DEPTH)?, depth, context)
    }

    unsafe fn add_tokens(&mut self, tokens: &[Token], depth: usize, context: CodeContext) -> Option<Change> {
        let mut change = Change::None;
        for (index, token) in tokens.iter().enumerate() {
            pgrx::check_for_interrupts!();
            change = change.max(self.get_change(tokens, index, depth, context).unwrap_or(Change::Unnamed));
            self.words.extend(token.get_word().map(str::to_owned));
        }
        Some(change)
    }

    /// Returns the change that starts at `tokens[index]`, or `None` if it is unknown.
    unsafe fn get_change(
        &mut self,
        tokens: &[Token],
        index: usize,
        depth: usize,
        context: CodeContext,
    ) -> Option<Change> {
        let (before, after) = (&tokens[..index], &tokens[index + 1..]);
        let is_command = || is_command_start(before, after);
        let next_word = after.first().and_then(Token::get_word);
        let word = match &tokens[index] {
            // A computed name could close the literal.
            Token::Literal(text) if text.contains(DYNAMIC_NAME) => return None,
            token => token.get_word().unwrap_or_default(),
        };
        match word {
            "set" if is_local_set(after) => Some(Change::None),
            "set" | "reset" | "discard" if next_word.is_some() && is_command() => {
                self.has_explicit_change = true;
                let statement = split_statement(after);
                let has_constant_name =
                    parse_parameter_name(statement).is_some_and(|name| !name.contains(DYNAMIC_NAME));
                (has_constant_name || !statement.iter().any(is_dynamic_name)).then_some(Change::Named)
            }
            SET_FUNCTION => {
                let arguments = split_call(&tokens[index..]).map(|(_, arguments, _)| arguments).unwrap_or_default();
                if matches!(arguments[..], [_, _, is_local] if is_true_constant(is_local)) {
                    return Some(Change::None);
                }
                self.has_explicit_change = true;
                matches!(arguments[..], [name, _, _] if matches!(get_operand(name), Some(Token::Literal(_))))
                    .then_some(Change::Named)
            }
            "fetch" | "move" if is_command() => {
                self.has_cursor_command = true;
                Some(Change::None)
            }
            // A library's initialization can assign parameters.
            "load" if is_command() => match split_statement(after) {
                // This declares a variable.
                [data_type] if data_type.get_word().is_some() && !is_dynamic_name(data_type) => Some(Change::None),
                [_] => None,
                _ => Some(Change::None),
            },
            // DO NOTHING is an action of MERGE.
            "do" if next_word != Some("nothing") && is_command() => match split_statement(after) {
                [Token::Literal(code)] => self.add_code(code.as_bytes(), depth + 1, context),
                [Token::Literal(code), _, language] | [_, language, Token::Literal(code)] if is_plpgsql(language) => {
                    self.add_code(code.as_bytes(), depth + 1, context)
                }
                _ => None,
            },
            // A later statement may call the function that this one defines.
            "as" => match after.first() {
                Some(Token::Literal(code)) if is_in_function_definition(before) => {
                    self.add_code(code.as_bytes(), depth + 1, context)
                }
                _ => Some(Change::None),
            },
            "execute" if !is_command() && is_inert_execute(before, after) => Some(Change::None),
            "execute" if depth == 0 => match find_prepared_text(next_word?.as_bytes())? {
                Source::Text(text) => self.add_code(&text, depth + 1, context),
                _ => None,
            },
            "execute" => {
                let trigger_arguments = context.trigger_arguments.filter(|_| depth == FUNCTION_BODY_DEPTH);
                self.add_templates(&list_templates(tokens, after, trigger_arguments)?, depth + 1, context)
            }
            "ts_rewrite" if split_call(&tokens[index..]).is_some_and(|(_, arguments, _)| arguments.len() == 3) => {
                Some(Change::None)
            }
            // These functions run a query or read relations that their arguments select. The last is the symbol of `SET_FUNCTION`.
            "ts_stat" | "ts_rewrite" | "set_config_by_name" => None,
            _ if is_xml_export_function(word) => None,
            _ if word.contains(DYNAMIC_NAME) => {
                self.has_dynamic_name = true;
                let is_call = after.first() == Some(&Token::Symbol(b'(')) && !is_insert_target(before);
                (!is_command() && !is_call).then_some(Change::None)
            }
            _ if context.query_functions.iter().any(|function| function.name == word) => {
                self.add_templates(&list_sql_arguments(&tokens[index..], context)?, depth + 1, context)
            }
            _ => Some(Change::None),
        }
    }

    unsafe fn add_templates(&mut self, templates: &[String], depth: usize, context: CodeContext) -> Option<Change> {
        templates.iter().try_fold(Change::None, |change, template| {
            Some(self.add_code(template.as_bytes(), depth, context)?.max(change))
        })
    }
}

/// Returns the SQL that a call of a `QueryFunction` at the start of `tokens` may run, or `None` if that is unknown.
fn list_sql_arguments(tokens: &[Token], context: CodeContext) -> Option<Vec<String>> {
    let Some((name, arguments, _)) = split_call(tokens) else { return Some(Vec::new()) };
    let overloads = context.query_functions.iter().filter(|function| function.name == name);
    let indexes = overloads
        .filter(|function| function.argument_count == arguments.len())
        .flat_map(|function| function.sql_argument_indexes);
    let build_argument = |argument: &[Token]| match get_operand(argument) {
        Some(Token::Literal(text)) => Some(text.clone()),
        // The call is that of another overload.
        Some(Token::Integer(_)) => Some(String::new()),
        _ => build_template(argument, None),
    };
    indexes.filter_map(|&index| arguments.get(index)).map(|argument| build_argument(argument)).collect()
}

fn is_dynamic_name(token: &Token) -> bool {
    token.get_word().is_some_and(|word| word.contains(DYNAMIC_NAME))
}

fn is_xml_export_function(name: &str) -> bool {
    matches!(
        name.split_once("_to_xml"),
        Some(("query" | "cursor" | "table" | "schema" | "database", "" | "schema" | "_and_xmlschema"))
    )
}

/// Returns the only token of `argument`, without a cast that keeps its value.
fn get_operand(argument: &[Token]) -> Option<&Token> {
    match argument {
        [operand] => Some(operand),
        [operand, Token::Cast, target] if target.is_word(&["text", "varchar", "bool", "boolean"]) => Some(operand),
        _ => None,
    }
}

fn is_true_constant(argument: &[Token]) -> bool {
    get_operand(argument).is_some_and(|operand| match operand {
        Token::Literal(text) => ["true", "t", "on", "yes", "1"].contains(&text.to_ascii_lowercase().as_str()),
        _ => operand.is_keyword("true"),
    })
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
        _ => !before.last().is_some_and(|last| last.is_word(&WORDS_BEFORE_EXECUTE) || *last == Token::Symbol(b')')),
    }
}

fn is_insert_target(before: &[Token]) -> bool {
    matches!(before, [.., into] | [.., into, _, Token::Symbol(b'.')] if into.is_keyword("into"))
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
    let get_text = |index: usize| match get_operand(arguments[index])? {
        Token::Literal(text) => Some(text.clone()),
        Token::Keyword(word) if word == "true" || word == "false" => Some(word.clone()),
        Token::Parameter(number) => get_argument(*number),
        _ => None,
    };
    // A keyword such as CURRENT_USER depends on the settings.
    let is_constant = |value: &Token| value.get_word().is_none() || value.is_keyword("null");
    (arguments.len() == 3 && is_constant(get_operand(arguments[1])?)).then_some(())?;
    // The last spelling of each is the binary format.
    match get_text(2)?.as_str() {
        "true" | "t" | "\x01" => Some(None),
        "false" | "f" | "\0" => get_text(0).map(Some),
        _ => None,
    }
}
