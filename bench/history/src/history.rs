//! All computed files, and the manifest delta that adds them to a cluster.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use object_store::{ObjectStore, PutMode};
use rayon::prelude::*;
use waterline_columnar::manifest::format::{encode_object, get_delta_path};
use waterline_columnar::manifest::{CompactionEdit, Delta, Edit, ManifestReader};
use waterline_columnar::{DataFile, DeleteFile, Extent, FileInfo, compute_root_digest};
use waterline_types::TableId;

use crate::generator::Generator;
use crate::layout::Layout;
use crate::series::Content;
use crate::specification::Specification;

pub struct ComputedFile {
    pub info: FileInfo,
    layout: &'static Layout,
    index: u64,
}

impl ComputedFile {
    pub fn get_table_name(&self) -> &'static str {
        self.layout.series.table_name
    }

    pub fn read_range(&self, range: Range<u64>) -> Result<Vec<u8>> {
        self.layout.read_range(self.index, self.info.name.id, range)
    }
}

pub struct History {
    pub specification: Specification,
    /// By object key, without the cluster's prefix.
    pub files: BTreeMap<String, ComputedFile>,
}

fn list_files(
    specification: &Specification,
    layout: &'static Layout,
    series_index: usize,
) -> Result<Vec<ComputedFile>> {
    let (prefix_checksum, offset) = (layout.compute_prefix_checksum()?, layout.get_directory_offset());
    let lsn = specification.get_lsn(&layout.series);
    let describe_file = |index| {
        let (trailer, directory_bytes) = layout.encode_trailer(index)?;
        let directory = &trailer[..directory_bytes];
        let info = FileInfo {
            name: specification.get_file_name(&layout.series, series_index, index)?,
            size_bytes: offset + trailer.len() as u64,
            row_count: (layout.get_file_groups(index).count() * layout.series.group_row_count) as u64,
            min_lsn: lsn,
            max_lsn: lsn,
            directory: Extent { offset, length: directory_bytes as u32, checksum: crc32c::crc32c(directory) },
            pack: None,
            checksum: Some(crc32c::crc32c_append(prefix_checksum, &trailer)),
        };
        Ok(ComputedFile { info, layout, index })
    };
    (0..layout.get_file_count()).into_par_iter().map(describe_file).collect()
}

impl History {
    /// Takes seconds on all cores. The generator and the layouts stay allocated until the process ends.
    pub fn build(specification: Specification) -> Result<Self> {
        let generator: &'static Generator = Box::leak(Box::new(Generator::new(specification.parameters)?));
        let build_files = |(series_index, series)| {
            list_files(&specification, Box::leak(Box::new(Layout::new(series, &specification)?)), series_index)
        };
        let series = generator.list_series().into_par_iter().enumerate().with_max_len(1);
        let mut files = series.map(build_files).collect::<Result<Vec<_>>>()?;
        if let Some(deletes) = generator.build_deletes(files[0].iter().map(|file| file.info.name).collect()) {
            files.push(build_files((files.len(), deletes))?);
        }
        let files = files.into_iter().flatten().map(|file| (file.info.name.to_string(), file)).collect();
        Ok(Self { specification, files })
    }

    /// Returns compactions without inputs, one for each table.
    pub fn build_edit(&self) -> Edit {
        let mut edits = BTreeMap::<TableId, CompactionEdit>::new();
        for ComputedFile { info, layout, index } in self.files.values() {
            let table = info.name.table;
            let outputs =
                &mut edits.entry(table).or_insert_with(|| CompactionEdit { table, ..Default::default() }).outputs;
            match (&layout.series.content, layout.get_template_file()) {
                (&Content::Rows { level, is_rewrite, .. }, Some(template)) => {
                    let groups = layout.get_file_groups(*index);
                    let [min_key, max_key] = layout.get_key_bounds(&groups);
                    outputs.row_files.push(Arc::new(DataFile {
                        info: info.clone(),
                        min_key,
                        max_key,
                        statistics: layout.compute_statistics(&groups),
                        level,
                        is_rewrite,
                        lookup_sections: layout.describe_lookup_sections(template.lookup_sections),
                        ..template.clone()
                    }));
                }
                (Content::Deletes { targets, .. }, _) => outputs.delete_files.push(Arc::new(DeleteFile {
                    info: info.clone(),
                    targets: vec![(targets[*index as usize].id, info.row_count)],
                    root_digest: Some(compute_root_digest(&self.specification.root_uri)),
                })),
                _ => unreachable!("the template of rows is a data file"),
            }
        }
        Edit::Compactions(edits.into_values().map(Arc::new).collect())
    }

    /// Appends the delta behind the metadata service's back. That service loses its next put, and takes over again.
    pub async fn append_delta(&self, store: Arc<dyn ObjectStore>) -> Result<()> {
        let (reader, edit) = (ManifestReader::new(store.clone()), self.build_edit());
        loop {
            let parent = reader.load_latest().await?;
            // A retried put may have conflicted with its own first attempt.
            if parent.iter_files().any(|file| self.files.contains_key(&file.name.to_string())) {
                return Ok(());
            }
            let delta = Delta {
                number: parent.number + 1,
                id: rand::random(),
                parent_id: parent.id,
                epoch: parent.epoch,
                unix_ms: parent.unix_ms,
                min_new_file_id: parent.min_new_file_id,
                edit: edit.clone(),
                cluster: parent.cluster.clone(),
            };
            let bytes = encode_object(&delta, parent.control.version)?;
            match store.put_opts(&get_delta_path(delta.number), bytes.into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => {}
                result => return Ok(result.map(drop)?),
            }
        }
    }
}
