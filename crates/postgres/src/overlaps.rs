//! Finds calls of one transaction whose statements have interleaved as no order of those calls would have made them.
//!
//! [`crate::calls`] follows what a call has been shown. This follows what its statements have done without showing it, and
//! the settings of the connection that all calls share.

use std::collections::HashMap;

use amalgam_sql::{commands_in, lex};

use crate::{
    query::{Done, Query},
    races::is_increment,
    reach::Reach,
};

/// What one call has done so far.
#[derive(Default)]
pub struct Footprint {
    read: Reach,
    /// It has only added to these rows' columns, which commutes with the same.
    added_to: Reach,
    written: Reach,
    /// The last `SET` of each setting, by that setting's name.
    settings: HashMap<String, String>,
    /// Another call has changed a setting since its last statement.
    pub has_lost_settings: bool,
}

impl Footprint {
    /// For one statement.
    pub fn of(query: Query<'_>, done: &Done) -> Self {
        let (mut own, touched) = (Self::default(), &done.touched);
        let is_increment = is_increment(query, done);
        if is_increment { &mut own.added_to } else { &mut own.written }.merge(&touched.changed);
        // No other call can name a row whose key PostgreSQL has drawn, unless it is shown that row.
        if touched.inserted.size().is_some() {
            own.written.merge(&touched.inserted);
        }
        // Unlocked reads need not fit together.
        if !(touched.read.is_anywhere
            || is_increment && touched.changed.names_all_of(&touched.read))
        {
            own.read.merge(&touched.read);
        }
        own.settings.extend(setting_of(query).map(|name| (name, query.text.to_owned())));
        own
    }

    pub fn merge(&mut self, later: Self) {
        self.read.merge(&later.read);
        self.added_to.merge(&later.added_to);
        self.written.merge(&later.written);
        self.settings.extend(later.settings);
    }

    /// Whether the order of the two matters.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let disturbs = |one: &Self, other: &Self| {
            [&other.read, &other.added_to, &other.written].iter().any(|it| one.written.overlaps(it))
                || one.added_to.overlaps(&other.read)
        };
        disturbs(self, other) || disturbs(other, self)
    }

    /// Another call has run this statement, which [may set](may_set) something.
    pub fn note_others_setting(&mut self, query: Query<'_>) {
        let is_repeat = setting_of(query)
            .is_some_and(|it| self.settings.get(&it).is_some_and(|it| it == query.text));
        self.has_lost_settings |= !is_repeat;
    }
}

/// Whether it may have changed a setting for later statements.
pub fn may_set(query: Query<'_>, done: &Done) -> bool {
    let sets = |source: &String| commands_in(source).any(|it| it == "set" || it == "reset");
    setting_of(query).is_some()
        || done
            .code
            .as_ref()
            .is_some_and(|it| it.has_any(&["set_config"]) || it.sources.iter().any(sets))
}

/// The name in a `SET` or a `RESET`.
fn setting_of(query: Query<'_>) -> Option<String> {
    if !query.begins_with(&["set", "reset"]) || !query.is_setting() {
        return None;
    }
    let mut rest = lex(query.text).skip(1).skip_while(|it| it.is_any(&["local", "session"]));
    let mut name = rest.next()?.name().to_ascii_lowercase();
    while let (Some(_), Some(part)) = (rest.next().filter(|it| it.is(".")), rest.next()) {
        name = format!("{name}.{}", part.name().to_ascii_lowercase());
    }
    Some(name)
}
