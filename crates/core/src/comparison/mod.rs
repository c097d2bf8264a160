//! Finds out when a host's log lacks a committed batch that another host has seen.
//!
//! That follows a restore from copies which were taken at different times. Each group then looks
//! sound, and only hosts that have worked together can tell that one has half of a transaction.
//!
//! 1. Before a message about transactions, a host sends its *watermark*, the last batch in its ledger,
//!    if that has moved. It adds those of the hosts whose votes or outcomes the message passes on.
//! 2. The receiver logs them ahead of its next record. That takes no force and no packet.
//! 3. On each new link, and in a [`roll_call`], a host shows the other what it has seen of it.
//! 4. A host whose ledger lacks that stops serving at once. It may be a deposed leader or an old copy,
//!    so the loss is certain only once a majority has confirmed it as their leader. It must also have forced
//!    all that it has written, since a reverted machine may have forgotten that its last entries are committed.
//! 5. It then logs the loss, and so does the witness, whose data holds the other half. Both refuse to
//!    serve until an operator accepts the loss.
//!
//! Ledgers hold only committed batches, so no fault that the replicas survive leads to a refusal.
//! A watcher may learn of a commit before the root does. So a watermark that a host has given out in advance shows no loss.
//! Accepting a loss, and the last resort, begin a new *generation* of the log. Watermarks of earlier
//! generations are not checked.

mod exchange;
mod roll_call;

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    HostId,
    peer::{Message, Watermarks},
    record::{Loss, LossesAccepted, Run, Watermark},
};
use rustc_hash::FxHashMap;

use self::{exchange::Exchange, roll_call::RollCall};
use crate::{
    Config, Outbox, Time,
    context::Context,
    ledger::Seen,
    replica::{Replicas, Standing, Ticket},
};

pub(crate) struct Comparison {
    host: HostId,
    /// That of this run's batches, once the ledger is complete. Nothing is logged or judged before.
    generation: Option<u64>,
    /// What the ledger has, and what has been heard since.
    seen: Seen,
    /// The own watermark that each peer was last sent on its present link.
    told: FxHashMap<HostId, Option<Watermark>>,
    /// By witness, a watermark that the ledger lacks, and the confirmation and the force that would prove the loss.
    suspected: BTreeMap<HostId, (Watermark, Option<(Ticket, Ticket)>)>,
    /// By the host whose log lacks something.
    losses: BTreeMap<HostId, Loss>,
    /// The force of the operator's acceptance, and the loss that it shows until then.
    accepting: Option<(Ticket, Loss)>,
    roll_call: RollCall,
    exchange: Exchange,
}

impl Comparison {
    pub fn new(host: HostId, now: Time) -> Self {
        Self {
            host,
            generation: None,
            seen: Seen::default(),
            told: FxHashMap::default(),
            suspected: BTreeMap::new(),
            losses: BTreeMap::new(),
            accepting: None,
            roll_call: RollCall::new(host, now),
            exchange: Exchange::default(),
        }
    }

    /// Why the host must not serve, although it may lead its group.
    pub fn objection(&self) -> Option<Standing> {
        let loss = self.losses.get(&self.host).or(self.losses.values().next());
        match loss.or(self.accepting.as_ref().map(|(_, loss)| loss)) {
            Some(loss) => {
                Some(Standing::Inconsistent { host: loss.lacking.host, witness: loss.witness })
            }
            None => (!self.suspected.is_empty() || self.roll_call.is_waiting())
                .then_some(Standing::Comparing),
        }
    }

    /// The hosts whose logs lack commits, until the operator's acceptance of that is durable.
    pub fn logs_with_losses(&self) -> BTreeSet<HostId> {
        let accepted = self.accepting.iter().map(|(_, loss)| loss.lacking.host);
        self.losses.keys().copied().chain(accepted).collect()
    }

    /// The hosts that may have seen commits which this log lacks, and have yet to say.
    pub fn uncompared(&self) -> &BTreeSet<HostId> {
        self.roll_call.uncompared()
    }

    /// The message that has one host ask another by way of the sender.
    pub fn offer_to_relay(asker: HostId, host: HostId) -> Message {
        exchange::offer_to_relay(asker, host).into()
    }

    /// The machine's marker shows that this disk was not restored.
    pub fn note_marker(&mut self) {
        self.roll_call.note_marker();
    }

    /// The operator says that no disk was restored.
    pub fn note_vouched_for(&mut self) {
        self.roll_call.note_vouched_for();
    }

    /// The host leads its group in a new term, so its ledger has all that was ever committed.
    pub fn handle_opened(&mut self, now: Time, config: &Config, replicas: &mut Replicas) {
        let logged = replicas.own_ledger().watermarks();
        // The generation of a last resort is its epoch only if the log had lost nothing before.
        let (last, epoch) = (logged.generation(), replicas.last_resort_epoch());
        let generation = if last < epoch { epoch + u64::from(last > 0) } else { last };
        if self.generation.is_none() {
            logged.seen().iter().for_each(|mark| _ = self.seen.insert(mark));
            self.losses = logged.losses().clone();
            self.losses.values().for_each(complain);
            self.told.clear();
            self.roll_call.begin(now, config, replicas);
        }
        if self.generation < Some(generation) {
            self.begin_generation(generation, replicas);
        }
    }

    fn begin_generation(&mut self, generation: u64, replicas: &mut Replicas) {
        self.generation = Some(generation);
        let run = Run { host: self.host, id: replicas.run(), generation };
        replicas.write_with_next(self.host, run.into());
    }

    /// Sends what the receiver of this message must have logged before anything that rests on it.
    pub fn introduce(&mut self, to: HostId, next: &Message, replicas: &Replicas, out: &mut Outbox) {
        let others = match next {
            Message::Ping(_)
            | Message::Pong(_)
            | Message::Suspect(_)
            | Message::Digest(_)
            | Message::Asked(_)
            | Message::Answered(_) => return,
            message => spoken_for(message),
        };
        let mut marks = Vec::new();
        for host in others.into_iter().filter(|&host| host != to && host != self.host) {
            marks.extend(self.seen.of(host).last());
            marks.extend(replicas.ledger(host).and_then(|it| it.watermarks().own()));
        }
        let own = replicas.own_ledger().watermarks().own();
        match self.told.insert(to, own) {
            Some(told) if told == own => {}
            Some(_) => marks.extend(own),
            None => marks.extend(own.iter().chain(self.seen.of(to))),
        }
        if !marks.is_empty() {
            out.send(to, Watermarks { marks, ..Watermarks::default() });
        }
    }

    /// Any message has come.
    pub fn note_message(&mut self, from: HostId, message: &Message) {
        self.roll_call.note_message(from, message);
        self.exchange.note_heard(from);
    }

    pub fn handle_link_lost(&mut self, peer: HostId) {
        self.told.remove(&peer);
        self.roll_call.handle_link_lost(peer);
    }

    pub fn handle_watermarks(cx: &mut Context, from: HostId, message: Watermarks) {
        let Context { comparison: this, replicas, config, .. } = cx;
        this.check(from, &message.marks, replicas);
        for mark in message.marks {
            if mark.host != this.host && mark.host < config.placement.hosts() {
                this.see(mark, replicas);
            }
        }
        if let Some(lacking) = message.lacking.filter(|it| it.host == from)
            && this.generation.is_some()
            && this.seen.has_run_of(&lacking)
        {
            this.note_loss(Loss { lacking, witness: this.host }, replicas);
        }
        message.roll_call.into_iter().for_each(|step| exchange::handle_step(cx, from, step));
    }

    /// Looks whether this host's log has what a witness has seen of it.
    fn check(&mut self, witness: HostId, marks: &[Watermark], replicas: &Replicas) {
        if let Some(&mark) =
            marks.iter().rfind(|it| it.host == self.host && self.lacks(it, replicas))
        {
            self.suspected.insert(witness, (mark, None));
        }
    }

    /// Has another host's watermark logged ahead of the next record.
    pub fn see(&mut self, mark: Watermark, replicas: &mut Replicas) {
        if !self.seen.has_run_of(&mark) {
            // It has started again, perhaps from a backup.
            self.told.remove(&mark.host);
        }
        if self.seen.insert(mark) {
            replicas.write_with_next(mark.host, mark.into());
        }
    }

    fn lacks(&self, mark: &Watermark, replicas: &Replicas) -> bool {
        !planted!("no-comparison")
            && self.generation <= Some(mark.generation)
            && replicas.own_ledger().watermarks().lacks(mark)
            && !replicas.has_announced(mark)
    }

    fn note_loss(&mut self, loss: Loss, replicas: &mut Replicas) {
        let is_known = |it: &Loss| loss.lacking.generation <= it.lacking.generation;
        if !self.losses.get(&loss.lacking.host).is_some_and(is_known) {
            complain(&loss);
            self.losses.insert(loss.lacking.host, loss);
            replicas.write(loss.into());
            replicas.force();
        }
    }

    /// Takes the operator's word. False if this host knows of no loss.
    pub fn accept_losses(&mut self, now: Time, replicas: &mut Replicas, out: &mut Outbox) -> bool {
        let losses = std::mem::take(&mut self.losses);
        let Some(&shown) = losses.values().next() else { return false };
        losses.keys().for_each(|&host| self.seen.forget(host));
        if let Some(own) = losses.get(&self.host) {
            let lost = own.lacking.generation.max(self.generation.unwrap_or(0));
            self.begin_generation(lost.saturating_add(1), replicas);
            // Other hosts remember transactions of the terms that this log has lost.
            replicas.skip_terms(now, 0, out);
        }
        replicas.write(LossesAccepted {}.into());
        self.accepting = Some((replicas.force(), shown));
        tracing::warn!(hosts = ?losses.keys(), "the operator accepts what these logs have lost");
        true
    }

    pub fn is_idle(&self) -> bool {
        self.suspected.is_empty()
            && self.accepting.is_none()
            && self.roll_call.is_idle()
            && self.exchange.is_idle()
    }

    pub fn flush(cx: &mut Context) {
        cx.comparison.prove_losses(&mut cx.replicas, &mut cx.out);
        exchange::flush(cx);
    }

    fn prove_losses(&mut self, replicas: &mut Replicas, out: &mut Outbox) {
        if self.generation.is_none() {
            return;
        }
        self.accepting.take_if(|(force, _)| *force <= replicas.forced());
        for (witness, (lacking, proof)) in std::mem::take(&mut self.suspected) {
            if !self.lacks(&lacking, replicas) {
                continue;
            }
            let (confirmation, force) =
                proof.unwrap_or_else(|| (replicas.confirm(), replicas.force()));
            let is_proved = replicas.confirmed() >= confirmation
                && (replicas.forced() >= force || planted!("loss-unforced"));
            if !is_proved && !planted!("loss-unconfirmed") {
                self.suspected.insert(witness, (lacking, Some((confirmation, force))));
                continue;
            }
            out.count("losses_found");
            self.note_loss(Loss { lacking, witness }, replicas);
            out.send(witness, Watermarks { lacking: Some(lacking), ..Watermarks::default() });
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.roll_call.wake_at().into_iter().chain(self.exchange.wake_at()).min()
    }
}

/// The hosts on whose logs this message may rest, besides its sender's.
fn spoken_for(message: &Message) -> BTreeSet<HostId> {
    match message {
        Message::Return(it) => it.ballots.iter().map(|ballot| ballot.host).collect(),
        Message::Voted(it) => it.ballots.iter().map(|ballot| ballot.host).collect(),
        Message::Commit(it) => [it.txn.birth].into(),
        Message::Verdicts(it) => it.verdicts.iter().map(|verdict| verdict.txn.birth).collect(),
        Message::ClaimAnswer(it) => [it.claim.group].into(),
        Message::Fenced(it) => [it.fence.birth].into(),
        Message::Fences(it) => it.answers.iter().map(|answer| answer.fence.birth).collect(),
        Message::CopyOutline(it) => [it.end.host].into(),
        Message::CopyPage(it) => [it.read.end.host].into(),
        _ => BTreeSet::new(),
    }
}

fn complain(loss: &Loss) {
    let standing = Standing::Inconsistent { host: loss.lacking.host, witness: loss.witness };
    tracing::error!("this host {standing}");
}
