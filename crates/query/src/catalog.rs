//! A snapshot's tables as DataFusion sees them: a database is a catalog, and a partitioned table is one table.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, MemoryCatalogProvider, MemoryCatalogProviderList, MemorySchemaProvider,
    SchemaProvider, Session, TableProvider,
};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::{StreamExt, TryStreamExt, stream};
use waterline_columnar::{Projection, get_arrow_schema};
use waterline_protocol::analytics::{Principal, collect_partitions};
use waterline_types::TableDescriptor;

use crate::pruning::extract_ranges;
use crate::scan::{ScanExec, TableScan};
use crate::snapshot::Snapshot;

const CONCURRENT_PARTITION_PLAN_COUNT: usize = 16;

pub struct TableSummary {
    pub database: String,
    pub namespace: String,
    pub name: String,
    pub schema: SchemaRef,
}

/// Returns the tables in the order of their qualified names.
pub fn summarize_tables(snapshot: &Snapshot, principal: &Principal) -> Vec<TableSummary> {
    let mut tables: Vec<_> = principal.iter_readable_tables(&snapshot.tables).collect();
    tables.sort_by_key(|table| (&table.database, &table.namespace, &table.name));
    let summarize_table = |table: &Arc<TableDescriptor>| TableSummary {
        database: table.database.clone(),
        namespace: table.namespace.clone(),
        name: table.name.clone(),
        schema: build_visible_schema(table),
    };
    tables.into_iter().map(summarize_table).collect()
}

pub fn build_catalog_list(snapshot: &Arc<Snapshot>, principal: &Principal) -> Result<Arc<dyn CatalogProviderList>> {
    let catalogs = MemoryCatalogProviderList::new();
    for table in principal.iter_readable_tables(&snapshot.tables) {
        let catalog = catalogs.catalog(&table.database).unwrap_or_else(|| {
            let catalog: Arc<dyn CatalogProvider> = Arc::new(MemoryCatalogProvider::new());
            catalogs.register_catalog(table.database.clone(), catalog.clone());
            catalog
        });
        let schema = match catalog.schema(&table.namespace) {
            Some(schema) => schema,
            None => {
                let schema: Arc<dyn SchemaProvider> = Arc::new(MemorySchemaProvider::new());
                catalog.register_schema(&table.namespace, schema.clone())?;
                schema
            }
        };
        let provider = SnapshotTable { snapshot: snapshot.clone(), descriptor: table.clone() };
        schema.register_table(table.name.clone(), Arc::new(provider))?;
    }
    Ok(Arc::new(catalogs))
}

fn build_visible_schema(table: &TableDescriptor) -> SchemaRef {
    let positions = (0..table.columns.len()).filter(|&position| !table.columns[position].is_dropped);
    get_arrow_schema(table, &Projection::Columns(positions.collect()))
}

#[derive(Debug)]
struct SnapshotTable {
    snapshot: Arc<Snapshot>,
    descriptor: Arc<TableDescriptor>,
}

#[async_trait::async_trait]
impl TableProvider for SnapshotTable {
    fn schema(&self) -> SchemaRef {
        build_visible_schema(&self.descriptor)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    /// Filters only skip files and row groups. DataFusion applies them to the rows, after changes mask the files.
    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let schema = match projection {
            Some(indexes) => Arc::new(self.schema().project(indexes)?),
            None => self.schema(),
        };
        let plan_partition = |table: &Arc<TableDescriptor>| {
            TableScan::plan_scan(&self.snapshot, table.clone(), &schema, extract_ranges(table, filters), session)
        };
        let plans: Vec<_> =
            collect_partitions(&self.snapshot.tables, &self.descriptor).into_iter().map(plan_partition).collect();
        let scans = stream::iter(plans).buffered(CONCURRENT_PARTITION_PLAN_COUNT).try_collect().await?;
        Ok(Arc::new(ScanExec::new(self.descriptor.name.clone(), schema, scans)))
    }
}
