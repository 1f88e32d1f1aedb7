//! Adapts a connection with `replication=database` to an ordinary backend, in which the extension runs the replication commands.

use bytes::{Buf, BufMut, BytesMut};
use waterline_ipc::sessions::REPLICATION_COMMAND_PARAMETER;

use super::wire::{ErrorResponse, parse_client_message, put_message};

/// The first keywords of PostgreSQL's replication grammar. SHOW is SQL too.
const COMMANDS: [&str; 9] = [
    "ALTER_REPLICATION_SLOT",
    "BASE_BACKUP",
    "CREATE_REPLICATION_SLOT",
    "DROP_REPLICATION_SLOT",
    "IDENTIFY_SYSTEM",
    "READ_REPLICATION_SLOT",
    "START_REPLICATION",
    "TIMELINE_HISTORY",
    "UPLOAD_MANIFEST",
];

/// Returns whether the `value` of the startup parameter `replication` asks for logical replication.
pub fn parse_replication_mode(value: &[u8]) -> Result<bool, ErrorResponse> {
    match &value.to_ascii_lowercase()[..] {
        b"database" => Ok(true),
        b"false" | b"off" | b"no" | b"0" => Ok(false),
        b"true" | b"on" | b"yes" | b"1" => {
            Err(ErrorResponse::fatal("0A000", "physical replication is not supported by Waterline")
                .with_hint("Connect to a database with replication=database, and use logical replication."))
        }
        _ => {
            let message = format!("invalid value for parameter \"replication\": \"{}\"", value.escape_ascii());
            Err(ErrorResponse::fatal("22023", message))
        }
    }
}

fn is_replication_command(query: &[u8]) -> bool {
    let mut words = query.trim_ascii_start().split(|&byte| !byte.is_ascii_alphanumeric() && byte != b'_');
    words.next().is_some_and(|word| COMMANDS.iter().any(|command| command.as_bytes() == word))
}

/// Removes the complete messages from `input` and returns them, with each replication command as the value of a SET statement.
pub fn rewrite_commands(input: &mut BytesMut) -> Result<Vec<u8>, ErrorResponse> {
    let mut output = Vec::new();
    while let Some(message) = parse_client_message(input)? {
        match message.body.strip_suffix(b"\0").filter(|query| message.tag == b'Q' && is_replication_command(query)) {
            None => output.put_slice(message.bytes),
            Some(command) => put_message(&mut output, b'Q', |output| {
                output.put_slice(format!("SET {REPLICATION_COMMAND_PARAMETER} = E'").as_bytes());
                command.iter().for_each(|&byte| output.put_bytes(byte, if b"'\\".contains(&byte) { 2 } else { 1 }));
                output.put_slice(b"'\0");
            }),
        }
        input.advance(message.bytes.len());
    }
    Ok(output)
}
