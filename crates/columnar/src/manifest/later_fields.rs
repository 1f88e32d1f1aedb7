//! The encoding of the fields that cluster version 6 adds to a type with a control state.
//!
//! They follow the other fields if `control.version` is at least 6, and are absent otherwise. So a value describes its
//! own layout, also in a message, which has no version.

/// `$type` derives its other fields with `#[serde(remote = "Self")]`, and marks each `$field` with `#[serde(skip)]`.
macro_rules! append_version_6_fields {
    ($type:ident, $($field:ident),+) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                #[derive(serde::Serialize)]
                struct EarlierFields<'a>(#[serde(with = "Derived")] &'a $type);
                type Derived = $type;

                match self.control.version >= waterline_types::ClusterVersion::V6 {
                    true => serde::Serialize::serialize(&(EarlierFields(self), ($(&self.$field,)+)), serializer),
                    false => Derived::serialize(self, serializer),
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                #[derive(serde::Deserialize)]
                struct EarlierFields(#[serde(with = "Derived")] $type);
                type Derived = $type;
                struct FieldVisitor;

                impl<'de> serde::de::Visitor<'de> for FieldVisitor {
                    type Value = $type;

                    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                        formatter.write_str(stringify!($type))
                    }

                    fn visit_seq<A: serde::de::SeqAccess<'de>>(self, mut parts: A) -> Result<$type, A::Error> {
                        let report_end = |index| <A::Error as serde::de::Error>::invalid_length(index, &self);
                        let EarlierFields(mut value) = parts.next_element()?.ok_or_else(|| report_end(0))?;
                        if value.control.version >= waterline_types::ClusterVersion::V6 {
                            ($(value.$field,)+) = parts.next_element()?.ok_or_else(|| report_end(1))?;
                        }
                        Ok(value)
                    }
                }

                deserializer.deserialize_tuple(2, FieldVisitor)
            }
        }
    };
}

pub(super) use append_version_6_fields;
