//! Keeps the catalog still for those who read it.
//!
//! Only a superuser may lock it, so all of it goes by one [claim](crate::claims). Its counts show who has written it.
//! They cannot show who has read it, since every statement does, so that goes by the names in the statement's code.
//!
//! A writer takes that claim only as it commits. Until then nobody sees its changes, so drivers can look up their types.

use std::sync::atomic::Ordering::Relaxed;

use amalgam_sql::{lex, names_in};

use crate::{
    claims::Claim,
    code::{Code, DEFINITIONS},
    connection::Trouble,
    locking::Locking,
    part::Part,
    query::Query,
};

pub const CATALOG: &str = "the catalog";
/// The part of it that a statement reads by running it, and that PostgreSQL does not lock: functions, operators,
/// casts and the labels of enums. To add one changes nothing there.
pub const FUNCTIONS: &str = "the functions";
/// What `IF EXISTS` reads. Those who say that take turns, since most go on to change it.
const NAMES: &str = "the names in the catalog";

/// The beginnings of names that may read it.
const READERS: [&str; 6] = [
    "pg_",
    "information_schema",
    "to_reg",
    "obj_description",
    "col_description",
    "shobj_description",
];
/// Those among them that tell only of the server or the session.
const HARMLESS: [&str; 16] = [
    "pg_advisory",
    "pg_backend",
    "pg_blocking",
    "pg_catalog",
    "pg_current",
    "pg_cursors",
    "pg_is_",
    "pg_locks",
    "pg_notify",
    "pg_prepared",
    "pg_settings",
    "pg_sleep",
    "pg_stat_activity",
    "pg_stat_get",
    "pg_try_advisory",
    "pg_typeof",
];

pub fn may_read(code: &Code, query: Query<'_>) -> bool {
    let is_reader = |name: &String| {
        let is_among = |starts: &[&str]| starts.iter().any(|it| name.starts_with(it));
        is_among(&READERS) && !is_among(&HARMLESS)
            || name.starts_with("has_") && name.ends_with("_privilege")
    };
    code.names.iter().any(is_reader)
        || code.is_dynamic()
            && code.strings(query.text).any(|it| names_in(&it).any(|it| is_reader(&it)))
}

impl Locking<'_> {
    /// A statement may have made any key in these tables, among which may be the catalog.
    pub async fn claim_written(&self, mut tables: Vec<&str>) -> Result<(), Trouble> {
        if tables.extract_if(.., |it| *it == CATALOG).count() > 0
            && !self.part.has_changed_catalog.swap(true, Relaxed)
        {
            self.wait(self.claimant().wait_for(vec![Claim::any(CATALOG)])).await?;
        }
        if tables.extract_if(.., |it| *it == FUNCTIONS).count() > 0
            && !self.part.has_changed_functions.swap(true, Relaxed)
        {
            self.wait(self.claimant().wait_for(vec![Claim::any(FUNCTIONS)])).await?;
        }
        self.wait(self.claimant().take(tables.into_iter().map(Claim::any).collect())).await
    }

    /// For a transaction that is about to commit.
    pub async fn claim_catalog(&self) -> Result<(), Trouble> {
        let Part { has_changed_catalog: catalog, has_changed_functions: functions, .. } = self.part;
        let all = [(CATALOG, catalog), (NAMES, catalog), (FUNCTIONS, functions)];
        let claims =
            Vec::from_iter(all.iter().filter(|it| it.1.load(Relaxed)).map(|it| Claim::any(it.0)));
        self.wait(self.claimant().take(claims)).await
    }

    /// Keeps the user's functions as they are now.
    pub async fn claim_functions(&self) -> Result<(), Trouble> {
        let claim = Claim::absence(FUNCTIONS, std::iter::empty(), false);
        Box::pin(self.claim_absences(vec![claim], &Default::default())).await
    }

    /// Does what the text alone shows to be needed. That spares a reader its second run. And a writer does not then
    /// wait with a table that a reader may want.
    pub async fn approach_catalog(&self, query: Query<'_>) -> Result<(), Trouble> {
        if query.begins_with(&DEFINITIONS) && lex(query.text).any(|it| it.is("if")) {
            self.claim_absences(
                vec![Claim::absence(NAMES, std::iter::empty(), true)],
                &Default::default(),
            )
            .await?;
        }
        if query.begins_with(&DEFINITIONS) && !self.part.has_changed_catalog.load(Relaxed) {
            self.wait(self.claimant().wait_for(vec![Claim::any(CATALOG)])).await
        } else if may_read(&Code::shown_by(query), query) {
            self.claim_absences(
                vec![Claim::absence(CATALOG, std::iter::empty(), false)],
                &Default::default(),
            )
            .await
        } else {
            Ok(())
        }
    }
}
