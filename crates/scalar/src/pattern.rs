//! Translates `LIKE` patterns and a subset of PostgreSQL's regular expressions to the syntax of the `regex` crate.

use std::rc::Rc;
use std::str::Chars;

use regex::{Regex, RegexBuilder};

use crate::kernel::{Parse, check_output_size};
use crate::text::{lower_character, upper_character};
use crate::{Result, bail, sql_error};

const MAX_COMPILED_BYTES: usize = 2 << 20;

/// A translated pattern, compiled.
#[derive(Clone)]
pub struct Pattern(pub Rc<Regex>);

impl Parse for Pattern {
    fn parse_text(text: &str) -> Result<Self> {
        let regex = RegexBuilder::new(text).dot_matches_new_line(true).size_limit(MAX_COMPILED_BYTES).build();
        Ok(Self(Rc::new(
            regex.map_err(|_| sql_error!(Unsupported, "the invalid or too large pattern \"{text:.100}\""))?,
        )))
    }
}

impl Pattern {
    /// Returns the first group of the first match, or the whole match if the pattern has no group.
    pub fn extract_group<'a>(&self, text: &'a str) -> Option<&'a str> {
        Some(self.0.captures(text)?.get(usize::from(self.0.captures_len() > 1))?.as_str())
    }

    /// Unlike the `regex` crate, PostgreSQL also replaces an empty match that directly follows another match.
    pub fn replace_matches(&self, text: &str, replacement: &str, is_global: bool) -> Result<String> {
        let mut output = String::new();
        let mut copied_length = 0;
        let mut search_start = 0;
        while search_start <= text.len()
            && let Some(captures) = self.0.captures_at(text, search_start)
        {
            let range = captures.get_match().range();
            output.push_str(&text[copied_length..range.start]);
            let mut characters = replacement.chars();
            while let Some(character) = characters.next() {
                let get_group = |index| captures.get(index).map_or("", |group| group.as_str());
                match if character == '\\' { characters.next() } else { None } {
                    Some(digit @ '1'..='9') => output.push_str(get_group(digit as usize - '0' as usize)),
                    Some('&') => output.push_str(get_group(0)),
                    Some('\\') | None => output.push(character),
                    Some(other) => output.extend(['\\', other]),
                }
                check_output_size(output.len())?;
            }
            copied_length = range.end;
            if !is_global {
                break;
            }
            search_start = range.end
                + if range.is_empty() { text[range.end..].chars().next().map_or(1, char::len_utf8) } else { 0 };
        }
        Ok(output + &text[copied_length..])
    }
}

fn escape_character(character: char) -> String {
    regex::escape(character.encode_utf8(&mut [0; 4]))
}

/// A `%` at either end only removes that anchor, so that the `regex` crate can search for the literal next to it.
pub fn translate_like(pattern: &str) -> Result<String> {
    let mut output = String::from(if pattern.starts_with('%') { "" } else { "^" });
    let mut characters = pattern.trim_start_matches('%').chars();
    while let Some(character) = characters.next() {
        match character {
            '%' if characters.clone().all(|next| next == '%') => return Ok(output),
            '%' => output.push_str(".*"),
            '_' => output.push('.'),
            '\\' => match characters.next() {
                Some(escaped) => output.push_str(&escape_character(escaped)),
                None => bail!(Unsupported, "a LIKE pattern that ends with its escape character"),
            },
            _ => output.push_str(&escape_character(character)),
        }
    }
    Ok(output + "$")
}

/// Rewrites a `LIKE` pattern so that its escape character is the backslash.
pub fn replace_like_escape(pattern: &str, escape: &str) -> Result<String> {
    if escape.chars().count() > 1 {
        bail!(Invalid, "invalid escape string \"{escape:.100}\"");
    }
    let mut output = String::new();
    let mut characters = pattern.chars();
    while let Some(character) = characters.next() {
        match character {
            _ if escape.starts_with(character) => output.extend(['\\'].into_iter().chain(characters.next())),
            '\\' => output.push_str("\\\\"),
            _ => output.push(character),
        }
    }
    Ok(output)
}

/// PostgreSQL finds the longest match and the `regex` crate the first by priority. The two are the same for a sequence
/// of greedily repeated character classes, so only that is accepted if `needs_extent`. A choice among literals may precede the first
/// repetition if none is a prefix of another, because at most one of them then matches.
pub fn translate_regex(pattern: &str, flags: &str, needs_extent: bool) -> Result<String> {
    if !flags.chars().all(|flag| flag == 'i' || (flag == 'g' && needs_extent)) {
        bail!(Unsupported, "the regular expression flags \"{flags:.100}\"");
    }
    let translator = Translator { characters: pattern.chars(), ignores_case: flags.contains('i'), needs_extent };
    translator.translate_pattern().ok_or_else(|| sql_error!(Unsupported, "the regular expression \"{pattern:.100}\""))
}

struct Translator<'a> {
    characters: Chars<'a>,
    ignores_case: bool,
    needs_extent: bool,
}

impl Translator<'_> {
    fn consume_prefix(&mut self, prefix: &str) -> bool {
        self.characters.as_str().strip_prefix(prefix).map(|rest| self.characters = rest.chars()).is_some()
    }

    fn translate_pattern(mut self) -> Option<String> {
        let mut output = String::new();
        let (mut is_repeatable, mut has_repetition) = (false, false);
        // The input from the start of the last group on.
        let mut group_input = self.characters.as_str();
        while let Some(character) = self.characters.next() {
            match character {
                '*' | '+' | '?' if is_repeatable => output.push(character),
                '{' if is_repeatable => {
                    let (counts, rest) = self.characters.as_str().split_once('}')?;
                    let is_count = |count: &str| !count.starts_with('+') && count.parse::<u8>().is_ok();
                    counts.strip_suffix(',').unwrap_or(counts).split(',').all(is_count).then_some(())?;
                    output.extend(["{", counts, "}"]);
                    self.characters = rest.chars();
                }
                '|' if self.needs_extent && (has_repetition || !self.is_in_literal_choice(group_input)) => return None,
                '*' | '+' | '?' | '{' => return None,
                '(' if self.consume_prefix("?:") => output.push_str("(?:"),
                '(' | ')' | '|' | '^' | '$' | '.' => output.push(character),
                '[' => output.push_str(&self.translate_class()?),
                '\\' => output.push_str(&format!("[{}]", self.translate_escape()?)),
                _ => output.push_str(&format!("[{}]", self.list_cases(character))),
            }
            has_repetition |= "*+?{".contains(character);
            if character == '(' {
                group_input = self.characters.as_str();
            }
            is_repeatable = if character == ')' { !self.needs_extent } else { !"*+?{(|^$".contains(character) };
        }
        Some(output)
    }

    /// Returns whether the next character belongs to the group that `group_input` starts with, and whether that group has only
    /// literals of which none is a prefix of another.
    fn is_in_literal_choice(&self, group_input: &str) -> bool {
        let body = group_input.split(')').next().unwrap_or_default();
        let mut literals: Vec<_> = body.split('|').map(str::to_ascii_lowercase).collect();
        literals.sort_unstable();
        group_input.len() - self.characters.as_str().len() <= body.len()
            && !body.contains(|character| r"*+?{([\^$.".contains(character))
            && (body.is_ascii() || !self.ignores_case)
            && literals.windows(2).all(|pair| !pair[1].starts_with(&pair[0]))
    }

    fn list_cases(&self, character: char) -> String {
        if self.ignores_case {
            escape_character(lower_character(character)) + &escape_character(upper_character(character))
        } else {
            escape_character(character)
        }
    }

    fn translate_escape(&mut self) -> Option<String> {
        let members = match self.characters.next()? {
            'd' => "0-9",
            'D' => "[^0-9]",
            'w' => r"\p{Alphabetic}0-9_",
            'W' => r"[^\p{Alphabetic}0-9_]",
            letter @ ('s' | 'S' | 'n' | 'r' | 't') => return Some(format!("\\{letter}")),
            symbol if symbol.is_ascii_punctuation() || symbol == ' ' => return Some(escape_character(symbol)),
            _ => return None,
        };
        Some(members.to_owned())
    }

    fn translate_class(&mut self) -> Option<String> {
        const NAMED_CLASSES: [(&str, &str); 4] = [
            (":digit:]", "0-9"),
            (":alpha:]", r"\p{Alphabetic}"),
            (":alnum:]", r"\p{Alphabetic}0-9"),
            (":space:]", r"\s"),
        ];
        let opening = if self.consume_prefix("^") { "[^" } else { "[" };
        let mut members = String::new();
        loop {
            let character = self.characters.next()?;
            let rest = self.characters.as_str();
            match character {
                ']' if !members.is_empty() => return Some(format!("{opening}{members}]")),
                '-' if !members.is_empty() && !rest.starts_with(']') => return None,
                '[' => members.push_str(NAMED_CLASSES.iter().find(|class| self.consume_prefix(class.0))?.1),
                '\\' => members.push_str(&self.translate_escape()?),
                _ if rest.starts_with('-') && !rest.starts_with("-]") => {
                    let last = self
                        .characters
                        .nth(1)
                        .filter(|&last| last.is_ascii() && last >= character && !"[\\".contains(last))?;
                    members.extend((character..=last).map(|member| self.list_cases(member)));
                }
                _ => members.push_str(&self.list_cases(character)),
            }
        }
    }
}
