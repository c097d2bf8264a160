//! Brings a service's records from another host's log into this one's.
//!
//! For a claim:
//! 1. The leader of that log gives an *outline* of its copy. That names the birth hosts which may count a vote whose end
//!    the log lacks. After a planned move there are none, and step 4 is next.
//! 2. This host [fences](crate::fencing) the other host's earlier terms at each of those, and collects their parts.
//! 3. It asks for another outline, since the other host may have come back and let a birth host drop a part.
//! 4. The outline and the parts settle each record, and this host [`import`]s them all.
//!
//! Outlines and the fence's answers bring their logs' [news](crate::news), so that is logged before the records.
//!
//! A standby *follows* a large service: it takes steps 1 and 4 again and again, for the records that are decided.
//! Its claim then has only the last few to import. `dev/models/src/following.rs` checks that.

mod download;
mod import;
mod source;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_wire::{
    HostId,
    peer::{AskOutline, CopyOutline, Message},
    record::Data,
};

use self::{import::Import, source::Source};
use super::{Origin, Want};
use crate::{
    Time,
    context::Context,
    fencing::{Collection, Fencing, Relay},
    ledger::{Ledger, Stream},
    replica::{Standing, Ticket},
};

/// An unanswered question of a claim is repeated this often. An import that is stuck begins again after this long.
const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// How often a standby that follows looks for new records.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);
/// Each round before a planned move imports what was committed during the last.
const CATCH_UP_ROUNDS: u32 = 3;

/// The copies that this host imports, and those that it supplies.
#[derive(Default)]
pub(crate) struct Transfers {
    /// By server.
    transfers: BTreeMap<String, Transfer>,
    source: Source,
    /// The servers whose copies would not have fitted into this host's log, when it last saw their size.
    too_large: BTreeSet<String>,
}

struct Transfer {
    want: Want,
    question: AskOutline,
    /// Once this is done, the ledger has all that was written to the stream before the present stage.
    force: Ticket,
    /// That of a claim.
    fence: Option<Collection>,
    stage: Stage,
    /// How many imports it has finished.
    rounds: u32,
    /// Its last import has brought all that its outline had as decided.
    has_caught_up: bool,
}

enum Stage {
    Asking {
        since: Time,
        ask_at: Time,
    },
    Fencing,
    /// With the host that has given it.
    Outlined(HostId, Box<(CopyOutline, Ledger)>),
    Importing(Box<Import>),
}

impl Transfers {
    pub fn handle_message(&mut self, cx: &mut Context, from: HostId, message: Message) {
        match message {
            Message::AskOutline(question) => self.source.handle_question(cx, from, question),
            Message::ReadCopy(read) => self.source.handle_read_copy(cx, from, read),
            Message::CopyOutline(outline) => {
                if let Some(it) = self.transfers.get_mut(&outline.question.server)
                    && matches!(it.stage, Stage::Asking { .. })
                    && it.question == outline.question
                    && it.question.group == outline.end.host
                    && let Some(excerpt) = Ledger::decode(outline.excerpt.clone())
                {
                    let (server, none) = (&outline.question.server, Stream::default());
                    let own = cx.replicas.own_ledger().stream(server).unwrap_or(&none);
                    match import::fits(
                        cx,
                        server,
                        own,
                        excerpt.stream(server).unwrap_or(&none),
                        true,
                    ) {
                        true => self.too_large.remove(server),
                        false => self.too_large.insert(server.clone()),
                    };
                    it.stage = Stage::Outlined(from, Box::new((outline, excerpt)));
                }
            }
            Message::CopyPage(page) => {
                if let Some(it) = self.transfers.get_mut(&page.read.server)
                    && let Stage::Importing(import) = &mut it.stage
                {
                    import.download.handle_page(cx, from, page);
                }
            }
            _ => {}
        }
    }

    /// Whether a read has this module's token.
    pub fn has_read(token: u64) -> bool {
        Source::has_read(token)
    }

    pub fn handle_read(&mut self, cx: &mut Context, token: u64, records: Vec<Data>) {
        self.source.handle_read(cx, token, records);
    }

    /// Whether a claim would find no room for this server's records.
    pub fn lacks_room(&self, server: &str) -> bool {
        self.too_large.contains(server)
    }

    /// Whether this host's ledger has all of this server's records that the serving host has last named as decided.
    pub fn has_caught_up(&self, cx: &Context, server: &str) -> bool {
        let transfer = self.transfers.get(server).filter(|it| it.has_caught_up);
        transfer.is_some_and(|it| it.force <= cx.replicas.forced())
    }

    /// The birth hosts whose groups have yet to answer the fence of this server's claim.
    pub fn awaited(&self, server: &str) -> Vec<HostId> {
        self.transfers
            .get(server)
            .and_then(|it| it.fence.as_ref())
            .map_or(Vec::new(), Collection::awaited)
    }

    /// Works on just these, and writes to a stream nowhere else. Gives the servers whose claims it is done with, each
    /// with whether all records are written. If not, the other host no longer has that copy, or this one has no room.
    pub fn flush(
        &mut self,
        cx: &mut Context,
        fencing: &mut Fencing,
        wanted: Vec<(String, Want)>,
    ) -> Vec<(String, bool)> {
        self.source.flush(cx);
        let (mut before, mut done) = (std::mem::take(&mut self.transfers), Vec::new());
        let pages = std::mem::take(&mut fencing.collected);
        for (server, want) in wanted {
            let same = before.remove(&server).filter(|it| it.want == want);
            let mut transfer = same.unwrap_or_else(|| Transfer::begin(cx, &server, want));
            if let Some(fence) = &mut transfer.fence {
                pages.iter().for_each(|page| fence.handle_fenced(cx, &mut fencing.relay, page));
            }
            match transfer.flush(cx, &mut fencing.relay) {
                Some(is_imported) => done.push((server, is_imported)),
                None => drop(self.transfers.insert(server, transfer)),
            }
        }
        done
    }

    pub fn is_idle(&self) -> bool {
        self.transfers.is_empty() && self.source.is_idle()
    }

    pub fn wake_at(&self) -> Option<Time> {
        let times = self.transfers.values().filter_map(|it| match &it.stage {
            &Stage::Asking { ask_at, .. } => Some(ask_at),
            Stage::Fencing => it.fence.as_ref()?.wake_at(),
            Stage::Outlined(..) => None,
            Stage::Importing(import) => import.download.wake_at(),
        });
        times.min()
    }
}

impl Transfer {
    fn begin(cx: &mut Context, server: &str, want: Want) -> Self {
        let (group, term, fence) = match want {
            Want::Claim(Origin { host, term, .. }) => {
                (host, term, Some(Collection::new(cx, host, term, cx.now)))
            }
            Want::Follow(host) | Want::CatchUp(host) => (host, 0, None),
        };
        let question = AskOutline { group, server: server.into(), term, ..AskOutline::default() };
        let stage = if fence.is_some() { Stage::Fencing } else { Stage::asking_at(cx.now) };
        Self {
            want,
            question,
            force: cx.replicas.force(),
            fence,
            stage,
            rounds: 0,
            has_caught_up: false,
        }
    }

    /// Some once a claim's transfer is over, as in [`Transfers::flush`].
    fn flush(&mut self, cx: &mut Context, relay: &mut Relay) -> Option<bool> {
        if let Some(fence) = &mut self.fence {
            if let Stage::Outlined(_, outlined) = &self.stage {
                let births = outlined
                    .0
                    .births
                    .iter()
                    .copied()
                    .filter(|_| !planted!("import-without-a-fence"));
                fence.ask(cx, relay, births.collect());
                if !fence.is_complete() {
                    self.stage = Stage::Fencing;
                }
            }
            fence.repeat(cx, relay);
            if matches!(self.stage, Stage::Fencing) && fence.is_complete() {
                // A rollback would repeat a counter. But an outline from before it will do if the fence had the same result.
                let parts = BTreeSet::from_iter(fence.parts.iter().map(|it| (it.txn, it.digest)));
                self.question.after_fence = Some(import::digest((self.want, &fence.groups, parts)));
                self.stage = Stage::asking_at(cx.now);
            }
        }
        if let Stage::Outlined(holder, outlined) = &self.stage {
            let (outline, excerpt) = &**outlined;
            if matches!(self.want, Want::Claim(it) if Some(it.number) != outline.number) {
                return Some(false);
            }
            if self.may_write(cx) {
                self.stage = match self.begin_import(cx, *holder, outline, excerpt) {
                    Some(import) => Stage::Importing(Box::new(import)),
                    None => Stage::asking_at(cx.now + FOLLOW_INTERVAL),
                };
            }
        }
        if let Stage::Importing(import) = &mut self.stage {
            let is_done = import.flush(cx);
            let is_awaited = !matches!(self.want, Want::Follow(_));
            self.rounds += u32::from(is_done && is_awaited);
            if is_done && self.fence.is_some() || self.rounds == CATCH_UP_ROUNDS {
                return Some(true);
            }
            let lacks_room = !is_done && import.lacks_room(cx);
            if lacks_room {
                cx.out.count("imports_short_of_room");
                // Guardians say how much room they have when they answer a poll.
                cx.replicas.confirm();
                if is_awaited {
                    cx.out.count("claims_short_of_room");
                    tracing::warn!(
                        server = self.question.server,
                        "this host's log has no room for the service"
                    );
                    return Some(false);
                }
            }
            self.has_caught_up = is_done;
            if is_done || lacks_room || import.download.has_failed(cx) {
                let pause = if is_done && is_awaited { Duration::ZERO } else { self.interval() };
                (self.force, self.stage) = (cx.replicas.force(), Stage::asking_at(cx.now + pause));
            }
        }
        self.ask(cx);
        None
    }

    fn interval(&self) -> Duration {
        if matches!(self.want, Want::Follow(_)) { FOLLOW_INTERVAL } else { ASK_INTERVAL }
    }

    /// A standby that follows asks only the host, and starts no election.
    fn ask(&mut self, cx: &mut Context) {
        let Stage::Asking { since, ask_at } = self.stage else { return };
        if ask_at <= cx.now && self.question.group < cx.config.placement.hosts() {
            self.stage = Stage::Asking { since, ask_at: cx.now + self.interval() };
            let is_overdue = (since < ask_at && self.fence.is_some()).then_some(true);
            for host in cx.who_answers_for(self.question.group, self.fence.is_some()) {
                cx.send(host, AskOutline { is_overdue, ..self.question.clone() });
            }
        }
    }

    /// Whether the ledger has the stream's last record, and nothing from this host's own time with the service can
    /// still be added to it, or be put to its server as in doubt.
    fn may_write(&self, cx: &Context) -> bool {
        let server = &self.question.server;
        self.force <= cx.replicas.forced()
            && cx.replicas.standing() == Standing::Open
            && is_settled(cx, server)
            && !cx.servers.named(server).is_some_and(|it| cx.servers[it].has_started())
    }

    /// None if that copy is not newer than this host's, or has votes of a format before 8, which only its host can settle.
    fn begin_import(
        &self,
        cx: &mut Context,
        holder: HostId,
        outline: &CopyOutline,
        excerpt: &Ledger,
    ) -> Option<Import> {
        let server = &self.question.server;
        if outline.number <= cx.replicas.own_ledger().copy(server).map(|it| it.number) {
            return None;
        }
        let settlement = match &self.fence {
            Some(fence) => Some(excerpt.settle(server, fence.parts.iter(), |txn| {
                (txn.birth == outline.end.host).then_some(false)
            })?),
            None => None,
        };
        let has_records =
            cx.replicas.own_ledger().stream(server).is_some_and(|it| it.tail < it.next);
        let is_awaited = !matches!(self.want, Want::Follow(_));
        let has_work =
            is_awaited || has_records || excerpt.stream(server)?.bytes >= cx.config.follow_bytes;
        has_work.then(|| Import::begin(cx, holder, (outline, excerpt), settlement, is_awaited))
    }
}

/// Whether all that this host's own log holds of a server is decided, and no more of it can be collected.
pub(super) fn is_settled(cx: &Context, server: &str) -> bool {
    let ledger = cx.replicas.own_ledger();
    !ledger.has_gap() && ledger.first_undecided(server).is_none()
        || planted!("import-before-own-votes")
}

impl Stage {
    fn asking_at(time: Time) -> Self {
        Self::Asking { since: time, ask_at: time }
    }
}
