//! Reads the output of `pg_dump`. Its strings and identifiers have users' text, so only PostgreSQL's lexer may divide it.

use std::ops::Range;

use anyhow::{Context, Result};
use pg_query::protobuf::Token;

use crate::PermanentError;
use crate::settings::quote_literal;

const HEADER_PREFIX: &str = "-- Name: ";
const OWNER_SEPARATOR: &str = "; Owner: ";
/// Newer minor versions keep this option in every column, and their own `pg_dump` omits it.
const INTERNAL_OPTION: &str = "pg_attver";

#[derive(PartialEq, Eq, Hash)]
pub struct DumpEntry {
    /// Such as `TABLE public.orders`.
    pub description: String,
    /// `None` for an object that no user's expression belongs to, such as an extension.
    owner_name: Option<String>,
    statements: String,
}

impl DumpEntry {
    fn from_header(header: &str) -> Self {
        // The earlier fields may contain any text.
        let (header, owner_name) = header.rsplit_once(OWNER_SEPARATOR).unwrap_or((header, "-"));
        let (name, fields) = header.split_once("; Type: ").unwrap_or((header, ""));
        let description = match fields.split_once("; Schema: ").unwrap_or((fields, "-")) {
            (kind, "-") => format!("{kind} {name}"),
            (kind, schema) => format!("{kind} {schema}.{name}"),
        };
        let owner_name = (!matches!(owner_name, "" | "-")).then(|| owner_name.to_owned());
        Self { description, owner_name, statements: String::new() }
    }

    /// Returns a script that creates the object, and evaluates its expressions only as its owner, after `settings_script`.
    pub fn format_script(&self, settings_script: &str) -> String {
        let role_name = quote_literal(self.owner_name.as_deref().unwrap_or_default());
        format!(
            "{settings_script}SET waterline.expression_role = {role_name};\n{}RESET ALL; RESET waterline.expression_role;\n",
            self.statements
        )
    }
}

/// Returns the text of `tokens`, which end with a semicolon, without `INTERNAL_OPTION`.
fn format_statement(dump: &str, tokens: &[Range<usize>]) -> String {
    let words = Vec::from_iter(tokens.iter().map(|range| &dump[range.clone()]));
    let (start, end) = (tokens[0].start, tokens[tokens.len() - 1].end);
    let is_column_change = words.starts_with(&["ALTER"]) && words.windows(2).any(|pair| pair == ["ALTER", "COLUMN"]);
    let index = words.windows(3).position(|triple| matches!(triple, ["(" | ",", INTERNAL_OPTION, "="]));
    let Some(index) = index.filter(|_| is_column_change) else { return dump[start..end].to_owned() };
    let next_index = (index + 3..words.len()).find(|&next| matches!(words[next], "," | ")")).unwrap_or(words.len() - 1);
    match (words[index], words[next_index]) {
        ("(", ",") => format!("{}{}", &dump[start..tokens[index].end], &dump[tokens[next_index].end..end]),
        ("(", _) => String::new(),
        _ => format!("{}{}", &dump[start..tokens[index].start], &dump[tokens[next_index].start..end]),
    }
}

/// Fails if the statement of `tokens` assigns an owner whose name a header, which quotes nothing, cannot represent.
fn check_owner_name(dump: &str, tokens: &[Range<usize>]) -> Result<()> {
    let [.., keyword, preposition, name, _] = tokens else { return Ok(()) };
    let [keyword, preposition, name] = [keyword, preposition, name].map(|range| &dump[range.clone()]);
    let is_ambiguous = name == "\"-\"" || name.contains(OWNER_SEPARATOR) || name.contains(['\n', '\r']);
    anyhow::ensure!(
        !(is_ambiguous && (keyword, preposition) == ("OWNER", "TO")),
        PermanentError(format!("the name of the owner {name} is ambiguous in the output of pg_dump; rename the role"))
    );
    Ok(())
}

/// Returns an entry for each object, after one for the session's settings.
pub fn split_dump(dump: &str) -> Result<Vec<DumpEntry>> {
    let mut entries = vec![DumpEntry::from_header("settings; Type: session")];
    let mut statement_tokens = Vec::new();
    for token in pg_query::scan_tokens(dump).context("the output of pg_dump is not SQL")? {
        let range = token.start as usize..token.end as usize;
        if token.token == Token::SqlComment as i32 {
            if let Some(header) = dump[range].strip_prefix(HEADER_PREFIX) {
                entries.push(DumpEntry::from_header(header));
            }
            continue;
        }
        statement_tokens.push(range);
        if token.token == Token::Ascii59 as i32 {
            check_owner_name(dump, &statement_tokens)?;
            let statement = format_statement(dump, &std::mem::take(&mut statement_tokens));
            if !statement.is_empty() {
                entries.last_mut().expect("the first entry exists").statements += &(statement + "\n");
            }
        }
    }
    anyhow::ensure!(statement_tokens.is_empty(), "the output of pg_dump ends inside a statement");
    Ok(entries)
}

pub fn join_scripts(entries: &[DumpEntry], settings_script: &str) -> String {
    String::from_iter(entries.iter().map(|entry| entry.format_script(settings_script)))
}
