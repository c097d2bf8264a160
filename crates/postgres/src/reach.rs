//! A set of rows, as far as the adapter can tell them apart.
//!
//! A part has one for its locks. If it loses them unnoticed, only a writer in the same place can get past them.

use std::collections::HashMap;

use crate::{keys::Keys, values::Value};

#[derive(Clone, Default)]
pub struct Reach {
    pub is_anywhere: bool,
    /// By id. Nothing for a table in which it may have any row.
    tables: HashMap<u32, Option<Keys>>,
}

impl Reach {
    pub fn add_everything(&mut self) {
        self.is_anywhere = true;
    }

    /// Only exact values of one key tell rows apart. But a `varchar` drops trailing spaces that do not fit.
    pub fn add(&mut self, table: u32, keys: Option<Keys>) {
        let is_sure = |it: &Value| matches!(it, Value::Exact(text) if !text.ends_with(' '));
        let keys = keys.filter(|it| it.values.iter().flatten().all(is_sure));
        match (self.tables.get_mut(&table), keys) {
            (None, keys) => _ = self.tables.insert(table, keys),
            (Some(Some(known)), Some(keys)) if known.columns == keys.columns => {
                known.values.extend(keys.values)
            }
            (Some(known), _) => *known = None,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.is_anywhere |= other.is_anywhere;
        other.tables.iter().for_each(|(&table, keys)| self.add(table, keys.clone()));
    }

    /// If it has this table, then only with these keys.
    pub fn narrow(&mut self, table: u32, keys: &Keys) {
        if self.tables.remove(&table).is_some() || std::mem::take(&mut self.is_anywhere) {
            self.add(table, Some(keys.clone()));
        }
    }

    /// Whether it has each of those rows by its key.
    pub fn names_all_of(&self, other: &Self) -> bool {
        let is_named = |(table, keys): (&u32, &Option<Keys>)| match (self.tables.get(table), keys) {
            (Some(Some(ours)), Some(theirs)) => {
                ours.columns == theirs.columns && ours.values.is_superset(&theirs.values)
            }
            _ => false,
        };
        !other.is_anywhere && other.tables.iter().all(is_named)
    }

    pub fn remove(&mut self, table: u32) {
        self.tables.remove(&table);
    }

    pub fn ids(&self) -> Vec<u32> {
        self.tables.keys().copied().collect()
    }

    /// How many rows it has, if keys name them all.
    pub fn size(&self) -> Option<u64> {
        let sizes = self.tables.values().map(|keys| Some(keys.as_ref()?.values.len() as u64));
        sizes.sum::<Option<u64>>().filter(|_| !self.is_anywhere)
    }

    /// If a part's is, its transaction in PostgreSQL may not even have begun.
    pub fn is_empty(&self) -> bool {
        !self.is_anywhere && self.tables.is_empty()
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        let is_shared = |(table, keys): (&u32, &Option<Keys>)| match (keys, other.tables.get(table))
        {
            (_, None) => false,
            (Some(ours), Some(Some(theirs))) if ours.columns == theirs.columns => {
                !ours.values.is_disjoint(&theirs.values)
            }
            _ => true,
        };
        !self.is_empty()
            && !other.is_empty()
            && (self.is_anywhere || other.is_anywhere || self.tables.iter().any(is_shared))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reach(rows: &[(u32, usize, Value)]) -> Reach {
        let mut reach = Reach::default();
        for (table, column, value) in rows {
            reach.add(
                *table,
                Some(Keys { columns: vec![*column], values: [vec![value.clone()]].into() }),
            );
        }
        reach
    }

    #[test]
    fn a_part_that_has_reached_nothing_can_lose_no_lock() {
        let (nothing, all) = (Reach::default(), Reach { is_anywhere: true, ..Reach::default() });
        assert!(!nothing.overlaps(&all) && !all.overlaps(&nothing));
    }

    #[test]
    fn two_parts_are_apart_only_in_different_tables_or_by_exact_values_of_one_key() {
        let (a, b) = (|| Value::Exact("a".into()), || Value::Exact("b".into()));
        for (other, overlaps) in [
            (reach(&[(1, 0, b()), (2, 0, a())]), false),
            (reach(&[(1, 0, b()), (1, 0, a())]), true),
            (reach(&[(1, 1, b())]), true),
            (reach(&[(1, 0, b()), (1, 1, b()), (1, 0, b())]), true),
            (reach(&[(1, 0, Value::Opaque("b".into()))]), true),
            (Reach { is_anywhere: true, ..Reach::default() }, true),
        ] {
            let own = reach(&[(1, 0, a())]);
            assert_eq!([own.overlaps(&other), other.overlaps(&own)], [overlaps; 2]);
        }
    }
}
