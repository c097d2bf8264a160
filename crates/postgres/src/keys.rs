//! The keys that one run of a statement names, from its shape, its table and its parameters.

use std::collections::BTreeSet;

use crate::{
    calls::Touched,
    catalog::{Column, Indexed, Table},
    claims::Claim,
    reach::Reach,
    shape::{Choices, Condition, OnConflict, Shape, quote},
    values::{Arguments, Class, Source, Term, Value, literal},
};

/// A statement that names more locks its table.
pub const KEYS_MAX: usize = 1024;

/// Values for one unique key of a table, or for the columns of a [set](crate::sets).
#[derive(Clone)]
pub struct Keys {
    /// As places in the table.
    pub columns: Vec<usize>,
    pub values: BTreeSet<Vec<Value>>,
}

/// A statement, with all that is needed to name its rows.
#[derive(Clone, Copy)]
pub struct Naming<'a> {
    pub shape: &'a Shape,
    pub table: &'a Table,
    pub arguments: Arguments<'a>,
}

impl Keys {
    /// Whether a key that finds no row can be locked by its name.
    pub fn are_exact(&self) -> bool {
        self.values.iter().flatten().all(|it| matches!(it, Value::Exact(_)))
    }

    pub fn single(&self) -> Option<&[Value]> {
        self.values.first().filter(|_| self.values.len() == 1).map(Vec::as_slice)
    }

    /// Statements for which this is the same are about the same row.
    pub fn row(&self, table: &Table, key: &[Value]) -> Option<String> {
        let columns = Vec::from_iter(self.columns.iter().map(|&it| &table.columns[it].name));
        let values: Vec<_> = key.iter().map(spelling).collect::<Option<_>>()?;
        Some(format!("{} {columns:?} {values:?}", table.label))
    }

    /// A query for those of these exact keys that a row has, each followed by `more`. It finds them in one order.
    pub fn query(&self, table: &Table, more: &str) -> String {
        let (names, condition) = (self.names(table), self.condition(table));
        format!("SELECT {names}{more} FROM {} WHERE {condition} ORDER BY {names}", table.name)
    }

    fn names(&self, table: &Table) -> String {
        Vec::from_iter(self.columns.iter().map(|&it| quote(&table.columns[it].name))).join(", ")
    }

    /// In SQL, that a row has one of these exact keys.
    pub fn condition(&self, table: &Table) -> String {
        let tuple = |key: &Vec<Value>| {
            let values = self.columns.iter().zip(key).map(|(&place, value)| {
                let text = spelling(value).unwrap_or_default();
                // A number in quotes would have to fit the column's type.
                let is_number = table.columns[place].class == Some(Class::Integer);
                if is_number { text.to_owned() } else { literal(text) }
            });
            format!("({})", Vec::from_iter(values).join(", "))
        };
        let tuples = Vec::from_iter(self.values.iter().map(tuple)).join(", ");
        format!("({}) IN ({tuples})", self.names(table))
    }

    /// The key at the start of a row of that query.
    pub fn found(&self, row: &[String]) -> Vec<Value> {
        row[..self.columns.len()].iter().cloned().map(Value::Exact).collect()
    }

    pub fn absences(&self, table: &Table, is_exclusive: bool) -> Vec<Claim> {
        let claim = |key: &Vec<Value>| {
            let values =
                self.columns.iter().zip(key).map(|(&it, value)| (&*table.columns[it].name, value));
            Claim::absence(&table.root, values, is_exclusive)
        };
        self.values.iter().map(claim).collect()
    }
}

pub fn keys_of(columns: &[usize], rows: &[Vec<Value>]) -> Keys {
    let key = |row: &Vec<Value>| columns.iter().map(|&it| row[it].clone()).collect();
    Keys { columns: columns.to_vec(), values: rows.iter().map(key).collect() }
}

fn spelling(value: &Value) -> Option<&str> {
    match value {
        Value::Exact(text) | Value::Opaque(text) => Some(text),
        Value::Null | Value::Unknown => None,
    }
}

impl<'a> Naming<'a> {
    /// The keys of all rows that its conditions can find, if they cover a unique key.
    pub fn sought(self) -> Option<Keys> {
        self.table.keys.iter().find_map(|columns| self.sought_by(columns))
    }

    /// The same, or those of the rows that it inserts.
    pub fn named(self) -> Option<Keys> {
        if self.shape.insert.is_none() {
            return self.sought();
        }
        if self.is_upsert() && self.arbiters().count() > 1 {
            return None;
        }
        let rows = self.inserted();
        // The row that an upsert finds has only the key at which they met.
        let others = self.table.keys.iter().filter(|_| !self.is_upsert());
        self.arbiters().chain(others).map(|it| keys_of(it, &rows)).find(Keys::are_exact)
    }

    /// Those rows, or its whole table if it may give one of them another key.
    pub fn reach(self) -> Reach {
        let changes_key = |(name, term): &(String, Term)| {
            self.table.place_of(name).is_none_or(|it| self.table.columns[it].is_in_key)
                && !(self.table.keys.len() == 1
                    && matches!(&term.source, Source::Excluded(it) if it == name))
        };
        let mut reach = Reach::default();
        reach.add(
            self.table.root.id,
            self.named().filter(|_| !self.shape.assigned.iter().any(changes_key)),
        );
        reach
    }

    fn is_upsert(self) -> bool {
        self.shape.insert.as_ref().is_some_and(|it| it.on_conflict == OnConflict::DoUpdate)
    }

    /// Leaves of its table only the rows that it names.
    pub fn narrow(self, touched: &mut Touched) {
        if let Some(keys) = self.named() {
            touched.narrow(self.table.root.id, &keys);
            let changes_key = |(name, term): &(String, Term)| {
                self.table.place_of(name).is_some_and(|it| keys.columns.contains(&it))
                    && !matches!(&term.source, Source::Excluded(it) if it == name)
            };
            if !touched.changed.is_empty() && self.shape.assigned.iter().any(changes_key) {
                touched.rekeyed.add(self.table.root.id, None);
            }
        }
    }

    /// Whether it is sure to wait for the row of its key, if there is one.
    pub fn is_sure_of(self, keys: &Keys) -> bool {
        let fixed: usize = self.shape.conditions.iter().map(|it| it.columns.len()).sum();
        self.shape.is_bare && (self.shape.insert.is_some() || fixed == keys.columns.len())
    }

    fn sought_by(self, columns: &[usize]) -> Option<Keys> {
        let mut values = vec![vec![Value::Unknown; columns.len()]];
        let mut is_fixed = vec![false; columns.len()];
        for condition in &self.shape.conditions {
            let in_key =
                |name: &String| columns.iter().position(|&it| self.table.columns[it].name == *name);
            let slots = Vec::from_iter(condition.columns.iter().map(in_key));
            if slots.iter().flatten().all(|&slot| is_fixed[slot]) {
                continue;
            }
            let choices =
                self.choices(condition).filter(|it| it.len() * values.len() <= KEYS_MAX)?;
            let with = |key: &Vec<Value>, choice: &Vec<Value>| {
                let mut key = key.clone();
                for (slot, value) in slots.iter().zip(choice) {
                    slot.iter().for_each(|&slot| key[slot] = value.clone());
                }
                key
            };
            values = values.iter().flat_map(|key| choices.iter().map(|it| with(key, it))).collect();
            slots.iter().flatten().for_each(|&slot| is_fixed[slot] = true);
        }
        // Values that are not known would pass for one.
        if values.len() > 1 && values.iter().flatten().any(|it| *it == Value::Unknown) {
            return None;
        }
        let keys = Keys { columns: columns.to_vec(), values: values.into_iter().collect() };
        is_fixed.iter().all(|&it| it).then_some(keys)
    }

    fn choices(self, Condition { columns, choices }: &Condition) -> Option<Vec<Vec<Value>>> {
        let column = |name: &String| self.table.place_of(name).map(|it| &self.table.columns[it]);
        let class = |name: &String| column(name)?.class;
        let fits = |name: &String, term: &Term| {
            let is_array = matches!(choices, Choices::Array(_));
            column(name).is_none_or(|it| {
                !it.is_in_key || term.equals_one_at_most(it.kind, is_array, self.arguments)
            })
        };
        match choices {
            Choices::Listed(choices) => {
                let value = |(name, term): (_, &Term)| {
                    fits(name, term).then(|| term.value(class(name), self.arguments))
                };
                choices.iter().map(|it| columns.iter().zip(it).map(value).collect()).collect()
            }
            Choices::Array(array) => {
                let members = array.members(class(&columns[0]), self.arguments)?;
                fits(&columns[0], array).then(|| members.into_iter().map(|it| vec![it]).collect())
            }
        }
    }

    /// For each row of an insert, its values in the table's order. Only those in indexes are worked out.
    pub fn inserted(self) -> Vec<Vec<Value>> {
        let Some(insert) = &self.shape.insert else { return Vec::new() };
        let row = |terms: &Vec<Term>| {
            let values = self.table.columns.iter().enumerate().map(|(place, column)| {
                let named = || insert.columns.iter().position(|it| *it == column.name);
                let term = if insert.columns.is_empty() { Some(place) } else { named() };
                let term =
                    term.and_then(|it| terms.get(it)).filter(|_| column.indexed != Indexed::No);
                term.map_or(Value::Unknown, |it| it.value(column.class, self.arguments))
            });
            values.collect()
        };
        insert.rows.iter().map(row).collect()
    }

    /// The unique keys whose conflicts an insert expects, as far as the adapter knows them.
    pub fn arbiters(self) -> impl Iterator<Item = &'a Vec<usize>> {
        let insert = self.shape.insert.as_ref().filter(|it| it.on_conflict != OnConflict::Fail);
        self.table.keys.iter().filter(move |key| match insert.map(|it| &it.target) {
            None => false,
            Some(None) => true,
            Some(Some(target)) => {
                target.len() == key.len()
                    && key.iter().all(|&it| target.contains(&self.table.columns[it].name))
            }
        })
    }

    /// Whether it may give a row that is there another unique key.
    pub fn may_rekey(self) -> bool {
        let is_meant = |it: &Column| {
            self.shape.assigned.iter().any(|(name, _)| *name == it.name || self.is_upsert())
        };
        self.table.columns.iter().any(|it| it.is_in_key && is_meant(it))
    }

    /// The keys and indexed values that it may give to rows that did not have them.
    pub fn creations(self) -> Vec<Claim> {
        let Table { root, columns, can_lock, .. } = self.table;
        // Only its lock on the table keeps a new index from coming meanwhile.
        let counts = |it: &Column| it.indexed != Indexed::No || !can_lock;
        if !columns.iter().any(counts) {
            return Vec::new();
        }
        let assigned = self.shape.assigned.iter().filter_map(|(name, term)| {
            let column = &columns[self.table.place_of(name)?];
            counts(column).then_some((column, term))
        });
        let assigned = Vec::from_iter(assigned);
        let update = |row: Option<&Vec<Value>>| {
            let values = assigned.iter().map(|(column, term)| match (&term.source, row) {
                (Source::Excluded(name), Some(row))
                    if *name == column.name && term.cast.is_none() =>
                {
                    self.table.place_of(name).map_or(Value::Unknown, |it| row[it].clone())
                }
                _ => term.value(column.class, self.arguments),
            });
            let (names, values) = (assigned.iter().map(|it| &*it.0.name), Vec::from_iter(values));
            (!assigned.is_empty()).then(|| Claim::change(root, names.zip(&values)))
        };
        if self.shape.insert.is_none() {
            return update(None).into_iter().collect();
        }
        let claims = |row: &Vec<Value>| {
            let insert = Claim::insert(root, columns.iter().map(|it| &*it.name).zip(row));
            [insert].into_iter().chain(update(Some(row)))
        };
        self.inserted().iter().flat_map(claims).collect()
    }
}
