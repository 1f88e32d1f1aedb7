//! Tokens in the `Authorization` header of HTTP and gRPC.

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};

use crate::config::Secret;

const ENCODED_CHARACTERS: &AsciiSet = &CONTROLS.add(b' ');

/// Returns the bearer token, or the password of basic authentication, which browsers and JDBC drivers send.
pub fn parse_authorization(header: &[u8]) -> Option<String> {
    let header = decode_text(header);
    let (scheme, credentials) = header.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        let decoded = BASE64_STANDARD_NO_PAD.decode(credentials.trim_end_matches('=')).ok()?;
        return Some(decode_text(&decoded).split_once(':')?.1.to_owned());
    }
    scheme.eq_ignore_ascii_case("bearer").then(|| credentials.to_owned())
}

/// Most clients send UTF-8, and Python's send Latin-1.
fn decode_text(bytes: &[u8]) -> String {
    String::from_utf8(bytes.to_vec()).unwrap_or_else(|_| bytes.iter().copied().map(char::from).collect())
}

impl Secret {
    /// Percent-encodes all but visible ASCII. gRPC refuses most other characters in a header, and HTTP trims spaces.
    pub fn encode_token(&self) -> String {
        utf8_percent_encode(&self.0, ENCODED_CHARACTERS).to_string()
    }

    /// Accepts the secret itself and the result of [`Self::encode_token`].
    pub fn matches_token(&self, token: &str) -> bool {
        self.matches(token) | Self(self.encode_token()).matches(token)
    }
}
