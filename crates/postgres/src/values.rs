//! The values that a statement gives to the columns of a key, spelled so that equal ones are the same text.

use std::error::Error;

use bytes::BytesMut;
use tokio_postgres::types::{Format, FromSql, IsNull, Kind, ToSql, Type};

use crate::connection::Parameters;

/// The types whose values are equal only if the adapter spells them the same.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Class {
    Integer,
    /// With a collation that is deterministic.
    Text,
    Uuid,
}

/// An expression in a statement.
#[derive(Clone, Debug, Default)]
pub struct Term {
    pub source: Source,
    pub cast: Option<Class>,
}

#[derive(Clone, Debug, Default)]
pub enum Source {
    Integer(i64),
    Text(String),
    Null,
    /// `$1` is 0.
    Parameter(usize),
    /// What an upsert would have inserted into this column.
    Excluded(String),
    #[default]
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    /// As PostgreSQL prints it.
    Exact(String),
    /// The same text means an equal value, but another text may too.
    Opaque(String),
    Null,
    Unknown,
}

impl Value {
    /// Reads what [`Table::marked`](crate::catalog::Table::marked) gives, for a column that has a class.
    pub fn marked(text: &str) -> Self {
        text.strip_prefix('=').map_or(Self::Null, |it| Self::Exact(it.to_owned()))
    }
}

/// What the parameters of a statement are.
#[derive(Clone, Copy)]
pub struct Arguments<'a> {
    pub values: Parameters<'a>,
    /// Nothing until PostgreSQL has parsed the statement. They are then guessed.
    pub types: Option<&'a [Type]>,
}

impl Class {
    pub fn of(kind: &Type) -> Option<Self> {
        match *kind {
            Type::INT2 | Type::INT4 | Type::INT8 => Some(Self::Integer),
            Type::TEXT | Type::VARCHAR => Some(Self::Text),
            Type::UUID => Some(Self::Uuid),
            _ => None,
        }
    }

    /// Only for the forms that are sure to mean this.
    fn read(self, text: &str) -> Option<String> {
        match self {
            Self::Integer => text.parse::<i64>().ok().map(|it| it.to_string()),
            Self::Text => (!text.contains('\0')).then(|| text.to_owned()),
            Self::Uuid => {
                let digits = text.replace('-', "");
                let is_one = digits.len() == 32 && digits.bytes().all(|it| it.is_ascii_hexdigit());
                u128::from_str_radix(&digits, 16).ok().filter(|_| is_one).map(spell_uuid)
            }
        }
    }
}

fn spell_uuid(number: u128) -> String {
    let it = format!("{number:032x}");
    [&it[..8], &it[8..12], &it[12..16], &it[16..20], &it[20..]].join("-")
}

impl Term {
    /// Whether it has one value for all rows.
    pub fn is_fixed(&self) -> bool {
        matches!(self.source, Source::Integer(_) | Source::Text(_) | Source::Parameter(_))
    }

    /// Whether a column of this type is compared with it as that column's index does. To compare it with a float, for
    /// one, PostgreSQL rounds the column, and several of its values may then be equal.
    /// It `is_array` if it stands for all of its members. In `ANY(ARRAY[$1])` it does not, yet PostgreSQL takes an array.
    pub fn equals_one_at_most(&self, column: u32, is_array: bool, arguments: Arguments) -> bool {
        let (Source::Parameter(index), None, Some(types)) =
            (&self.source, self.cast, arguments.types)
        else {
            return true;
        };
        let fits =
            |it: &Type| it.oid() == column || *it == Type::NUMERIC || Class::of(it).is_some();
        types.get(*index).is_some_and(|it| match it.kind() {
            Kind::Array(member) if is_array => fits(member),
            _ => fits(it),
        })
    }

    /// What it is for a column of this class.
    pub fn value(&self, class: Option<Class>, arguments: Arguments) -> Value {
        if self.cast.is_some_and(|cast| Some(cast) != class) {
            return Value::Unknown;
        }
        match &self.source {
            Source::Integer(number) if class == Some(Class::Integer) => {
                Value::Exact(number.to_string())
            }
            Source::Integer(number) => Value::Opaque(number.to_string()),
            Source::Text(text) => match class.and_then(|class| class.read(text)) {
                Some(exact) => Value::Exact(exact),
                None => Value::Opaque(text.clone()),
            },
            Source::Null => Value::Null,
            Source::Parameter(index) => match arguments.encode(*index) {
                Some((kind, Format::Binary, Some(bytes))) => Encoded(&bytes).value(&kind, class),
                Some((kind, Format::Text, Some(bytes))) => {
                    str::from_utf8(&bytes).map_or(Value::Unknown, |it| from_text(it, &kind, class))
                }
                Some((.., None)) => Value::Null,
                None => Value::Unknown,
            },
            Source::Excluded(_) | Source::Unknown => Value::Unknown,
        }
    }

    /// The same for each member of an array. A null equals nothing, and is left out.
    pub fn members(&self, class: Option<Class>, arguments: Arguments) -> Option<Vec<Value>> {
        let Source::Parameter(index) = self.source else { return None };
        let (kind, format, bytes) =
            arguments.encode(index).filter(|_| self.cast.is_none() || self.cast == class)?;
        let Kind::Array(member) = kind.kind() else { return None };
        if let Format::Text = format {
            let members = text_members(str::from_utf8(bytes.as_ref()?).ok()?)?;
            return Some(members.into_iter().map(|it| from_text(it, member, class)).collect());
        }
        let members = Vec::<Option<Encoded>>::from_sql(&kind, bytes.as_ref()?).ok()?;
        Some(members.into_iter().flatten().map(|it| it.value(member, class)).collect())
    }
}

impl Arguments<'_> {
    /// A parameter's type and format, and its bytes unless it is null.
    fn encode(self, index: usize) -> Option<(Type, Format, Option<BytesMut>)> {
        let (value, mut bytes) = (*self.values.get(index)?, BytesMut::new());
        let kind = self.types.map_or_else(|| likely_type(value), |it| it.get(index).cloned())?;
        let format = value.encode_format(&kind);
        let is_null = value.to_sql_checked(&kind, &mut bytes).ok()?;
        Some((kind, format, matches!(is_null, IsNull::No).then_some(bytes)))
    }
}

/// A parameter that was sent as text.
fn from_text(text: &str, kind: &Type, class: Option<Class>) -> Value {
    // As a number, `007` would reach a column of text as `7`.
    let is_read_as_is =
        |class: &Class| Class::of(kind).is_some_and(|it| it == *class || it == Class::Text);
    let exact = class.filter(is_read_as_is).and_then(|class| class.read(text));
    exact.map_or_else(|| Value::Opaque(text.to_owned()), Value::Exact)
}

/// The members of an array that was sent as text, without its nulls. Nothing unless all are spelled plainly.
fn text_members(array: &str) -> Option<Vec<&str>> {
    let list = array.strip_prefix('{')?.strip_suffix('}')?;
    let members = list.split_terminator(',').filter(|it| !it.eq_ignore_ascii_case("null"));
    let members = members.map(|member| match member.strip_prefix('"') {
        Some(quoted) => quoted.strip_suffix('"'),
        None => Some(member).filter(|it| !it.contains(char::is_whitespace)),
    });
    members.map(|member| member.filter(|it| !it.contains(['"', '\\', '{', '}']))).collect()
}

/// What PostgreSQL is likely to take this for. Its own types have low numbers.
fn likely_type(value: &(dyn ToSql + Sync)) -> Option<Type> {
    let mut all = [Type::TEXT].into_iter().chain((0..5000).filter_map(Type::from_oid));
    all.find(|it| value.to_sql_checked(it, &mut BytesMut::new()).is_ok())
}

/// A value of any type, in PostgreSQL's binary form.
struct Encoded<'a>(&'a [u8]);

impl<'a> FromSql<'a> for Encoded<'a> {
    fn from_sql(_: &Type, bytes: &'a [u8]) -> Result<Self, Box<dyn Error + Sync + Send>> {
        Ok(Self(bytes))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

impl Encoded<'_> {
    fn value(&self, kind: &Type, class: Option<Class>) -> Value {
        let spelled = match *kind {
            Type::INT2 => i16::from_sql(kind, self.0).ok().map(|it| it.to_string()),
            Type::INT4 => i32::from_sql(kind, self.0).ok().map(|it| it.to_string()),
            Type::INT8 => i64::from_sql(kind, self.0).ok().map(|it| it.to_string()),
            Type::TEXT | Type::VARCHAR => {
                str::from_utf8(self.0).ok().and_then(|it| Class::Text.read(it))
            }
            Type::UUID => self.0.try_into().ok().map(|it| spell_uuid(u128::from_be_bytes(it))),
            _ => None,
        };
        match spelled {
            Some(text) if Class::of(kind) == class => Value::Exact(text),
            Some(text) => Value::Opaque(text),
            None => Value::Opaque(format!("\\{kind} {:x}", BytesMut::from(self.0))),
        }
    }
}

/// A string in SQL, whatever backslashes are set to mean.
pub fn literal(text: &str) -> String {
    format!("E'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parameter(index: usize) -> Term {
        Term { source: Source::Parameter(index), cast: None }
    }

    #[test]
    fn a_value_is_the_same_before_its_statement_is_parsed() {
        let values: Parameters = &[&7_i64, &"tea", &vec![1_u8]];
        let types = [Type::INT8, Type::VARCHAR, Type::BYTEA];
        for (index, class) in
            [Some(Class::Integer), Some(Class::Text), None].into_iter().enumerate()
        {
            let value = |types| parameter(index).value(class, Arguments { values, types });
            assert_ne!(value(None), Value::Unknown);
            assert_eq!(value(None), value(Some(&types)));
        }
    }

    #[test]
    fn a_parameter_in_text_is_exact_only_if_postgres_reads_it_the_same() {
        assert_eq!(from_text("007", &Type::INT4, Some(Class::Integer)), Value::Exact("7".into()));
        assert_eq!(from_text("007", &Type::TEXT, Some(Class::Text)), Value::Exact("007".into()));
        assert_eq!(from_text("007", &Type::INT4, Some(Class::Text)), Value::Opaque("007".into()));
        assert_eq!(text_members(r#"{1,"a b",NULL,"NULL"}"#), Some(vec!["1", "a b", "NULL"]));
        for unsure in [r#"{"a,b"}"#, "{1, 2}", "{{1},{2}}", r"{a\,b}", "[0:0]={1}", r#"{","}"#] {
            assert_eq!(text_members(unsure), None, "{unsure}");
        }
    }

    #[test]
    fn equal_values_are_spelled_the_same_or_are_not_exact() {
        let arguments = Arguments { values: &[&7_i16], types: Some(&[Type::INT2]) };
        let value = |text: &str, class| {
            Term { source: Source::Text(text.into()), cast: None }.value(Some(class), arguments)
        };
        assert_eq!(
            value("+007", Class::Integer),
            parameter(0).value(Some(Class::Integer), arguments)
        );
        let uuid = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
        assert_eq!(
            value(&uuid.to_uppercase().replace('-', ""), Class::Uuid),
            Value::Exact(uuid.into())
        );
        for inexact in [
            value(" 7", Class::Integer),
            value(&format!("{{{uuid}}}"), Class::Uuid),
            parameter(0).value(Some(Class::Text), arguments),
            parameter(0).value(None, arguments),
        ] {
            assert!(matches!(inexact, Value::Opaque(_)), "{inexact:?}");
        }
    }
}
