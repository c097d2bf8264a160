//! The settings of the user's own, such as `app.tenant`, that the proxy's clients may use.
//!
//! PostgreSQL lists no such setting, so the proxy can read one back only by its name. And a session that has heard a
//! name gives `''` for it ever after, where a new one gives null. So the operator declares the names, every session
//! hears them all as it begins, and any other is refused.

use std::{collections::BTreeSet, sync::Arc};

use tokio_postgres::{Client, types::Type};

use crate::{connection::Trouble, values::literal};

/// It leaves a default of the database or the role as it is.
const INTRODUCE: &str = "SELECT set_config(name, NULL, false) FROM unnest($1) AS name WHERE current_setting(name, true) IS NULL";

#[derive(Clone, Debug, Default)]
pub struct Declared {
    /// In lower case.
    names: Arc<BTreeSet<String>>,
    /// The operator has said that even code which the proxy cannot read uses no others.
    pub is_complete: bool,
}

impl Declared {
    pub fn add(&mut self, name: &str) {
        Arc::make_mut(&mut self.names).insert(name.to_ascii_lowercase());
    }

    /// As an expression of SQL.
    pub fn as_array(&self) -> String {
        format!(
            "ARRAY[{}]::text[]",
            Vec::from_iter(self.names.iter().map(|it| literal(it))).join(", ")
        )
    }

    /// PostgreSQL itself judges a name without a dot.
    pub fn allows(&self, name: &str) -> bool {
        !name.contains('.') || self.names.contains(name)
    }

    /// For a new session.
    pub async fn introduce(&self, client: &Client) -> Result<(), Trouble> {
        client.query_typed(INTRODUCE, &[(&Vec::from_iter(&*self.names), Type::TEXT_ARRAY)]).await?;
        Ok(())
    }
}

/// Whether PostgreSQL would take it for the name of a user's setting.
pub fn is_valid(name: &str) -> bool {
    let is_letter = |it: char| it.is_ascii_alphabetic() || it == '_' || !it.is_ascii();
    let is_word = |word: &str| {
        word.starts_with(is_letter)
            && word.chars().all(|it| is_letter(it) || it.is_ascii_digit() || it == '$')
    };
    name.contains('.') && name.split('.').all(is_word)
}

/// The names that parsed code gives to `current_setting`, whose numbers are 2077 and 3294. Nothing for one that it
/// computes. To have PostgreSQL print the code would lock tables.
pub fn read_by_tree(tree: &str) -> impl Iterator<Item = Option<String>> {
    [":funcid 2077 ", ":funcid 3294 "].into_iter().flat_map(|it| first_arguments(tree, it))
}

/// The same for `set_config`.
pub fn made_by_tree(tree: &str) -> impl Iterator<Item = Option<String>> {
    first_arguments(tree, ":funcid 2078 ")
}

fn first_arguments(tree: &str, function: &str) -> impl Iterator<Item = Option<String>> {
    let name =
        |call: &str| Some(take_text(&mut call.split_once(":args (")?.1)?.to_ascii_lowercase());
    tree.split(function).skip(1).map(name)
}

/// All the texts that parsed code gives to this function. Nothing if it computes one.
pub fn texts_given_to(function: u32, tree: &str) -> Option<Vec<String>> {
    let mut texts = Vec::new();
    for call in tree.split(&format!(":funcid {function} ")).skip(1) {
        let mut arguments = call.split_once(":args (")?.1;
        while !arguments.starts_with(')') {
            texts.push(take_text(&mut arguments)?);
        }
    }
    Some(texts)
}

/// Reads the next of a call's parsed arguments, if that is a constant.
fn take_text(arguments: &mut &str) -> Option<String> {
    let (constant, rest) = arguments.strip_prefix("{CONST ")?.split_once('}')?;
    *arguments = rest.trim_start();
    let numbers = constant.split_once('[')?.1.split_whitespace();
    // A text begins with its length. Its bytes may be printed as signed.
    let bytes = numbers.filter_map(|it| it.parse::<i16>().ok()).map(|it| it as u8).skip(4);
    Some(String::from_utf8_lossy(&Vec::from_iter(bytes)).into())
}
