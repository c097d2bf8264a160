//! A host whose log has gone back leaves the terms that other hosts remember.
//!
//! After a restore or the last resort, a log may be in a term that the [news](crate::news) calls closed. Every
//! transaction of that host would then be doomed. A host that has been deposed hears the same, so it moves on only
//! if a majority confirms it as their leader after the news has come.

use crate::{context::Context, replica::Ticket, txn::Table};

/// No host has had such a term, and little room would be left beyond it.
const TERM_MAX: u64 = 1 << 62;

#[derive(Default)]
pub(super) struct LostTerms {
    /// The term that the news has for this host, and the confirmation that was asked for on hearing it.
    heard: Option<(u64, Ticket)>,
}

impl LostTerms {
    pub fn flush(&mut self, cx: &mut Context, table: &Table) {
        let (host, news) = (cx.config.host, cx.news.table());
        if !table.has_opened() || !news.is_dead(table.peek_id(host)) || news.term(host) > TERM_MAX {
            self.heard = None;
            return;
        }
        let (term, confirmation) =
            *self.heard.get_or_insert_with(|| (news.term(host), cx.replicas.confirm()));
        if confirmation <= cx.replicas.confirmed() {
            tracing::warn!(term, "other hosts remember a term that this log has lost; skipping it");
            cx.out.count("lost_terms_skipped");
            cx.replicas.skip_terms(cx.now, term, &mut cx.out);
            self.heard = None;
        }
    }
}
