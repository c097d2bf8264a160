//! Keeps the catalog still for those who read it.
//!
//! Only a superuser may lock it, so all of it goes by one [claim](crate::claims). Its counts show who has written it.
//! They cannot show who has read it, since every statement does, so that goes by the names in the statement's code.
//!
//! A writer takes that claim only as it commits. Until then nobody sees its changes, so drivers can look up their types.

use std::sync::atomic::Ordering::Relaxed;

use crate::{
    claims::Claim,
    code::{Code, DEFINITIONS, names_in},
    connection::Trouble,
    locking::Locking,
    query::Query,
};

pub const CATALOG: &str = "the catalog";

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
        self.wait(self.claimant().take(tables.into_iter().map(Claim::any).collect())).await
    }

    /// For a transaction that is about to commit.
    pub async fn claim_catalog(&self) -> Result<(), Trouble> {
        let claim = self.part.has_changed_catalog.load(Relaxed).then(|| Claim::any(CATALOG));
        self.wait(self.claimant().take(Vec::from_iter(claim))).await
    }

    /// Does what the text alone shows to be needed. That spares a reader its second run. And a writer does not then
    /// wait with a table that a reader may want.
    pub async fn approach_catalog(&self, query: Query<'_>) -> Result<(), Trouble> {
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
