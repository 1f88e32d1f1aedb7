//! Names objects as the catalog did at the commit of a load, whose rows have only their OIDs.

use std::ffi::CStr;

use foldhash::HashMap;
use pgrx::pg_sys::{self, FormData_pg_operator, FormData_pg_proc, NameData, Oid};
use waterline_types::Lsn;

use super::nested_text::replace_values;
use crate::access::published::object_names::{format_with_search_path, with_search_path};
use crate::access::published::type_structure::{TypeStructure, find_type, is_array_type};
use crate::pg::codec::text_form::TextForm;
use crate::transaction::catalog::{CLASS, FIRST_USER_OID, NAMESPACE, to_string};
use crate::transaction::past::rows::PastCatalog;

const TEXT_SEARCH_DICTIONARY: u32 = 3600;
const TEXT_SEARCH_CONFIGURATION: u32 = 3602;

/// The first columns of each catalog of named objects. Roles and schemas have other columns instead of `namespace`.
#[repr(C)]
struct NamedForm {
    oid: Oid,
    name: NameData,
    namespace: Oid,
}

unsafe fn quote_name(name: &NameData) -> String {
    to_string(pg_sys::quote_identifier(name.data.as_ptr()))
}

/// Imitates the output functions. Its methods return `None` for an object that was absent, or built in and unchanged.
#[derive(Clone, Copy)]
struct NameFormatter {
    past: PastCatalog,
    /// `public` or empty.
    search_path: &'static CStr,
}

impl NameFormatter {
    unsafe fn format_global_name(self, catalog: u32, oid: Oid) -> Option<String> {
        let name = self.past.find_form::<NamedForm>(catalog, oid).map(|form| quote_name(&form.name));
        name.or_else(|| (catalog == NAMESPACE && oid.to_u32() == pg_sys::PG_PUBLIC_NAMESPACE).then(|| "public".into()))
    }

    /// `suffix` has the types of the arguments, if the output of `name_type` includes them.
    unsafe fn format_qualified_name(self, name_type: Oid, catalog: u32, oid: Oid, suffix: &str) -> Option<String> {
        let form = self.past.find_form::<NamedForm>(catalog, oid).filter(|_| oid.to_u32() >= FIRST_USER_OID)?;
        let is_operator = catalog == pg_sys::OperatorRelationId.to_u32();
        let name = if is_operator { to_string(form.name.data.as_ptr()) } else { quote_name(&form.name) } + suffix;
        let namespace = self.format_global_name(NAMESPACE, form.namespace);
        let Some(namespace) = namespace.filter(|name| name != "pg_catalog") else { return Some(name) };
        let is_built_in =
            || with_search_path(c"", || TextForm::for_type(name_type).try_parse(name.as_bytes())).is_some();
        let is_namesake = |other: &&NamedForm| {
            other.oid != oid && other.namespace == form.namespace && other.name.data == form.name.data
        };
        let is_overloaded = || {
            [pg_sys::REGPROCOID, pg_sys::REGOPEROID].contains(&name_type)
                && self.past.list_forms(catalog, None).iter().any(is_namesake)
        };
        let is_visible = namespace.as_bytes() == self.search_path.to_bytes() && !is_built_in() && !is_overloaded();
        Some(if is_visible { name } else { format!("{namespace}.{name}") })
    }

    unsafe fn format_type_name(self, oid: Oid) -> Option<String> {
        match find_type(oid, Some(self.past))? {
            _ if oid.to_u32() < FIRST_USER_OID => Some(to_string(pg_sys::format_type_be(oid))),
            definition if is_array_type(definition) => Some(self.format_type_name(definition.typelem)? + "[]"),
            _ => self.format_qualified_name(pg_sys::REGTYPEOID, pg_sys::TypeRelationId.into(), oid, ""),
        }
    }

    unsafe fn format_arguments(self, types: &[Oid]) -> String {
        let names = types.iter().map(|&oid| self.format_type_name(oid).unwrap_or_else(|| "NONE".into()));
        format!("({})", Vec::from_iter(names).join(","))
    }

    /// `stored_text` is `grantee=privileges/grantor`, in numbers.
    unsafe fn format_privileges(self, stored_text: &[u8]) -> Option<String> {
        let text_form = TextForm::for_type(pg_sys::ACLITEMOID);
        let item = text_form.parse(stored_text).cast_mut_ptr::<pg_sys::AclItem>();
        let format_role = |oid: Oid| {
            let past_name = self.past.find_form::<NamedForm>(pg_sys::AuthIdRelationId.into(), oid);
            let name = match past_name {
                _ if oid == Oid::INVALID => String::new(),
                Some(form) => to_string(form.name.data.as_ptr()),
                None if oid.to_u32() < FIRST_USER_OID => to_string(pg_sys::GetUserNameFromId(oid, false)),
                None => oid.to_u32().to_string(),
            };
            let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
            if is_plain { name } else { format!("\"{}\"", name.replace('"', "\"\"")) }
        };
        let [grantee, grantor] = [(*item).ai_grantee, (*item).ai_grantor].map(format_role);
        (*item).ai_grantee = Oid::INVALID;
        let output = String::from_utf8_lossy(text_form.format_output(item.into())).into_owned();
        Some(format!("{grantee}{}/{grantor}", output.split_once('/')?.0))
    }

    unsafe fn format_name(self, name_type: Oid, stored_text: &[u8]) -> Option<String> {
        if name_type == pg_sys::ACLITEMOID {
            return self.format_privileges(stored_text);
        }
        let oid = Oid::from(str::from_utf8(stored_text).ok()?.parse::<u32>().ok()?);
        let (functions, operators) = (pg_sys::ProcedureRelationId.into(), pg_sys::OperatorRelationId.into());
        let (catalog, suffix) = match name_type {
            pg_sys::REGNAMESPACEOID => return self.format_global_name(NAMESPACE, oid),
            pg_sys::REGROLEOID => return self.format_global_name(pg_sys::AuthIdRelationId.into(), oid),
            pg_sys::REGTYPEOID => return self.format_type_name(oid),
            pg_sys::REGCLASSOID => (CLASS, String::new()),
            pg_sys::REGCOLLATIONOID => (pg_sys::CollationRelationId.into(), String::new()),
            pg_sys::REGCONFIGOID => (TEXT_SEARCH_CONFIGURATION, String::new()),
            pg_sys::REGDICTIONARYOID => (TEXT_SEARCH_DICTIONARY, String::new()),
            pg_sys::REGPROCOID => (functions, String::new()),
            pg_sys::REGOPEROID => (operators, String::new()),
            pg_sys::REGPROCEDUREOID => {
                let form = self.past.find_form::<FormData_pg_proc>(functions, oid)?;
                (functions, self.format_arguments(form.proargtypes.values.as_slice(form.pronargs as usize)))
            }
            _ => {
                let form = self.past.find_form::<FormData_pg_operator>(operators, oid)?;
                (operators, self.format_arguments(&[form.oprleft, form.oprright]))
            }
        };
        self.format_qualified_name(name_type, catalog, oid, &suffix)
    }
}

/// The history of its position must be leased.
pub struct PastNames {
    past: PastCatalog,
    /// By `search_path`, type and stored text.
    names: HashMap<(&'static CStr, Oid, Vec<u8>), Vec<u8>>,
}

impl PastNames {
    pub fn new(lsn: Lsn) -> Self {
        Self { past: PastCatalog(lsn), names: HashMap::default() }
    }

    pub unsafe fn describe_type(&self, oid: Oid) -> TypeStructure {
        TypeStructure::for_type(oid, Some(self.past))
    }

    /// Returns `stored_text` with names instead of OIDs. `search_path` is `public` or empty.
    pub unsafe fn format_value(
        &mut self,
        structure: &TypeStructure,
        stored_text: &[u8],
        search_path: &'static CStr,
    ) -> Vec<u8> {
        let formatter = NameFormatter { past: self.past, search_path };
        replace_values(stored_text, structure, &mut |part, text| {
            let &TypeStructure::Name(name_type) = part else { return text.to_vec() };
            let format_name = || match formatter.format_name(name_type, text) {
                Some(name) => name.into_bytes(),
                None => {
                    format_with_search_path(name_type, TextForm::for_type(name_type).parse(text), search_path).to_vec()
                }
            };
            self.names.entry((search_path, name_type, text.to_vec())).or_insert_with(format_name).clone()
        })
    }
}
