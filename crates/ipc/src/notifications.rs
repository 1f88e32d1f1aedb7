//! What a backend tells the gateway about a session's LISTEN statements.

use serde::{Deserialize, Serialize};
use waterline_types::Lsn;

/// The gateway keeps it for the session. A session without channels is no listener.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// In the order of the LISTEN statements, each with the position above which its commits are delivered.
    pub channels: Vec<(String, Lsn)>,
    pub encoding: ClientEncoding,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientEncoding {
    /// PostgreSQL's `pg_enc`.
    pub id: i32,
    /// The byte of each character outside ASCII that has one, ascending by character. `None` if the client accepts UTF-8.
    pub characters: Option<Vec<(char, u8)>>,
}

impl ClientEncoding {
    /// Appends `text` to `output`. Fails with the first character that cannot be converted.
    pub fn encode_text(&self, text: &str, output: &mut Vec<u8>) -> Result<(), char> {
        let Some(characters) = &self.characters else {
            output.extend(text.as_bytes());
            return Ok(());
        };
        for character in text.chars() {
            let find_index = || characters.binary_search_by_key(&character, |&(each, _)| each).map_err(|_| character);
            output.push(if character.is_ascii() { character as u8 } else { characters[find_index()?].1 });
        }
        Ok(())
    }
}
