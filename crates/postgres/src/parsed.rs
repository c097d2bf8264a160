//! Remembers what the parser has made of each text.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, atomic::AtomicBool},
};

use crate::{
    joins::Join,
    lock,
    shape::{Shape, Tree},
};

const TEXTS_MAX: usize = 4096;
/// A longer text is likely to have its values in it, and not to come again.
const TEXT_BYTES_MAX: usize = 8192;

pub struct Parsed {
    pub shape: Option<Shape>,
    pub join: Option<Join>,
    /// See [`Shape::of_old_values`].
    pub old_values: Option<Shape>,
    /// The log has said that it locks a table.
    pub is_reported: AtomicBool,
}

#[derive(Default)]
pub struct Texts(Mutex<HashMap<String, Arc<Parsed>>>);

impl Texts {
    pub fn parse(&self, text: &str) -> Arc<Parsed> {
        if let Some(known) = lock(&self.0).get(text) {
            return known.clone();
        }
        let tree = Tree::of(text);
        let (shape, join) =
            (tree.as_ref().and_then(Shape::of_tree), tree.as_ref().and_then(Join::of));
        let old_values = if shape.is_none() { Shape::of_old_values(text) } else { None };
        let parsed = Arc::new(Parsed { shape, join, old_values, is_reported: false.into() });
        let mut known = lock(&self.0);
        if known.len() >= TEXTS_MAX {
            known.clear();
        }
        if text.len() <= TEXT_BYTES_MAX {
            known.insert(text.to_owned(), parsed.clone());
        }
        parsed
    }
}
