//! Fuzzes the decoders of the requests, replies, keys and rows that a node receives.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde::Serialize;
use serde::de::DeserializeOwned;
use waterline_columnar::manifest::{Delta, Manifest, rpc};
use waterline_columnar::{DataFile, DeleteFile};
use waterline_protocol::batch::decode_batch;
use waterline_protocol::change_batch::{Change, ChangeBatch};
use waterline_protocol::changed_keys::FollowChanges;
use waterline_protocol::sequence::{GetSequenceStates, TakeSequenceValues};
use waterline_protocol::singleton::CheckActive;
use waterline_protocol::transport::{Call, Service};
use waterline_protocol::{log, page};
use waterline_types::key::skip_components;
use waterline_types::{Lsn, Record, RowReader, ShardId};

/// Decodes `bytes` and, if that succeeds, checks that the value has a stable encoding.
fn check_decoder<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    if let Ok(value) = postcard::from_bytes::<T>(bytes) {
        let encoded = postcard::to_stdvec(&value).unwrap();
        assert_eq!(postcard::to_stdvec(&postcard::from_bytes::<T>(&encoded).unwrap()).unwrap(), encoded);
    }
}

fn check_call<S: Service, C: Call<S> + DeserializeOwned>(bytes: &[u8]) {
    check_decoder::<C>(bytes);
    check_decoder::<C::Reply>(bytes);
}

macro_rules! check_calls {
    ($bytes:expr, $module:ident::$service:ident, [$($request:ident),+]) => {
        $(check_call::<$module::$service, $module::$request>($bytes);)+
    };
}

/// Mostly small values, which are valid tags and lengths, and runs of 0xff, which are huge varints.
fn generate_input() -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![4 => 0u8..4, 2 => 0u8..16, 1 => any::<u8>()];
    let chunk =
        prop_oneof![30 => byte.prop_map(|byte| vec![byte]), 1 => (1..10usize).prop_map(|count| vec![0xff; count])];
    proptest::collection::vec(chunk, 0..80).prop_map(|chunks| chunks.concat())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn messages_are_accepted_or_rejected(bytes in generate_input()) {
        check_calls!(&bytes, log::LogRequest, [
            Submit, SubmitOnce, GetReadPosition, GetLeaderPosition, GetTerm, GetLayout, GetControlState, SessionHeartbeat,
            NodeHeartbeat, Fetch, Replicate, GetLogStatus, DrainNode, ChangeMembership, AcceptDataLossRisk, RelayWaitGraph
        ]);
        check_call::<log::LogRequest, waterline_protocol::marks::SubmitConditional>(&bytes);
        check_call::<log::LogRequest, waterline_protocol::marks::MarkRows>(&bytes);
        check_call::<log::LogRequest, waterline_protocol::marks::SyncMarks>(&bytes);
        check_call::<log::LogRequest, FollowChanges>(&bytes);
        check_call::<log::LogRequest, waterline_protocol::key_scopes::FollowScopes>(&bytes);
        check_call::<log::LogRequest, TakeSequenceValues>(&bytes);
        check_call::<log::LogRequest, GetSequenceStates>(&bytes);
        check_call::<page::PageRequest, page::LocateVersions>(&bytes);
        check_calls!(&bytes, page::PageRequest, [
            Read, GetChanges, Lock, ValidateReads, Release, ReleaseLockEarly, Evict, GetWaitEdges, GetBusyTables,
            GetWaitGraph, ReportWaits, TraceVersions, GetLayerSummary, CopyVersions, PollLockConflicts
        ]);
    }

    #[test]
    fn a_change_batch_returns_its_changes(items in any::<[(Vec<u8>, u64, Option<Vec<u8>>); 3]>(), count in 0..=3usize) {
        let changes = items.each_ref().map(|(key, lsn, row)| Change { key, lsn: Lsn(*lsn), row: row.as_deref() });
        let mut batch: ChangeBatch = changes[..count].iter().copied().collect();
        for index in 0..=count {
            let expected = &changes[index..count];
            prop_assert_eq!(batch.iter().collect::<Vec<_>>(), expected);
            prop_assert_eq!((batch.get_first(), batch.get_last()), (expected.first().copied(), expected.last().copied()));
            batch.remove_first();
        }
    }

    #[test]
    fn tiering_messages_are_accepted_or_rejected(bytes in generate_input()) {
        check_calls!(&bytes, rpc::MetadataRequest, [
            BeginFold, PublishFold, ClaimCompaction, RenewCompaction, BeginCompactionCommit, PublishCompaction,
            CancelCompaction, GetTieringState
        ]);
        check_call::<rpc::MetadataRequest, CheckActive>(&bytes);
        check_calls!(&bytes, rpc::TranscoderRequest, [FoldThrough]);
        check_decoder::<Delta>(&bytes);
        check_decoder::<Manifest>(&bytes);
    }

    /// Random input seldom reaches the fields of a file descriptor, so this changes single bytes of an input that does.
    #[test]
    fn file_descriptors_are_accepted_or_rejected(changes in proptest::collection::vec((0..64usize, any::<u8>()), 0..6)) {
        let mut bytes = [0; 256];
        prop_assert!(postcard::from_bytes::<DataFile>(&bytes).is_ok() && postcard::from_bytes::<DeleteFile>(&bytes).is_ok());
        changes.into_iter().for_each(|(index, byte)| bytes[index] = byte);
        check_decoder::<DataFile>(&bytes);
        check_decoder::<DeleteFile>(&bytes);
    }

    #[test]
    fn records_keys_and_rows_are_accepted_or_rejected(bytes in generate_input()) {
        check_decoder::<Record>(&bytes);
        let _ = decode_batch(&bytes, |_, _| {});
        let _ = ShardId::for_key(&bytes);
        prop_assert!(skip_components(&bytes, 3).is_none_or(|rest| bytes.ends_with(rest)));
        prop_assert!(RowReader::new(&bytes).count() <= bytes.len());
    }
}
