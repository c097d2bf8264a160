//! Lets a server keep its memory when its connection ends. `journal/large-stores.md` has the argument.
//!
//! A *bookmark* stands for a server's records below some LSN, with the fates that the ledger knows. The server shows it
//! when it attaches again. If the log still begins that way, the server needs only the later records.
//!
//! A committed batch never changes. So only these can alter that beginning, and [`find`] looks for each:
//! - the log has lost the batch, or is another log, as after a restore;
//! - the tail has passed those records, as it does when they are replaced by another host's copy;
//! - the last resort has taken back all records from some LSN on. It also begins a new generation, which reaches no
//!   earlier watermark. But a standby may ask before the ledger shows that.

use std::collections::BTreeSet;

use amalgam_wire::{Lsn, local::Bookmark, record::Bookmarked};
use prost::Message;

use super::Server;
use crate::{SessionId, context::Context, ledger::Ledger};

/// There is no bookmark with more undecided records than this, or after as many aborted ones in a row.
const RECORDS_MAX: usize = 1 << 16;

/// The notice that a bookmark comes before.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Occasion {
    Preview,
    Attached,
    Forced,
}

/// Sends one for the records below `next`, if the server takes bookmarks.
pub(super) fn give(cx: &mut Context, session: SessionId, next: Lsn, occasion: Occasion) {
    let server = cx.servers.of(session).map(|id| &cx.servers[id]);
    let Some(server) = server.filter(|it| it.takes_bookmarks) else { return };
    let ledger = cx.replicas.own_ledger();
    let mut bookmark =
        make(ledger, &server.name, next, occasion == Occasion::Preview).unwrap_or_default();
    if occasion == Occasion::Attached && server.bookmark.is_some() {
        let is_valid = find(ledger, server).is_some();
        cx.out.count(if is_valid { "bookmarks_found" } else { "bookmarks_not_found" });
        bookmark.is_earlier_valid = Some(is_valid);
    }
    cx.notify(session, bookmark);
}

fn make(ledger: &Ledger, server: &str, next: Lsn, is_preview: bool) -> Option<Bookmark> {
    let stream = ledger.stream(server).filter(|it| next <= it.next)?;
    let lsns = stream.tail..next;
    let open = ledger.open().values().filter_map(|it| it.records.get(server)).flatten();
    let undecided = BTreeSet::from_iter(open.copied().filter(|it| lsns.contains(it)));
    let stands = |lsn: &Lsn| !stream.aborted.contains(lsn) && !undecided.contains(lsn);
    let last_standing = lsns.rev().take(RECORDS_MAX).find(stands)?;
    let token = Bookmarked { end: ledger.watermarks().own()?, next, last_standing, is_preview };
    (undecided.len() <= RECORDS_MAX).then(|| Bookmark {
        token: Some(token.encode_to_vec().into()),
        undecided: undecided.into_iter().map(|it| stream.shown(it)).collect(),
        is_earlier_valid: None,
    })
}

/// What the token that a server has attached with stands for, if its records still begin with that.
pub(super) fn find(ledger: &Ledger, server: &Server) -> Option<Bookmarked> {
    let mark = Bookmarked::decode(server.bookmark.clone()?).ok()?;
    let stream = ledger.stream(&server.name)?;
    let is_valid = (ledger.watermarks().reaches(&mark.end) && mark.next <= stream.next
        || planted!("bookmark-of-another-log"))
        && (stream.tail <= mark.last_standing || planted!("bookmark-below-the-tail"))
        && !stream.aborted.contains(&mark.last_standing);
    is_valid.then_some(mark)
}
