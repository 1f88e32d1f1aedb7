//! How warehouse names, path prefixes and namespaces select a database, a schema and a position.

use waterline_types::Lsn;

/// What a client gets by attaching. It travels as the `prefix` of every later request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Warehouse {
    pub database: String,
    pub kind: WarehouseKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WarehouseKind {
    /// `DATABASE`: namespaces are schemas, at the position of the attach.
    Attached(Lsn),
    /// `DATABASE.positions`: namespaces name a position, which must be fresh.
    Positions,
    /// `DATABASE.history`: namespaces name any retained watermark or a pin.
    History,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position<'a> {
    Lsn(Lsn),
    Pin(&'a str),
}

const POSITION_SEPARATOR: &str = "_at_";
const PIN_SEPARATOR: &str = "_pin_";

impl Warehouse {
    /// `database_exists` takes precedence, since a database's own name may end in one of the suffixes.
    pub fn from_name(name: &str, current_lsn: Lsn, database_exists: impl Fn(&str) -> bool) -> Self {
        let (database, kind) = match name.rsplit_once('.').filter(|_| !database_exists(name)) {
            Some((database, "positions")) => (database, WarehouseKind::Positions),
            Some((database, "history")) => (database, WarehouseKind::History),
            _ => (name, WarehouseKind::Attached(current_lsn)),
        };
        Self { database: database.to_owned(), kind }
    }

    /// The database is in hexadecimal, because engines differ in how they escape a prefix.
    pub fn to_prefix(&self) -> String {
        let database = hex::encode(&self.database);
        match self.kind {
            WarehouseKind::Attached(lsn) => format!("{lsn}-{database}"),
            WarehouseKind::Positions => format!("positions-{database}"),
            WarehouseKind::History => format!("history-{database}"),
        }
    }

    pub fn parse_prefix(prefix: &str) -> Option<Self> {
        let (kind, database) = prefix.split_once('-')?;
        let kind = match kind {
            "positions" => WarehouseKind::Positions,
            "history" => WarehouseKind::History,
            lsn => WarehouseKind::Attached(Lsn(lsn.parse().ok()?)),
        };
        Some(Self { database: String::from_utf8(hex::decode(database).ok()?).ok()?, kind })
    }

    /// Returns the schema and the position that `namespace` names.
    pub fn parse_namespace<'a>(&self, namespace: &'a str, pins: &[(String, Lsn)]) -> Option<(&'a str, Lsn)> {
        if let WarehouseKind::Attached(lsn) = self.kind {
            return Some((namespace, lsn));
        }
        let match_pin = |(pin, lsn): &(String, Lsn)| {
            let schema = namespace.strip_suffix(pin.as_str())?.strip_suffix(PIN_SEPARATOR)?;
            Some((schema, *lsn))
        };
        pins.iter().find_map(match_pin).or_else(|| {
            let (schema, lsn) = namespace.rsplit_once(POSITION_SEPARATOR)?;
            Some((schema, Lsn(lsn.parse().ok()?)))
        })
    }

    pub fn format_namespace(&self, schema: &str, position: Position<'_>) -> String {
        match (self.kind, position) {
            (WarehouseKind::Attached(_), _) => schema.to_owned(),
            (_, Position::Lsn(lsn)) => format!("{schema}{POSITION_SEPARATOR}{lsn}"),
            (_, Position::Pin(pin)) => format!("{schema}{PIN_SEPARATOR}{pin}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_with_separators_round_trip() {
        let pins = [("year_at_7".to_owned(), Lsn(3))];
        for name in ["a\"; b/../c-é", "a.b.history", "a.positions"] {
            let warehouse = Warehouse::from_name(name, Lsn(5), |_| false);
            assert_eq!(Warehouse::parse_prefix(&warehouse.to_prefix()).as_ref(), Some(&warehouse));
        }
        let history = Warehouse::from_name("shop.history", Lsn(5), |_| false);
        for (position, lsn) in [(Position::Lsn(Lsn(9)), Lsn(9)), (Position::Pin("year_at_7"), Lsn(3))] {
            let namespace = history.format_namespace("s_at_1_pin_x", position);
            assert_eq!(history.parse_namespace(&namespace, &pins), Some(("s_at_1_pin_x", lsn)));
        }
        assert_eq!(history.parse_namespace("public", &pins), None);
        assert_eq!(Warehouse::from_name("shop.history", Lsn(5), |_| true).kind, WarehouseKind::Attached(Lsn(5)));
    }
}
