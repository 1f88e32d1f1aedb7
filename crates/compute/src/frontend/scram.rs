//! The server's side of SCRAM-SHA-256 and SCRAM-SHA-256-PLUS (RFC 5802), without I/O.

use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use waterline_ipc::sessions::ScramKeys;

use super::wire::{ErrorResponse, PROTOCOL_VIOLATION};

const MECHANISM: &[u8] = b"SCRAM-SHA-256";
const BINDING_MECHANISM: &[u8] = b"SCRAM-SHA-256-PLUS";
const SALT_BYTES: usize = 16;
const NONCE_BYTES: usize = 18;

type Key = [u8; 32];

pub struct Verifier {
    iteration_count: u32,
    /// In Base64.
    salt: String,
    /// One for each accepted password.
    keys: Vec<PasswordKeys>,
}

struct PasswordKeys {
    stored_key: Key,
    server_key: Key,
}

impl Verifier {
    /// Parses `pg_authid.rolpassword`. Returns `None` for an MD5 hash.
    pub fn parse(text: &str) -> Option<Self> {
        let (parameters, keys) = text.strip_prefix("SCRAM-SHA-256$")?.split_once('$')?;
        let (iteration_count, salt) = parameters.split_once(':')?;
        let (stored_key, server_key) = keys.split_once(':')?;
        Some(Self {
            iteration_count: iteration_count.parse().ok()?,
            salt: salt.to_owned(),
            keys: vec![PasswordKeys {
                stored_key: decode_key(stored_key.as_bytes())?,
                server_key: decode_key(server_key.as_bytes())?,
            }],
        })
    }

    /// Accepts each of `passwords`. They must be generated keys, since the verifier has one iteration.
    pub fn derive_from_passwords(passwords: impl Iterator<Item = String>) -> Self {
        let salt: [u8; SALT_BYTES] = rand::random();
        let derive_keys = |password: String| {
            let salted_password = compute_hmac(password.as_bytes(), &[&salt, &1_u32.to_be_bytes()]);
            PasswordKeys {
                stored_key: Sha256::digest(compute_hmac(&salted_password, &[b"Client Key"])).into(),
                server_key: compute_hmac(&salted_password, &[b"Server Key"]),
            }
        };
        Self { iteration_count: 1, salt: BASE64_STANDARD.encode(salt), keys: passwords.map(derive_keys).collect() }
    }

    /// Returns a verifier that no password matches. Its salt is constant for `user`, as that of an existing role is.
    pub fn create_mock(user: &[u8], secret: &[u8], iteration_count: u32) -> Self {
        let salt = BASE64_STANDARD.encode(&compute_hmac(secret, &[b"mock salt\0", user])[..SALT_BYTES]);
        Self {
            iteration_count,
            salt,
            keys: vec![PasswordKeys { stored_key: rand::random(), server_key: rand::random() }],
        }
    }
}

pub fn list_mechanisms(certificate_hash: Option<&[u8]>) -> &'static [&'static [u8]] {
    if certificate_hash.is_some() { &[BINDING_MECHANISM, MECHANISM] } else { &[MECHANISM] }
}

/// An exchange that waits for the client-final-message.
pub struct Exchange {
    verifier: Verifier,
    has_channel_binding: bool,
    /// The expected values of the attributes `c` and `r`.
    binding: String,
    nonce: String,
    client_first_bare: Vec<u8>,
    pub server_first: String,
}

impl Exchange {
    pub fn begin(
        verifier: Verifier,
        certificate_hash: Option<&[u8]>,
        mechanism: &[u8],
        client_first: &[u8],
    ) -> Result<Self, ErrorResponse> {
        if !list_mechanisms(certificate_hash).contains(&mechanism) {
            return Err(build_violation("client selected an invalid SASL authentication mechanism"));
        }
        let has_channel_binding = mechanism == BINDING_MECHANISM;
        let mut fields = Fields::new(client_first)?;
        match (fields.read_field()?, has_channel_binding) {
            (b"y", false) if certificate_hash.is_some() => {
                return Err(ErrorResponse::fatal("28000", "SCRAM channel binding negotiation error")
                    .with_detail("The client assumes that the server lacks channel binding, but the server has it."));
            }
            (b"n" | b"y", false) | (b"p=tls-server-end-point", true) => {}
            ([b'p', b'=', name @ ..], true) => {
                let name = name[..name.len().min(30)].escape_ascii();
                return Err(build_violation(format!("unsupported SCRAM channel-binding type \"{name}\"")));
            }
            _ => return Err(build_syntax_error("The channel-binding flag does not match the selected mechanism.")),
        }
        match fields.read_field()? {
            [] => {}
            [b'a', ..] => {
                return Err(ErrorResponse::fatal(
                    "0A000",
                    "client uses authorization identity, but it is not supported",
                ));
            }
            _ => return Err(build_syntax_error("Unexpected attribute in client-first-message.")),
        }
        let client_first_bare = fields.0.unwrap_or_default();
        if client_first_bare.starts_with(b"m") {
            return Err(ErrorResponse::fatal("0A000", "client requires an unsupported SCRAM extension"));
        }
        // The user name of the startup packet takes the place of this one.
        fields.read_value(b'n')?;
        let client_nonce = str::from_utf8(fields.read_value(b'r')?)
            .ok()
            .filter(|nonce| nonce.bytes().all(|byte| byte.is_ascii_graphic()))
            .ok_or_else(|| build_violation("non-printable characters in SCRAM nonce"))?;
        while !fields.is_empty() {
            fields.read_attribute()?;
        }

        let header = &client_first[..client_first.len() - client_first_bare.len()];
        let binding_data = certificate_hash.filter(|_| has_channel_binding).unwrap_or_default();
        let nonce = format!("{client_nonce}{}", BASE64_STANDARD.encode(rand::random::<[u8; NONCE_BYTES]>()));
        Ok(Self {
            server_first: format!("r={nonce},s={},i={}", verifier.salt, verifier.iteration_count),
            verifier,
            has_channel_binding,
            binding: BASE64_STANDARD.encode([header, binding_data].concat()),
            nonce,
            client_first_bare: client_first_bare.to_vec(),
        })
    }

    /// Returns the server-final-message and the client's keys, or `None` if the password is wrong.
    pub fn finish(self, client_final: &[u8]) -> Result<Option<(String, ScramKeys)>, ErrorResponse> {
        let mut fields = Fields::new(client_final)?;
        if fields.read_value(b'c')? != self.binding.as_bytes() {
            return Err(match self.has_channel_binding {
                true => ErrorResponse::fatal("28000", "SCRAM channel binding check failed"),
                false => build_violation("unexpected SCRAM channel-binding attribute in client-final-message"),
            });
        }
        let nonce = fields.read_value(b'r')?;
        let (proof, proof_offset) = loop {
            let offset = client_final.len() - fields.0.unwrap_or_default().len();
            if let (b'p', proof) = fields.read_attribute()? {
                break (proof, offset);
            }
        };
        let proof = decode_key(proof).ok_or_else(|| build_syntax_error("Malformed proof in client-final-message."))?;
        if !fields.is_empty() {
            return Err(build_syntax_error("The proof is not the last attribute of client-final-message."));
        }
        if nonce != self.nonce.as_bytes() {
            return Err(build_violation("invalid SCRAM response").with_detail("Nonce does not match."));
        }

        let without_proof = &client_final[..proof_offset - 1];
        let transcript = [&self.client_first_bare[..], b",", self.server_first.as_bytes(), b",", without_proof];
        Ok(self.verifier.keys.iter().find_map(|&PasswordKeys { stored_key, server_key }| {
            let client_signature = compute_hmac(&stored_key, &transcript);
            let client_key: Key = std::array::from_fn(|index| proof[index] ^ client_signature[index]);
            let is_correct = bool::from(Sha256::digest(client_key)[..].ct_eq(&stored_key));
            is_correct.then(|| {
                let server_signature = BASE64_STANDARD.encode(compute_hmac(&server_key, &transcript));
                (format!("v={server_signature}"), ScramKeys { client_key, server_key })
            })
        }))
    }
}

/// The unread comma-separated fields of a message.
struct Fields<'a>(Option<&'a [u8]>);

impl<'a> Fields<'a> {
    fn new(message: &'a [u8]) -> Result<Self, ErrorResponse> {
        if message.contains(&0) {
            return Err(build_syntax_error("The message contains a zero byte."));
        }
        Ok(Self(Some(message)))
    }

    fn is_empty(&self) -> bool {
        self.0.is_none_or(<[u8]>::is_empty)
    }

    fn read_field(&mut self) -> Result<&'a [u8], ErrorResponse> {
        let rest = self.0.ok_or_else(|| build_syntax_error("The message ends before a required attribute."))?;
        let mut parts = rest.splitn(2, |&byte| byte == b',');
        let field = parts.next().unwrap_or_default();
        self.0 = parts.next();
        Ok(field)
    }

    fn read_attribute(&mut self) -> Result<(u8, &'a [u8]), ErrorResponse> {
        match self.read_field()? {
            [name, b'=', value @ ..] if name.is_ascii_alphabetic() => Ok((*name, value)),
            _ => Err(build_syntax_error("An attribute must start with a letter and \"=\".")),
        }
    }

    fn read_value(&mut self, expected_name: u8) -> Result<&'a [u8], ErrorResponse> {
        match self.read_attribute()? {
            (name, value) if name == expected_name => Ok(value),
            (name, _) => Err(build_syntax_error(format!(
                "Expected attribute \"{}\" but found \"{}\".",
                char::from(expected_name),
                char::from(name)
            ))),
        }
    }
}

fn build_violation(message: impl Into<String>) -> ErrorResponse {
    ErrorResponse::fatal(PROTOCOL_VIOLATION, message)
}

fn build_syntax_error(detail: impl Into<String>) -> ErrorResponse {
    build_violation("malformed SCRAM message").with_detail(detail)
}

fn decode_key(text: &[u8]) -> Option<Key> {
    BASE64_STANDARD.decode(text).ok()?.try_into().ok()
}

fn compute_hmac(key: &[u8], parts: &[&[u8]]) -> Key {
    let mut hmac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
    parts.iter().for_each(|part| hmac.update(part));
    hmac.finalize().into_bytes().into()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::{Index, select};

    use super::*;

    const CLIENT_KEY: Key = [1; 32];
    const HEADER: &[u8] = b"p=tls-server-end-point,,";
    const CLIENT_FIRST_BARE: &[u8] = b"n=,r=nonce";
    const CERTIFICATE_HASH: &[u8] = &[2; 32];

    /// Returns whether the login succeeds if `edit_message` changes the client's messages 0 and 1 in transit.
    fn run_exchange(mut edit_message: impl FnMut(usize, Vec<u8>) -> Vec<u8>) -> bool {
        let stored_key = Sha256::digest(CLIENT_KEY).into();
        let verifier = Verifier {
            keys: vec![PasswordKeys { stored_key, server_key: rand::random() }],
            ..Verifier::create_mock(b"", b"", 1)
        };
        let client_first = edit_message(0, [HEADER, CLIENT_FIRST_BARE].concat());
        let Ok(exchange) = Exchange::begin(verifier, Some(CERTIFICATE_HASH), BINDING_MECHANISM, &client_first) else {
            return false;
        };
        let without_proof =
            format!("c={},r={}", BASE64_STANDARD.encode([HEADER, CERTIFICATE_HASH].concat()), exchange.nonce);
        let transcript = [CLIENT_FIRST_BARE, exchange.server_first.as_bytes(), without_proof.as_bytes()].join(&b',');
        let proof = BASE64_STANDARD.encode(compute_hmac(&stored_key, &[&transcript]).map(|byte| byte ^ CLIENT_KEY[0]));
        matches!(exchange.finish(&edit_message(1, format!("{without_proof},p={proof}").into())), Ok(Some(_)))
    }

    proptest! {
        #![proptest_config(super::super::tests::get_config())]

        #[test]
        fn only_an_unchanged_exchange_succeeds(
            edited_index in 0..2_usize,
            offset in any::<Index>(),
            removed_count in prop_oneof![0..3_usize, Just(1000)],
            inserted_bytes in proptest::collection::vec(prop_oneof![select(&b",=pr\0"[..]), any::<u8>()], 0..4),
        ) {
            let mut is_unchanged = true;
            let is_accepted = run_exchange(|index, original| {
                let mut message = original.clone();
                if index == edited_index {
                    let start = offset.index(message.len() + 1);
                    message.splice(start..message.len().min(start + removed_count), inserted_bytes.clone());
                    // PostgreSQL also ignores a comma after the proof.
                    is_unchanged = message == original || (index == 1 && message.strip_suffix(b",") == Some(&original));
                }
                message
            });
            prop_assert_eq!(is_accepted, is_unchanged);
        }
    }
}
