//! The user-defined functions and operators of a search path. PostgreSQL prefers one to a built-in of the same name
//! if it matches the argument types better, even when `pg_catalog` comes first. A user-defined cast applies on any path.

use std::collections::HashMap;

use waterline_columnar::postgres_catalog::{CatalogRow, NAME_OFFSET};
use waterline_scalar::{Type, find_function};
use waterline_types::Result;

// Offsets in rows of `pg_proc`, `pg_operator`, `pg_type` and `pg_cast`.
const PROVARIADIC: usize = 88;
const PRONARGS: usize = 104;
const PRONARGDEFAULTS: usize = 106;
const PROARGTYPES_VALUES: usize = 136;
const OPRLEFT: usize = 80;
const OPRRIGHT: usize = 84;
pub const TYPTYPE: usize = 79;
const TYPBASETYPE: usize = 132;
const CASTSOURCE: usize = 4;
const CASTTARGET: usize = 8;
const CASTCONTEXT: usize = 16;
const CASTMETHOD: usize = 17;

/// The type of a parameter that accepts every enum.
const ANY_ENUM: Type = Type::Enum(3500);

/// The rows of the user-defined types, by OID.
pub type TypeRows = HashMap<u32, CatalogRow>;

struct Overload {
    /// A domain is its base type, as in a column's descriptor. `Unknown` stands for a polymorphic type.
    parameter_types: Vec<Type>,
    has_domain_parameter: bool,
    default_count: usize,
    is_variadic: bool,
}

impl Overload {
    /// Returns `None` if a parameter has a type for which the query server calls no built-in.
    fn from_oids(type_oids: &[u32], types: &TypeRows) -> Option<Self> {
        let is_domain = |oid| types.get(oid).is_some_and(|row| matches!(row.get_u8(TYPTYPE), Ok(b'd')));
        Some(Self {
            parameter_types: type_oids.iter().map(|&oid| resolve_parameter_type(oid, types)).collect::<Option<_>>()?,
            has_domain_parameter: type_oids.iter().any(is_domain),
            default_count: 0,
            is_variadic: false,
        })
    }

    fn accepts_arguments(&self, argument_types: &[Type], has_user_cast: impl Fn(Type, Type) -> bool) -> bool {
        let variadic_type = self.parameter_types.last().filter(|_| self.is_variadic);
        argument_types.len() + self.default_count >= self.parameter_types.len()
            && argument_types.iter().enumerate().all(|(index, argument)| {
                let parameter = self.parameter_types.get(index).or(variadic_type);
                parameter.is_some_and(|&parameter| match parameter {
                    Type::Unknown => true,
                    ANY_ENUM => matches!(argument, Type::Enum(_) | Type::Unknown),
                    _ => argument.has_implicit_cast(parameter) || has_user_cast(*argument, parameter),
                })
            })
    }
}

fn resolve_parameter_type(oid: u32, types: &TypeRows) -> Option<Type> {
    Some(match oid {
        16 => Type::Bool,
        17 => Type::Bytea,
        20 => Type::Int8,
        21 => Type::Int2,
        23 => Type::Int4,
        25 => Type::Text,
        26 => Type::Oid,
        114 => Type::Json,
        700 => Type::Float4,
        701 => Type::Float8,
        790 => Type::Money,
        1042 => Type::Char,
        1043 => Type::Varchar,
        1082 => Type::Date,
        1083 => Type::Time,
        1114 => Type::Timestamp,
        1184 => Type::TimestampTz,
        1186 => Type::Interval,
        1700 => Type::NUMERIC,
        2950 => Type::Uuid,
        3802 => Type::Jsonb,
        // `anyelement`, `anynonarray`, `anycompatible` and `anycompatiblenonarray`.
        2283 | 2776 | 5077 | 5079 => Type::Unknown,
        3500 => ANY_ENUM,
        _ => match types.get(&oid)?.get_u8(TYPTYPE).ok()? {
            b'd' => resolve_parameter_type(types[&oid].get_u32(TYPBASETYPE).ok()?, types)?,
            b'e' => Type::Enum(oid),
            _ => return None,
        },
    })
}

/// Returns `None` for a domain, whose casts PostgreSQL ignores.
fn resolve_cast_type(oid: u32, types: &TypeRows) -> Option<Type> {
    match types.get(&oid) {
        Some(row) if matches!(row.get_u8(TYPTYPE), Ok(b'd')) => None,
        Some(row) if matches!(row.get_name(NAME_OFFSET), Ok("citext")) => Some(Type::Citext),
        _ => Some(resolve_parameter_type(oid, types).unwrap_or(Type::Opaque(oid))),
    }
}

struct Cast {
    source: Type,
    target: Type,
    is_implicit: bool,
    /// Whether the cast calls the output and input functions, as PostgreSQL does without it.
    uses_text: bool,
}

#[derive(Default)]
pub struct Overloads {
    by_name: HashMap<String, Vec<Overload>>,
    casts: Vec<Cast>,
}

impl Overloads {
    pub fn add_cast(&mut self, row: &CatalogRow, types: &TypeRows) -> Result<()> {
        use Type::*;
        let [source, target] =
            [row.get_u32(CASTSOURCE)?, row.get_u32(CASTTARGET)?].map(|oid| resolve_cast_type(oid, types));
        match source.zip(target) {
            // The query server implements the casts of the extension `citext`.
            None | Some((Citext, Text | Varchar | Char) | (Text | Varchar | Char | Bool | Opaque(869), Citext)) => {}
            Some((source, target)) => {
                let (is_implicit, uses_text) = (row.get_u8(CASTCONTEXT)? == b'i', row.get_u8(CASTMETHOD)? == b'i');
                self.casts.push(Cast { source, target, is_implicit, uses_text });
            }
        }
        Ok(())
    }

    fn find_cast(&self, source: Type, target: Type) -> Option<&Cast> {
        self.casts.iter().find(|cast| cast.source == source.erase_bounds() && cast.target == target.erase_bounds())
    }

    /// Returns whether a user-defined cast replaces the conversion from `source` to `target`.
    pub fn has_custom_cast(&self, source: Type, target: Type) -> bool {
        self.find_cast(source, target).is_some_and(|cast| !cast.uses_text)
    }

    pub fn has_implicit_cast(&self, source: Type, target: Type) -> bool {
        self.find_cast(source, target).is_some_and(|cast| cast.is_implicit)
    }

    pub fn add_function(&mut self, row: &CatalogRow, types: &TypeRows) -> Result<()> {
        let offsets = (PROARGTYPES_VALUES..).step_by(size_of::<u32>()).take(row.get_u16(PRONARGS)?.into());
        let mut type_oids = offsets.map(|offset| row.get_u32(offset)).collect::<Result<Vec<_>>>()?;
        let (element_oid, default_count) = (row.get_u32(PROVARIADIC)?, row.get_u16(PRONARGDEFAULTS)?.into());
        let is_variadic = element_oid != 0;
        if is_variadic && let Some(last_oid) = type_oids.last_mut() {
            *last_oid = element_oid;
        }
        let overload = Overload::from_oids(&type_oids, types);
        self.add_overload(row, overload.map(|overload| Overload { default_count, is_variadic, ..overload }))
    }

    pub fn add_operator(&mut self, row: &CatalogRow, types: &TypeRows) -> Result<()> {
        let type_oids = [row.get_u32(OPRLEFT)?, row.get_u32(OPRRIGHT)?];
        // `oprleft` is 0 for a prefix operator.
        self.add_overload(row, Overload::from_oids(&type_oids[usize::from(type_oids[0] == 0)..], types))
    }

    fn add_overload(&mut self, row: &CatalogRow, overload: Option<Overload>) -> Result<()> {
        self.by_name.entry(row.get_name(NAME_OFFSET)?.to_owned()).or_default().extend(overload);
        Ok(())
    }

    /// Returns whether PostgreSQL may resolve this call to a user-defined function or operator, or by a user-defined cast.
    pub fn may_override_builtin(&self, name: &str, argument_types: impl Iterator<Item = Type>) -> bool {
        let argument_types: Vec<_> = argument_types.map(Type::erase_bounds).collect();
        // A built-in that needs a cast to another category loses to the one that the query server resolves, unless that
        // one is polymorphic, as the operators and these aggregates are for an enum.
        let is_polymorphic_for_enums = !name.starts_with(char::is_alphabetic) || matches!(name, "min" | "max");
        let adds_candidates = |cast: &Cast| {
            cast.is_implicit
                && argument_types.contains(&cast.source)
                && (cast.source.get_category() == cast.target.get_category()
                    || is_polymorphic_for_enums && matches!(cast.source, Type::Enum(_)))
        };
        let is_candidate = |overload: &Overload| {
            overload.accepts_arguments(&argument_types, |source, target| self.has_implicit_cast(source, target))
                && (overload.has_domain_parameter || !has_exact_builtin(name, &argument_types))
        };
        self.by_name.get(name).is_some_and(|overloads| overloads.iter().any(is_candidate))
            || (self.casts.iter().any(adds_candidates) && !has_exact_builtin(name, &argument_types))
    }
}

/// Returns whether PostgreSQL has the operator `name`, which the query server may implement without a function, for two
/// values of `operand_type`.
fn has_operator(name: &str, operand_type: Type) -> bool {
    match name {
        "=" | "<>" | "<" | "<=" | ">" | ">=" => true,
        "+" | "-" | "*" | "/" => operand_type.is_integer() || operand_type.is_float() || operand_type.is_numeric(),
        "%" => operand_type.is_integer() || operand_type.is_numeric(),
        _ => name.contains(['~', '|']) && matches!(operand_type, Type::Text | Type::Citext),
    }
}

fn has_exact_builtin(name: &str, argument_types: &[Type]) -> bool {
    let is_operator = !name.starts_with(char::is_alphabetic);
    // An operator's untyped literal is first assumed to have the other operand's type.
    let other_type = argument_types.iter().copied().find(|&each| is_operator && each != Type::Unknown);
    let resolve_literal = |&each| if each == Type::Unknown { other_type.unwrap_or(Type::Text) } else { each };
    match argument_types.iter().map(resolve_literal).collect::<Vec<_>>()[..] {
        // These two types have no operators of their own.
        [left @ (Type::Varchar | Type::Enum(_)), right] if is_operator && left == right => false,
        [left, right] if left == right && has_operator(name, left) => true,
        ref resolved_types => find_function(name, resolved_types).is_some(),
    }
}
