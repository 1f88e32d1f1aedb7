//! Recognizes the statements that only begin or end a transaction block, change a setting, or deallocate. It is all the SQL that the gateway reads.

use crate::dispatch::{IsolationLevel, TransactionModes};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    /// With its command tag.
    Begin(&'static str, TransactionModes),
    Commit,
    Rollback,
    /// SET, RESET or DISCARD, which may be invalid.
    Set,
    /// Stands for the rest of the text.
    Other,
}

/// The operand of DEALLOCATE.
#[derive(Debug, PartialEq, Eq)]
pub enum Deallocation {
    All,
    Named(Vec<u8>),
}

/// The text that is left.
#[derive(Clone, Copy)]
struct Lexer<'a>(&'a [u8]);

impl<'a> Lexer<'a> {
    /// An unterminated block comment stays.
    fn skip_space(&mut self) {
        loop {
            self.0 = self.0.trim_ascii_start();
            let comment_length = match self.0 {
                [b'-', b'-', ..] => self.0.iter().position(|byte| b"\r\n".contains(byte)).or(Some(self.0.len())),
                [b'/', b'*', ..] => find_comment_end(self.0),
                _ => None,
            };
            let Some(length) = comment_length else { return };
            self.0 = &self.0[length..];
        }
    }

    /// Returns a word, a quoted text or one other byte.
    fn take_token(&mut self) -> Option<&'a [u8]> {
        self.skip_space();
        let is_in_word = |byte: &u8| byte.is_ascii_alphanumeric() || b"_$".contains(byte) || !byte.is_ascii();
        let length = match self.0.split_first()? {
            (quote @ (b'\'' | b'"'), rest) => rest.iter().position(|byte| byte == quote).map(|index| index + 2),
            (first, _) if is_in_word(first) => self.0.iter().position(|byte| !is_in_word(byte)),
            _ => Some(1),
        };
        self.0.split_off(..length.unwrap_or(self.0.len()))
    }

    /// Takes `tokens` if they come next.
    fn accept_tokens(&mut self, tokens: &[&str]) -> bool {
        let mut rest = *self;
        let is_next = |token: &&str| rest.take_token().is_some_and(|next| next.eq_ignore_ascii_case(token.as_bytes()));
        tokens.iter().all(is_next).then(|| *self = rest).is_some()
    }

    fn accept_option<T: Copy>(&mut self, options: &[(&[&str], T)]) -> Option<T> {
        options.iter().find(|(tokens, _)| self.accept_tokens(tokens)).map(|&(_, value)| value)
    }

    fn accept_statement_end(&mut self) -> bool {
        self.accept_tokens(&[";"]) || { *self }.take_token().is_none()
    }

    fn parse_modes(&mut self) -> Option<TransactionModes> {
        let mut modes = TransactionModes::default();
        while !self.accept_statement_end() {
            if modes != TransactionModes::default() {
                self.accept_tokens(&[","]);
            }
            if self.accept_tokens(&["isolation", "level"]) {
                modes.isolation_level = Some(self.accept_option(&[
                    (&["read", "uncommitted"], IsolationLevel::ReadUncommitted),
                    (&["read", "committed"], IsolationLevel::ReadCommitted),
                    (&["repeatable", "read"], IsolationLevel::RepeatableRead),
                    (&["serializable"], IsolationLevel::Serializable),
                ])?);
            } else if let Some(is_read_only) =
                self.accept_option(&[(&["read", "only"], true), (&["read", "write"], false)])
            {
                modes.is_read_only = Some(is_read_only);
            } else {
                modes.is_deferrable =
                    Some(self.accept_option(&[(&["deferrable"], true), (&["not", "deferrable"], false)])?);
            }
        }
        Some(modes)
    }

    fn parse_command(&mut self) -> Option<Command> {
        let word = self.take_token()?;
        let is_any = |keywords: &[&str]| keywords.iter().any(|keyword| word.eq_ignore_ascii_case(keyword.as_bytes()));
        if is_any(&["set", "reset", "discard"]) {
            while !self.accept_statement_end() {
                self.take_token();
            }
            return Some(Command::Set);
        }
        if is_any(&["start"]) {
            self.accept_tokens(&["transaction"]).then_some(())?;
            return Some(Command::Begin("START TRANSACTION", self.parse_modes()?));
        }
        is_any(&["begin", "commit", "end", "rollback", "abort"]).then_some(())?;
        let _ = self.accept_tokens(&["work"]) || self.accept_tokens(&["transaction"]);
        if is_any(&["begin"]) {
            return Some(Command::Begin("BEGIN", self.parse_modes()?));
        }
        self.accept_statement_end()
            .then(|| if is_any(&["commit", "end"]) { Command::Commit } else { Command::Rollback })
    }
}

/// Returns the length of the block comment that `text` starts with. Such comments nest.
fn find_comment_end(text: &[u8]) -> Option<usize> {
    let (mut index, mut depth) = (2, 1_usize);
    while depth > 0 {
        match text.get(index..index + 2)? {
            b"/*" => (index, depth) = (index + 2, depth + 1),
            b"*/" => (index, depth) = (index + 2, depth - 1),
            _ => index += 1,
        }
    }
    Some(index)
}

/// Yields the statements of `text`, through the first that is `Command::Other`.
pub fn iter_commands(text: &[u8]) -> impl Iterator<Item = Command> {
    let mut lexer = Lexer(text);
    std::iter::from_fn(move || {
        while lexer.accept_tokens(&[";"]) {}
        { lexer }.take_token()?;
        let command = lexer.parse_command();
        if command.is_none() {
            lexer.0 = &[];
        }
        Some(command.unwrap_or(Command::Other))
    })
}

/// Returns the operand if `text` is ASCII, and has one DEALLOCATE and no other statement.
pub fn parse_deallocation(text: &[u8]) -> Option<Deallocation> {
    let mut lexer = Lexer(text);
    (lexer.accept_tokens(&["deallocate"]) && text.is_ascii()).then_some(())?;
    lexer.accept_tokens(&["prepare"]);
    let deallocation = match lexer.take_token()? {
        word if word.eq_ignore_ascii_case(b"all") => Deallocation::All,
        [b'"', name @ .., b'"'] => Deallocation::Named(name.to_vec()),
        word @ [b'a'..=b'z' | b'A'..=b'Z' | b'_', ..] => Deallocation::Named(word.to_ascii_lowercase()),
        _ => return None,
    };
    iter_commands(lexer.0).next().is_none().then_some(deallocation)
}

#[cfg(test)]
mod tests {
    use super::Command::*;
    use super::*;

    #[test]
    fn only_a_lone_deallocate_has_an_operand() {
        let parse_text = |text: &str| parse_deallocation(text.as_bytes());
        assert_eq!(parse_text("deallocate PREPARE All; -- c"), Some(Deallocation::All));
        assert_eq!(parse_text("DEALLOCATE _Pg3_0"), Some(Deallocation::Named(b"_pg3_0".to_vec())));
        assert_eq!(parse_text("DEALLOCATE \"ALL\""), Some(Deallocation::Named(b"ALL".to_vec())));
        for operand in ["", "a b", "a; SELECT", "1", "'a'", "\"a", "\"a\"\"b\"", "U&\"a\"", "é", "a /*"] {
            assert_eq!(parse_text(&format!("DEALLOCATE {operand}")), None, "{operand}");
        }
    }

    #[test]
    fn only_whole_valid_statements_are_recognized() {
        let begin = Begin("BEGIN", TransactionModes::default());
        let modes = TransactionModes {
            isolation_level: Some(IsolationLevel::RepeatableRead),
            is_read_only: Some(true),
            is_deferrable: Some(false),
        };
        let cases: &[(&str, &[Command])] = &[
            (" ;; -- BEGIN", &[]),
            ("/* a /* b */ ; */ begin Work;-- c\nEND", &[begin, Commit]),
            (
                "START TRANSACTION ISOLATION LEVEL REPEATABLE READ READ ONLY, NOT DEFERRABLE",
                &[Begin("START TRANSACTION", modes)],
            ),
            ("SET a = ';BEGIN'; ABORT; BEGIN; SELECT 1; COMMIT", &[Set, Rollback, begin, Other]),
        ];
        for (text, expected) in cases {
            assert_eq!(iter_commands(text.as_bytes()).collect::<Vec<_>>(), *expected, "{text}");
        }
        for text in
            ["ROLLBACK TO s", "COMMIT AND CHAIN", "BEGIN, READ ONLY", "BEGIN READ ONLY,", "BEGIN /*", "BEGINS", "START"]
        {
            assert_eq!(iter_commands(text.as_bytes()).collect::<Vec<_>>(), [Other], "{text}");
        }
    }
}
