//! The templates of `to_char` for numbers: `FM`, digits, group separators and a decimal point, between plain symbols.

use std::rc::Rc;
use std::sync::LazyLock;

use regex::Regex;

use crate::kernel::Parse;
use crate::numeric::{Numeric, Rounding};
use crate::{Result, bail};

static SYNTAX: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(FM|fm)?([$€£ ]*)([09](?:[,G]?[09]){0,99})(?:[.D]([09]{1,99}))?([%€ ]*)$")
        .expect("the pattern is valid")
});

#[derive(Clone)]
pub struct NumberTemplate {
    is_padded: bool,
    prefix: Rc<str>,
    integer: Rc<str>,
    fraction: Rc<str>,
    suffix: Rc<str>,
}

impl Parse for NumberTemplate {
    fn parse_text(template: &str) -> Result<Self> {
        let Some(captures) = SYNTAX.captures(template) else {
            bail!(Unsupported, "the number template \"{template:.100}\"")
        };
        let [prefix, integer, fraction, suffix] =
            [2, 3, 4, 5].map(|index| captures.get(index).map_or("", |part| part.as_str()).into());
        Ok(Self { is_padded: captures.get(1).is_none(), prefix, integer, fraction, suffix })
    }
}

impl NumberTemplate {
    pub fn format_numeric(&self, value: Numeric) -> Result<String> {
        self.format_digits(&value.round_to_scale(self.fraction.len() as i32, Rounding::Nearest)?.to_string())
    }

    /// PostgreSQL shortens the template if it asks for more than `max_digit_count` digits.
    pub fn format_float(&self, value: f64, max_digit_count: usize) -> Result<String> {
        if !self.fraction.is_empty() && format!("{:.0}", value.abs()).len() + self.fraction.len() > max_digit_count {
            bail!(Unsupported, "to_char of a float with more than {max_digit_count} digits");
        }
        self.format_digits(&format!("{value:.*}", self.fraction.len()))
    }

    fn format_digits(&self, number: &str) -> Result<String> {
        let unsigned = number.trim_start_matches('-');
        let (mut integer, mut fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let width = self.integer.matches(['0', '9']).count();
        if integer.len() > width || !integer.starts_with(|digit: char| digit.is_ascii_digit()) {
            bail!(Unsupported, "to_char of {number:.100}, which does not fit in {width} digits");
        }
        if integer == "0" && !fraction.is_empty() && !self.integer.contains('0') {
            integer = "";
        }
        if !self.is_padded {
            let required_length = self.fraction.rfind('0').map_or(0, |index| index + 1);
            fraction = &fraction[..fraction.trim_end_matches('0').len().max(required_length)];
            if integer.is_empty() && fraction.is_empty() {
                integer = "0";
            }
        }
        let padded = format!("{integer:>width$}");
        let mut digits = padded.chars();
        let mut body = String::new();
        for symbol in self.integer.chars() {
            match if symbol.is_ascii_digit() { digits.next() } else { None } {
                Some(' ') | None if body.is_empty() && symbol != '0' => {}
                Some(' ') => body.push('0'),
                digit => body.push(digit.unwrap_or(',')),
            }
        }
        body.insert_str(0, &number[..number.len() - unsigned.len()]);
        let body_width = if self.is_padded { self.integer.len() + 1 } else { 0 };
        let point = if self.fraction.is_empty() { "" } else { "." };
        Ok(format!("{}{body:>body_width$}{point}{fraction}{}", self.prefix, self.suffix))
    }
}
