//! Reads `xml` values without `xml_out`, which omits a default declaration and one leading newline in each call.
//!
//! pgoutput always calls that function. So until the cutover, the target equals the source only in [`XmlForm::Normalized`].

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::source::{DISABLE_JIT, Source};

/// Returns `xml` and the types that contain it. A domain's `part_oid` is its base type, and an array's is its element type.
const XML_TYPES_QUERY: &str = r#"
WITH RECURSIVE fields AS (
    SELECT attrelid, attnum, attname, atttypid FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0 AND NOT attisdropped
), type_parts (whole, part) AS (
    SELECT oid, greatest(typelem, typbasetype) FROM pg_type WHERE typelem <> 0 OR typbasetype <> 0
    UNION ALL SELECT reltype, atttypid FROM fields JOIN pg_class ON oid = attrelid
), xml_types (oid) AS (
    SELECT 'xml'::regtype::oid UNION SELECT whole FROM type_parts JOIN xml_types ON part = oid
)
SELECT oid::bigint, typrelid::bigint AS relation_oid, typtype = 'd' AS is_domain,
    CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END::bigint AS part_oid,
    ARRAY(SELECT json_build_array('"' || replace(attname, '"', '""') || '"', atttypid::bigint)
        FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS fields
FROM xml_types JOIN pg_type USING (oid)"#;

#[derive(Clone, Copy, PartialEq)]
pub enum XmlForm {
    /// The stored text.
    Exact,
    /// A text that is equal for a value and for the output of `xml_out` for it.
    Normalized,
}

/// Where the values of a type contain `xml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum XmlLayout {
    Scalar,
    Array(Box<XmlLayout>),
    /// Each field has its quoted name.
    Record(Vec<(String, Option<XmlLayout>)>),
}

impl XmlLayout {
    /// Returns an expression that converts the expression `value` to `text`, which the type's input function accepts.
    pub fn format_text(&self, value: &str, form: XmlForm) -> String {
        match self {
            Self::Scalar if form == XmlForm::Exact => format!("({value})::text"),
            Self::Scalar => format!(r"ltrim(textin(xml_out({value})), E'\n')"),
            Self::Record(fields) => {
                let format_field = |(name, layout): &(String, Option<Self>)| {
                    let field = format!("({value}).{name}");
                    layout.as_ref().map_or(field.clone(), |layout| layout.format_text(&field, form))
                };
                let fields = Vec::from_iter(fields.iter().map(format_field)).join(", ");
                format!("CASE num_nulls({value}) WHEN 0 THEN ROW({fields})::text END")
            }
            // An array of placeholders with the same bounds is the format of the quoted elements.
            Self::Array(element) => format!(
                r#"(SELECT format(array_fill('%s'::text,
                        ARRAY(SELECT array_length(elements, dimension) FROM generate_series(1, array_ndims(elements)) AS dimension),
                        ARRAY(SELECT array_lower(elements, dimension) FROM generate_series(1, array_ndims(elements)) AS dimension))::text,
                    VARIADIC ARRAY(SELECT coalesce('"' || replace(replace({}, chr(92), chr(92) || chr(92)), '"', chr(92) || '"') || '"', 'NULL')
                        FROM (SELECT unnest(elements)) AS items (item)))
                FROM (SELECT {value}) AS input (elements) WHERE elements IS NOT NULL)"#,
                element.format_text("item", form)
            ),
        }
    }
}

#[derive(Deserialize)]
struct XmlType {
    oid: u32,
    relation_oid: u32,
    is_domain: bool,
    part_oid: u32,
    fields: Vec<(String, u32)>,
}

fn get_layout(types: &HashMap<u32, XmlType>, oid: u32) -> Option<XmlLayout> {
    let XmlType { is_domain, part_oid, fields, .. } = types.get(&oid)?;
    Some(match get_layout(types, *part_oid) {
        Some(base) if *is_domain => base,
        Some(element) => XmlLayout::Array(Box::new(element)),
        None if fields.is_empty() => XmlLayout::Scalar,
        None => XmlLayout::Record(fields.iter().map(|(name, oid)| (name.clone(), get_layout(types, *oid))).collect()),
    })
}

/// Returns the columns that contain `xml`, by the OID of their relation and their quoted name.
pub async fn fetch_xml_columns(source: &Source) -> Result<HashMap<u32, BTreeMap<String, XmlLayout>>> {
    let types: Vec<XmlType> = source.query_rows_after(DISABLE_JIT, XML_TYPES_QUERY).await?;
    let types = HashMap::from_iter(types.into_iter().map(|each| (each.oid, each)));
    let get_column = |(name, oid): &(String, u32)| Some((name.clone(), get_layout(&types, *oid)?));
    Ok(types.values().map(|each| (each.relation_oid, each.fields.iter().filter_map(get_column).collect())).collect())
}
