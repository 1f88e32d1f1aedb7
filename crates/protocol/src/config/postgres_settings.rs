//! Reads a compute node's `postgres_settings`.

/// Returns the value in the last of the `postgresql.conf` lines that sets `name`. Escapes in it are not decoded.
pub fn find_setting<'a>(lines: &'a [String], name: &str) -> Option<&'a str> {
    lines.iter().flat_map(|line| line.lines()).rev().find_map(|line| {
        let is_separator = |character: char| character == '=' || character.is_whitespace();
        let (_, value) =
            line.trim_start().split_once(is_separator).filter(|(key, _)| key.eq_ignore_ascii_case(name))?;
        let value = value.trim_start_matches(is_separator);
        match value.strip_prefix('\'') {
            Some(quoted_value) => quoted_value.split('\'').next(),
            None => value.split('#').next().map(str::trim_end),
        }
    })
}
