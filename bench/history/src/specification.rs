//! The object from which every proxy computes the same files.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use serde::{Deserialize, Serialize};
use waterline_columnar::manifest::Manifest;
use waterline_columnar::{FileId, FileKind, FileName, get_root_uri};
use waterline_protocol::ClusterConfig;
use waterline_types::{Lsn, TableDescriptor};

use crate::generator::Parameters;
use crate::series::{Content, Series};

const OBJECT_NAME: &str = "computed-history.json";
pub const INDEX_NAME: &str = "orders_customer_id_index";
const TABLE_NAMES: [&str; 5] = ["orders", "order_lines", "customers", "refunds", INDEX_NAME];
/// Bits 32 to 63 of the id of a computed file. Bits 24 to 31 are the index of its series, and the rest its own index.
const FILE_ID_MARKER: u32 = 0x5ca1_e000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Specification {
    pub parameters: Parameters,
    pub root_uri: String,
    pub page_copy_percent: u8,
    pub target_file_bytes: u64,
    pub unix_us: u64,
    watermark: Lsn,
    tables: BTreeMap<String, TableDescriptor>,
}

pub fn is_computed_file(id: FileId) -> bool {
    (id.0 >> 32) as u32 == FILE_ID_MARKER
}

impl Specification {
    /// `manifest` must have the workload's tables, without files, each with `table_prefix` before its name, and their index.
    pub fn new(
        parameters: Parameters,
        table_prefix: &str,
        config: &ClusterConfig,
        manifest: &Manifest,
    ) -> Result<Self> {
        parameters.choose_block_count()?;
        manifest.control.version.require_version(6, "a computed history")?;
        let find_table = |name: &str| {
            let full_name = if name == INDEX_NAME { name.to_owned() } else { format!("{table_prefix}{name}") };
            let table = manifest.control.tables.values().find(|table| table.name == full_name);
            let table = table.with_context(|| format!("manifest {} has no table {full_name}", manifest.number))?;
            ensure!(manifest.tables.get(&table.id).is_none_or(|files| files.is_empty()), "table {full_name} has files");
            Ok((name.to_owned(), Arc::unwrap_or_clone(table.clone())))
        };
        Ok(Self {
            parameters,
            root_uri: get_root_uri(&config.object_store),
            page_copy_percent: config.settings.page_copy_percent,
            target_file_bytes: config.settings.target_file_size.as_u64(),
            unix_us: (FileId::generate().0 >> 64) as u64,
            watermark: manifest.watermark,
            tables: TABLE_NAMES.into_iter().map(find_table).collect::<Result<_>>()?,
        })
    }

    pub async fn read(store: &dyn ObjectStore) -> object_store::Result<Result<Self>> {
        let bytes = store.get(&Path::from(OBJECT_NAME)).await?.bytes().await?;
        Ok(serde_json::from_slice(&bytes).with_context(|| format!("{OBJECT_NAME} is not from this build")))
    }

    pub async fn create(&self, store: &dyn ObjectStore) -> Result<()> {
        let result =
            store.put_opts(&Path::from(OBJECT_NAME), serde_json::to_vec(self)?.into(), PutMode::Create.into()).await;
        result.map(drop).with_context(|| format!("cannot create {OBJECT_NAME}; a bucket can have only one history"))
    }

    pub fn get_table(&self, name: &str) -> Result<&TableDescriptor> {
        self.tables.get(name).with_context(|| format!("{OBJECT_NAME} has no table {name}"))
    }

    /// Returns the LSN of all rows of `series`.
    pub fn get_lsn(&self, series: &Series) -> Lsn {
        let is_original = matches!(series.content, Content::Rows { is_rewrite: false, .. });
        Lsn(self.watermark.0 - u64::from(is_original))
    }

    pub fn get_file_name(&self, series: &Series, series_index: usize, file_index: u64) -> Result<FileName> {
        let kind = if matches!(series.content, Content::Rows { .. }) { FileKind::Data } else { FileKind::Delete };
        ensure!(file_index < 1 << 24, "{} needs too many files; raise settings.target_file_size", series.table_name);
        let low_bits = u64::from(FILE_ID_MARKER) << 32 | (series_index as u64) << 24 | file_index;
        let id = FileId(u128::from(self.unix_us) << 64 | u128::from(low_bits));
        Ok(FileName { table: self.get_table(series.table_name)?.id, kind, id })
    }
}
