//! What a lock of the adapter's is on. It goes by an id, since a name depends on the session's settings, and changes
//! with its schema's while the table is locked.

use std::{borrow::Cow, cmp::Ordering, fmt};

use amalgam_sql::{Lexeme, lex};

use crate::{connection::Trouble, record::Record};

/// A table, or something that is locked as if it were one. Such a thing has the id of a table in the catalog.
#[derive(Clone, Debug)]
pub struct Relation {
    pub id: u32,
    /// For SQL and for messages, with its schema.
    pub name: Cow<'static, str>,
}

pub const CATALOG: Relation = Relation::stand_in(1259, "the catalog");
/// The part of it that a statement reads by running, and that PostgreSQL does not lock: functions, operators, casts,
/// types and their labels, collations, the settings of text search, and the names of schemas.
pub const FUNCTIONS: Relation = Relation::stand_in(1255, "the functions");
/// What `IF EXISTS` reads. Those who say that take turns, since most go on to change it.
pub const NAMES: Relation = Relation::stand_in(2615, "the names in the catalog");
/// It has a key for each schema. See [`crate::paths`].
pub const PATHS: Relation = Relation::stand_in(1247, "the names in a search path");
pub const LARGE_OBJECTS: Relation = Relation::stand_in(2613, "pg_catalog.pg_largeobject");
/// It has a key for each part.
pub const UNDONE: Relation = Relation::stand_in(0, "what was read before a ROLLBACK TO");

impl Relation {
    pub fn new(id: u32, name: String) -> Self {
        Self { id, name: name.into() }
    }

    /// From rows with an id and a name.
    pub fn all(rows: &[Record]) -> Result<Vec<Self>, Trouble> {
        let read = |row: &Record| {
            let found = Self::new(row.get(0)?, row.get(1)?);
            Ok([CATALOG, FUNCTIONS, LARGE_OBJECTS]
                .into_iter()
                .find(|it| *it == found)
                .unwrap_or(found))
        };
        rows.iter().map(read).collect()
    }

    const fn stand_in(id: u32, name: &'static str) -> Self {
        Self { id, name: Cow::Borrowed(name) }
    }
}

/// The one spelling of a qualified name that PostgreSQL has printed, whether or not it has quoted all parts. That is for
/// records and reports. It may not be valid SQL, since it leaves a keyword bare.
pub fn label(name: &str) -> String {
    let is_plain = |name: &str| {
        !name.starts_with(|it: char| it.is_ascii_digit())
            && name.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_'))
    };
    let spell = |part: Lexeme| match part.name() {
        name if is_plain(&name) => name.into_owned(),
        _ => part.source.to_owned(),
    };
    lex(name).map(spell).collect()
}

impl PartialEq for Relation {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for Relation {}

impl PartialOrd for Relation {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Relation {
    fn cmp(&self, other: &Self) -> Ordering {
        self.id.cmp(&other.id)
    }
}

impl fmt::Display for Relation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

#[test]
fn a_name_has_one_label_however_it_is_quoted() {
    for name in [r#"public."A.b""#, r#""public"."A.b""#] {
        assert_eq!(label(name), r#"public."A.b""#);
    }
}
