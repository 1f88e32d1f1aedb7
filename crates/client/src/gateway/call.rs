//! A statement with its arguments, as far as the protocol shows them.

use bytes::Buf;

/// Only this much of a simple query is searched for literals.
const MAX_SCANNED_BYTES: usize = 4096;

#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub text: &'a [u8],
    /// The end of a Bind message. A simple query has its arguments in its text, as literals.
    pub bound_arguments: Option<&'a [u8]>,
}

/// Yields each unsigned integer or quoted string with the text before it, and last the remaining text with no literal.
fn split_literals(text: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut remainder = Some(&text[..text.len().min(MAX_SCANNED_BYTES)]);
    std::iter::from_fn(move || {
        let text = remainder.take()?;
        let starts_literal = |pair: &[u8]| {
            pair[1] == b'\'' || pair[1].is_ascii_digit() && !pair[0].is_ascii_alphanumeric() && pair[0] != b'_'
        };
        let Some(index) = text.windows(2).position(starts_literal) else { return Some((text, &text[..0])) };
        let quote_bytes = usize::from(text[index + 1] == b'\'');
        let rest = &text[index + 1 + quote_bytes..];
        let ends_literal = |byte: &u8| if quote_bytes > 0 { *byte == b'\'' } else { !byte.is_ascii_digit() };
        let length = rest.iter().position(ends_literal).unwrap_or(rest.len());
        remainder = rest.get(length + quote_bytes..);
        Some((&text[..=index], &rest[..length]))
    })
}

impl<'a> Call<'a> {
    /// Yields the text that all calls of the statement share.
    pub fn iter_template_parts(&self) -> impl Iterator<Item = &'a [u8]> {
        let (whole_text, split_text) =
            if self.bound_arguments.is_some() { (self.text, &[][..]) } else { (&[][..], self.text) };
        split_literals(split_text).map(|(part, _)| part).chain([whole_text])
    }

    /// NULL is empty. Stops where the message is malformed.
    pub fn iter_arguments(&self) -> impl Iterator<Item = &'a [u8]> {
        let find_values = |mut rest: &'a [u8]| {
            let format_bytes = size_of::<u16>() * usize::from(rest.try_get_u16().ok()?);
            rest.split_off(..format_bytes)?;
            let value_count = rest.try_get_u16().ok()?;
            Some((0..value_count).map_while(move |_| {
                let length = rest.try_get_i32().ok()?.max(0);
                rest.split_off(..length as usize)
            }))
        };
        let literals = self.bound_arguments.is_none().then(|| split_literals(self.text).map(|(_, literal)| literal));
        self.bound_arguments.and_then(find_values).into_iter().flatten().chain(literals.into_iter().flatten())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn simple_queries_that_differ_in_literals_share_a_template() {
        let [first, second] =
            [&b"SELECT c1 FROM t_2 WHERE a=17 AND b = 'x y'"[..], b"SELECT c1 FROM t_2 WHERE a=5 AND b = ''"]
                .map(|text| Call { text, bound_arguments: None });
        assert!(first.iter_template_parts().eq(second.iter_template_parts()));
        assert_eq!(first.iter_arguments().take(2).collect::<Vec<_>>(), [&b"17"[..], b"x y"]);
    }

    proptest::proptest! {
        #[test]
        fn arguments_are_parts_of_any_input(input in proptest::collection::vec(proptest::sample::select(&b"\0\0\0\x01\xff'7 "[..]), 0..40)) {
            for bound_arguments in [None, Some(&input[..])] {
                let byte_count: usize = Call { text: &input, bound_arguments }.iter_arguments().map(<[u8]>::len).sum();
                proptest::prop_assert!(byte_count <= input.len());
            }
        }
    }
}
