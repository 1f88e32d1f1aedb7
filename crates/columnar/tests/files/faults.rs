//! A damaged, missing or unreachable object gives an error, never a wrong row.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use waterline_columnar::{FileInfo, FileName, FileReader, ScanOptions, View, WriterOptions, open_object_store};
use waterline_protocol::config::{AccessKey, CredentialSource, ObjectStoreConfig, Secret};
use waterline_types::{ColumnType, ErrorKind, Lsn, Result, Value};

use crate::database::{CACHE_BYTES, Database, TABLE, encode_key, encode_row, scan_all_rows};

/// Returns a database with files of every kind, all of which a read at LSN 3 needs.
async fn create_database() -> Database {
    let options = WriterOptions { page_row_count: 8, row_group_row_count: 16, ..Default::default() };
    let mut database = Database::new(&[ColumnType::Int64, ColumnType::Text], options);
    let write = |id, amount| (encode_key(id), Some(encode_row(&[Value::Int(amount), Value::Bytes(b"paid")])));
    database.commit((0..24).map(|id| write(id, id)));
    database.fold().await;
    database.commit([write(3, 300), write(20, 2000), (encode_key(9), None)]);
    database.commit([write(3, 301)]);
    database.commit([write(3, 302)]);
    database.fold().await;
    database
}

fn open_view(database: &Database) -> View {
    View::new(FileReader::new(database.objects.clone(), CACHE_BYTES), database.manifest.clone(), Lsn(3))
}

/// Returns what each kind of read gives, as text that can be compared.
async fn run_reads(database: &Database, view: &View) -> [Result<String>; 4] {
    let keys: Vec<_> = (0..25).map(encode_key).collect();
    let batches = view.plan_scan(TABLE, ScanOptions::default()).read_batches(0, &database.table);
    [
        view.get_versions(TABLE, &keys).await.map(|versions| format!("{versions:?}")),
        view.get_rows(TABLE, &keys).await.map(|rows| format!("{rows:?}")),
        scan_all_rows(view).await.map(|rows| format!("{rows:?}")),
        batches.try_collect::<Vec<_>>().await.map(|batches| format!("{batches:?}")),
    ]
}

async fn read_files(database: &Database) -> Vec<(FileName, Bytes)> {
    let mut files = Vec::new();
    for file in database.manifest.iter_files() {
        files.push((file.name, database.objects.get(&file.name.to_path()).await.unwrap().bytes().await.unwrap()));
    }
    assert_eq!(files.len(), 4);
    files
}

#[tokio::test]
async fn verification_finds_any_damaged_byte() {
    let database = create_database().await;
    let manifest = open_view(&database).get_manifest().clone();
    for file in manifest.iter_files() {
        let path = file.name.to_path();
        let bytes = open_view(&database).get_reader().fetch_file(&manifest, file).await.unwrap();
        let old_file = FileInfo { checksum: None, ..*file };
        open_view(&database).get_reader().verify_file(&manifest, &old_file).await.unwrap();
        for offset in 0..bytes.len() {
            let mut damaged = bytes.to_vec();
            damaged[offset] ^= 1 << (offset % 8);
            database.objects.put(&path, damaged.into()).await.unwrap();
            let view = open_view(&database);
            assert_eq!(view.get_reader().verify_file(&manifest, file).await.unwrap_err().kind, ErrorKind::Corrupt);
            assert_eq!(view.get_reader().fetch_file(&manifest, file).await.unwrap_err().kind, ErrorKind::Corrupt);
            // Without a checksum of the whole file, the checks still cover everything that Waterline reads.
            if run_reads(&database, &open_view(&database)).await.iter().any(Result::is_err) {
                assert!(view.get_reader().verify_file(&manifest, &old_file).await.is_err(), "byte {offset} of {path}");
                assert!(view.get_reader().fetch_file(&manifest, &old_file).await.is_err(), "byte {offset} of {path}");
            }
        }
        database.objects.put(&path, bytes.into()).await.unwrap();
    }
}

#[tokio::test]
async fn any_damaged_byte_gives_an_error_or_the_right_answer() {
    let database = create_database().await;
    let expected = run_reads(&database, &open_view(&database)).await.map(Result::unwrap);
    for (name, bytes) in read_files(&database).await {
        let mut error_count = 0;
        for offset in 0..bytes.len() {
            let mut damaged = bytes.to_vec();
            damaged[offset] ^= 1 << (offset % 8);
            database.objects.put(&name.to_path(), damaged.into()).await.unwrap();
            for (result, expected) in run_reads(&database, &open_view(&database)).await.into_iter().zip(&expected) {
                match result {
                    Ok(actual) => assert_eq!(&actual, expected, "byte {offset} of {name}"),
                    Err(error) => {
                        assert_eq!(error.kind, ErrorKind::Corrupt, "{error}");
                        assert!(error.message.contains(&name.to_string()), "{error}");
                        error_count += 1;
                    }
                }
            }
        }
        assert!(error_count > 0, "no damage to {name} was noticed");
        database.objects.put(&name.to_path(), bytes.into()).await.unwrap();
    }
}

#[tokio::test]
async fn missing_truncated_or_replaced_file_fails_every_read_until_it_is_restored() {
    let database = create_database().await;
    let expected = run_reads(&database, &open_view(&database)).await;
    let files = read_files(&database).await;
    for (index, (name, bytes)) in files.iter().enumerate() {
        let other_file = files[(index + 1) % files.len()].1.clone();
        let zeros = Bytes::from(vec![0; bytes.len()]);
        for replacement in
            [None, Some(bytes.slice(..bytes.len() / 2)), Some(Bytes::new()), Some(zeros), Some(other_file)]
        {
            match replacement {
                Some(replacement) => drop(database.objects.put(&name.to_path(), replacement.into()).await.unwrap()),
                None => database.objects.delete(&name.to_path()).await.unwrap(),
            }
            let view = open_view(&database);
            for result in run_reads(&database, &view).await {
                assert!(result.unwrap_err().message.contains(&name.to_string()));
            }
            database.objects.put(&name.to_path(), bytes.clone().into()).await.unwrap();
            assert_eq!(run_reads(&database, &view).await, expected);
        }
    }
}

fn open_endpoint(endpoint: std::net::SocketAddr) -> Arc<dyn ObjectStore> {
    let key = AccessKey { access_key_id: "test".to_owned(), secret_access_key: Secret("test-secret".to_owned()) };
    let config = ObjectStoreConfig {
        ca_certificate: None,
        endpoint: format!("http://{endpoint}"),
        allow_http: false,
        region: "local".to_owned(),
        bucket: "bucket".to_owned(),
        prefix: String::new(),
        read_write: CredentialSource::Key(key),
        read_only: None,
        node_addresses: Vec::new(),
    };
    open_object_store(&config).unwrap()
}

async fn read_from_endpoint(endpoint: std::net::SocketAddr) -> waterline_types::Error {
    let reader = FileReader::new(open_endpoint(endpoint), CACHE_BYTES);
    let view = View::new(reader, create_database().await.manifest, Lsn::MAX);
    view.get_rows(TABLE, &[encode_key(0)]).await.unwrap_err()
}

#[tokio::test]
async fn refused_connection_is_named_in_the_error() {
    // A socket that is bound but not listening refuses connections, and keeps other processes off its port.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let error = read_from_endpoint(socket.local_addr().unwrap()).await;
    assert_eq!(error.kind, ErrorKind::ObjectStore);
    assert!(error.message.contains("Connection refused") && !error.message.contains("test-secret"), "{error}");
}

#[tokio::test]
async fn unresponsive_store_times_out() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let error = read_from_endpoint(listener.local_addr().unwrap()).await;
    assert_eq!(error.kind, ErrorKind::ObjectStore);
    assert!(error.message.contains("timed out"), "{error}");
}

const OBJECT: &[u8] = b"0123456789ab";

/// Answers one GET of `OBJECT`, sends at most `byte_count` bytes of the body, and closes the connection after `stall`.
async fn send_partial_body(stream: TcpStream, byte_count: usize, stall: Duration) {
    let mut lines = BufReader::new(stream).lines();
    let mut start = 0;
    while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.is_empty()) {
        if let Some(range) = line.strip_prefix("range: bytes=") {
            start = range.split('-').next().unwrap().parse().unwrap();
        }
    }
    let size = OBJECT.len();
    let header = format!(
        "HTTP/1.1 206 Partial Content\r\nETag: \"1\"\r\nLast-Modified: Mon, 01 Jan 2024 00:00:00 GMT\r\n\
         Content-Length: {}\r\nContent-Range: bytes {start}-{}/{size}\r\n\r\n",
        size - start,
        size - 1
    );
    let response = [header.as_bytes(), &OBJECT[start..size.min(start + byte_count)]].concat();
    lines.get_mut().write_all(&response).await.unwrap();
    tokio::time::sleep(stall).await;
}

async fn read_partial_bodies(byte_count: usize, stall: Duration) -> object_store::Result<Bytes> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let store = open_endpoint(listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            tokio::spawn(send_partial_body(listener.accept().await.unwrap().0, byte_count, stall));
        }
    });
    store.get_range(&"object".into(), 0..OBJECT.len() as u64).await
}

#[tokio::test]
async fn body_that_stalls_or_is_cut_is_resumed_while_it_advances() {
    let (stalled, cut, empty) = tokio::join!(
        read_partial_bodies(3, Duration::from_secs(60)),
        read_partial_bodies(1, Duration::from_secs(1)),
        read_partial_bodies(0, Duration::from_secs(1)),
    );
    assert_eq!(stalled.unwrap(), OBJECT);
    assert_eq!(cut.unwrap(), OBJECT);
    empty.unwrap_err();
}

/// The consumer has no runtime, so a task or a timer on its thread would panic.
#[test]
fn analytical_scan_does_no_io_on_the_thread_of_its_consumer() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let database = runtime.block_on(create_database());
    let reader = FileReader::for_scans(database.objects.clone(), CACHE_BYTES, runtime.handle().clone());
    let view = View::new(reader, database.manifest.clone(), Lsn(3));
    let batches = view.plan_scan(TABLE, ScanOptions::default()).read_batches(0, &database.table);
    let batches: Vec<_> = futures::executor::block_on(batches.try_collect()).unwrap();
    assert_eq!(batches.iter().map(|batch| batch.num_rows()).sum::<usize>(), database.get_expected_rows(Lsn(3)).len());
}
