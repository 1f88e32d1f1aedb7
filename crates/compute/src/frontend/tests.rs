//! Properties of the parsers that read clients' bytes.

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

use super::handshake::check_unencrypted_connection;
use super::relay::MessageScanner;
use super::startup::{PROTOCOL_3_0, StartupPacket};
use super::wire::{self, Bind, ErrorResponse, Execute, Parse, Target, put_message, put_string};

pub fn get_config() -> ProptestConfig {
    ProptestConfig { cases: 5000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() }
}

/// Zero bytes, small lengths and message types are frequent.
fn generate_bytes() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![3 => Just(0), 1 => 0..12_u8, 1 => select(&b"SPQBEXd"[..]), 1 => any::<u8>()], 0..24)
}

fn build_message(tag: u8, body: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    put_message(&mut output, tag, |output| output.extend(body));
    output
}

proptest! {
    #![proptest_config(get_config())]

    #[test]
    fn accepted_bodies_are_rebuilt_exactly(body in generate_bytes()) {
        let check_message = |tag, put: &dyn Fn(&mut Vec<u8>)| {
            let mut output = Vec::new();
            put(&mut output);
            assert_eq!(output, build_message(tag, &body));
        };
        Parse::parse(&body).inspect(|message| check_message(b'P', &|output| message.put(output)));
        Bind::parse(&body).inspect(|message| check_message(b'B', &|output| message.put(output)));
        Execute::parse(&body).inspect(|message| check_message(b'E', &|output| message.put(output)));
        Target::parse(&body).inspect(|message| check_message(b'C', &|output| message.put(output, b'C')));
        prop_assert!(wire::get_error_field(&body, b'S').is_none_or(|value| !value.contains(&0)));
    }

    #[test]
    fn later_bytes_do_not_change_a_result(input in generate_bytes(), length in any::<Index>()) {
        let early_result = wire::parse_client_message(&input[..length.index(input.len() + 1)]);
        prop_assert!(early_result == Ok(None) || early_result == wire::parse_client_message(&input));
    }

    #[test]
    fn message_boundaries_are_found_in_any_chunks(
        bodies in vec((select(&b"ZD"[..]), prop_oneof![Just(b"I".to_vec()), Just(b"Z\0\0\0\x05I".to_vec()), generate_bytes()]), 1..6),
        chunk_bytes in 1..20_usize,
    ) {
        let stream: Vec<u8> = bodies.iter().flat_map(|(tag, body)| build_message(*tag, body)).collect();
        let parsed: Vec<_> = wire::iter_messages(&stream).map(|message| (message.tag, message.body.to_vec())).collect();
        prop_assert_eq!(parsed, bodies);
        let mut scanner = MessageScanner::default();
        let mut offset = 0;
        for chunk in stream.chunks(chunk_bytes) {
            offset += chunk.len();
            let messages: Vec<_> = wire::iter_messages(&stream[..offset]).collect();
            let is_boundary = messages.iter().map(|message| message.bytes.len()).sum::<usize>() == offset;
            let is_idle = messages.last().is_some_and(|message| message.tag == b'Z' && message.body.ends_with(b"I"));
            prop_assert_eq!(scanner.scan_for_idle_state(chunk), is_boundary && is_idle);
        }
    }

    #[test]
    fn accepted_startup_parameters_are_forwarded_exactly(suffix in generate_bytes()) {
        let body = Bytes::from([&b"user\0app\0"[..], &suffix].concat());
        if let Ok(packet) = StartupPacket::parse(PROTOCOL_3_0, &body) {
            let mut output = Vec::new();
            packet.parameters.iter().flat_map(|(name, value)| [name, value]).for_each(|text| put_string(&mut output, text));
            output.push(0);
            prop_assert_eq!(output, suffix);
            prop_assert!(packet.user == "app" && packet.database == "app");
        }
    }

    #[test]
    fn error_fields_are_read_back(message in "[^\0]*", detail in "[^\0]*") {
        let bytes = Bytes::from(ErrorResponse::fatal("28000", &message).with_detail(&detail));
        let get_field = |field_type| wire::get_error_field(&bytes[wire::HEADER_BYTES..], field_type);
        prop_assert_eq!(b"MDH".map(get_field), [Some(message.as_bytes()), Some(detail.as_bytes()), None]);
    }
}

#[test]
fn only_loopback_connections_may_be_unencrypted() {
    let is_allowed = |ip: &str| check_unencrypted_connection(ip.parse().unwrap(), &StartupPacket::default()).is_ok();
    assert_eq!(["127.0.0.1", "127.9.9.9", "::1"].map(is_allowed), [true; 3]);
    assert_eq!(["192.0.2.1", "2001:db8::1", "::ffff:192.0.2.1"].map(is_allowed), [false; 3]);
}
