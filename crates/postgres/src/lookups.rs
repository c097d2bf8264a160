//! Chooses the values by which to lock a table's rows, from what a statement's conditions fix.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    catalog::{Indexed, Table},
    keys::{KEYS_MAX, Keys},
    shape::{Choices, Condition},
    values::{Arguments, Value},
};

/// Every row that a statement reads from one table has one of these exact values in each of these columns.
#[derive(Clone, Default)]
pub struct Fixed(BTreeMap<usize, BTreeSet<Value>>);

impl Fixed {
    /// A condition with a value that is not exact is left out, which only adds rows.
    pub fn by<'a>(
        conditions: impl IntoIterator<Item = &'a Condition>,
        table: &Table,
        arguments: Arguments,
    ) -> Self {
        let mut fixed = Self::default();
        for Condition { columns, choices } in conditions {
            for (slot, name) in columns.iter().enumerate() {
                let Some(place) = table.place_of(name) else { continue };
                let class = table.columns[place].class;
                let values = match choices {
                    Choices::Listed(all) => {
                        Some(all.iter().map(|it| it[slot].value(class, arguments)).collect())
                    }
                    Choices::Array(array) => array.members(class, arguments),
                };
                values.into_iter().for_each(|it| fixed.narrow(place, it));
            }
        }
        fixed
    }

    /// The column must also have one of these values. A null equals nothing.
    pub fn narrow(&mut self, place: usize, values: Vec<Value>) {
        let values = BTreeSet::from_iter(values.into_iter().filter(|it| *it != Value::Null));
        if values.iter().all(|it| matches!(it, Value::Exact(_))) {
            let known = self.0.entry(place).and_modify(|it| it.retain(|it| values.contains(it)));
            known.or_insert(values);
        }
    }

    /// The values of a unique key, if it fixes all columns of one.
    pub fn unique_keys(&self, table: &Table) -> Option<Keys> {
        table.keys.iter().find_map(|columns| self.product(columns))
    }

    /// The values of all its indexed columns, if an index begins with one of them. If those make too many
    /// combinations, the fewest of any such column.
    pub fn indexed_values(&self, table: &Table) -> Option<Keys> {
        let at_least = |rank| {
            self.0.keys().copied().filter(move |&it| {
                table.columns[it].indexed >= rank && table.columns[it].class.is_some()
            })
        };
        let first = at_least(Indexed::First).min_by_key(|it| self.0[it].len())?;
        self.product(&Vec::from_iter(at_least(Indexed::Later))).or_else(|| self.product(&[first]))
    }

    fn product(&self, columns: &[usize]) -> Option<Keys> {
        let mut all = vec![Vec::new()];
        for column in columns {
            let values = self.0.get(column).filter(|it| it.len() * all.len() <= KEYS_MAX)?;
            let longer = |key: &Vec<Value>| {
                Vec::from_iter(
                    values.iter().map(|it| [&key[..], std::slice::from_ref(it)].concat()),
                )
            };
            all = all.iter().flat_map(longer).collect();
        }
        Some(Keys { columns: columns.to_vec(), values: all.into_iter().collect() })
    }
}
