//! Finds the objects that a catalog row belongs to, such as the table of a trigger or the schema of a function.

use pgrx::pg_sys;

use crate::transaction::catalog::{CLASS, Catalog, NAMESPACE, to_string};

const TEXT_SEARCH_CONFIGURATION: u32 = 3602;
const EXTENDED_STATISTIC: u32 = 3381;

#[derive(Clone, Copy, PartialEq, Eq)]
enum OwnerCatalog {
    Fixed(u32),
    /// The index of the column that has the catalog's OID.
    InColumn(usize),
}

/// The columns of one catalog that name an owner. Any other OID column is a reference, such as the function of a trigger.
pub struct OwnerColumns(Vec<(usize, OwnerCatalog)>);

impl OwnerColumns {
    pub unsafe fn find(catalog: &Catalog) -> Self {
        let names: Vec<_> =
            catalog.get_columns().iter().map(|column| to_string(column.attname.data.as_ptr())).collect();
        let find_owner_catalog = |name: &str| {
            Some(OwnerCatalog::Fixed(match name {
                "objid" | "objoid" => {
                    return names
                        .iter()
                        .position(|name| name == "classid" || name == "classoid")
                        .map(OwnerCatalog::InColumn);
                }
                "adrelid" | "attrelid" | "ev_class" | "ftrelid" | "indexrelid" | "inhrelid" | "partrelid"
                | "polrelid" | "seqrelid" | "starelid" | "stxrelid" | "tgrelid" | "typrelid" => CLASS,
                "amoplefttype" | "amoprighttype" | "amproclefttype" | "amprocrighttype" | "castsource"
                | "casttarget" | "enumtypid" | "rngtypid" | "trftype" | "typelem" => pg_sys::TypeRelationId.into(),
                "aggfnoid" => pg_sys::ProcedureRelationId.into(),
                "amopfamily" | "amprocfamily" => pg_sys::OperatorFamilyRelationId.into(),
                "mapcfg" => TEXT_SEARCH_CONFIGURATION,
                "stxoid" => EXTENDED_STATISTIC,
                _ if name.ends_with("namespace") => NAMESPACE,
                _ => return None,
            }))
        };
        Self(names.iter().enumerate().filter_map(|(index, name)| Some((index, find_owner_catalog(name)?))).collect())
    }

    /// Returns whether the catalog's rows have an owner but no schema, so that they mean nothing without that owner.
    pub fn are_subordinate(&self) -> bool {
        !self.0.is_empty() && self.0.iter().all(|&(_, owner)| owner != OwnerCatalog::Fixed(NAMESPACE))
    }

    /// Returns the catalog and the OID of each owner of `tuple`. An OID may be 0.
    pub unsafe fn list_owners(&self, catalog: &Catalog, tuple: pg_sys::HeapTuple) -> Vec<(u32, u32)> {
        let get_catalog_oid = |owner| match owner {
            OwnerCatalog::Fixed(oid) => oid,
            OwnerCatalog::InColumn(column) => catalog.get_oid(tuple, column),
        };
        self.0.iter().map(|&(column, owner)| (get_catalog_oid(owner), catalog.get_oid(tuple, column))).collect()
    }
}
