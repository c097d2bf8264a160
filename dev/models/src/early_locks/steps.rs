//! What the root, its store, its guardians and the other hosts may do, and what must hold of the result.

use super::{EarlyLocks, Rule, Work};

/// A plan's place in the model's list.
type Txn = usize;
/// The hot key holds the list of all who have written it.
type Value = Vec<Txn>;
/// Sets of plans are bits.
type Set = u8;

const OUTSIDER: Txn = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    CallCold(Txn),
    CallHot(Txn),
    /// The store reads the root's next notice, or the one in this place.
    Deliver(usize),
    Grant(Txn),
    Return,
    HearReply,
    Decide(Txn),
    /// Tells the owner of a commit or a veto.
    Tell(Txn),
    /// For any reason: a deadline, a lost owner, no room for the reply.
    Stop(Txn),
    /// Frees the locks of a plan that has stopped.
    Release(Txn),
    Prove,
    Force,
    /// Its fence brings the news to the root.
    RestartColdHost,
    OutsiderVotes,
    OutsiderCommits,
    OutsiderEnds,
    Snapshot,
    RollBack,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    machine: Machine,
    snapshot: Option<Machine>,
    was_rolled_back: bool,
    /// The entries that the guardians have in memory, and how many of those are on their disks.
    witnessed: Vec<Entry>,
    forced: usize,
    cold_writers: Set,
    cold_holder: Option<Txn>,
    /// The plan whose lock the cold host has lost.
    cold_loser: Option<Txn>,
    /// What the outsider has replaced, and whether it has committed.
    outsider: Option<(Value, bool)>,
    /// The values that owners rely on.
    shown: Vec<Value>,
    pub has_shown_a_mix: bool,
    pub has_told_a_taker: bool,
}

/// All that a rollback takes back.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Machine {
    roots: Vec<Root>,
    log: Vec<Entry>,
    to_store: Vec<Notice>,
    to_root: Vec<Reply>,
    store: Store,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Root {
    /// The writers of the cold key, once it has read that.
    cold: Option<Set>,
    has_called: bool,
    /// With the length of the log that must be proved for it.
    reply: Option<(Reply, usize)>,
    fate: Fate,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Fate {
    #[default]
    Open,
    /// Its decision ends a log of this length.
    Decided(usize),
    Committed,
    /// Its locks may go once a log of this length is forced.
    Stopped(usize),
    Aborted,
}

#[derive(Clone, Debug, Hash, PartialEq)]
enum Entry {
    /// The digest of a reply or a vote.
    Pledge(Txn, Value),
    /// With what it saw, and whether it wrote.
    Decision(Txn, Value, bool),
    Abort(Txn),
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Notice {
    /// With what the plan has read of the cold key, which its argument may tell.
    Invoke(Txn, Option<Set>),
    Interrupt(Txn),
    End(Txn, bool),
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct Reply {
    txn: Txn,
    saw: Value,
    ahead: Set,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Store {
    committed: Value,
    /// The writes that were passed on, in order.
    passed: Vec<(Txn, Value)>,
    /// Who has the lock, and what it will reply.
    holder: Option<Reply>,
    waiting: Vec<(Txn, Option<Set>)>,
    /// Those that were interrupted, and have had no End.
    interrupted: Set,
}

fn written(saw: &Value, txn: Txn) -> Value {
    [saw, &[txn][..]].concat()
}

impl Step {
    pub fn all(plans: usize) -> impl Iterator<Item = Self> {
        use Step::*;
        let of_plan =
            |it| [CallCold, CallHot, Grant, Decide, Tell, Stop, Release].map(|step| step(it));
        let own = [Deliver(0), Deliver(1), Return, HearReply, Prove, Force, Snapshot, RollBack];
        let others = [RestartColdHost, OutsiderVotes, OutsiderCommits, OutsiderEnds];
        (0..plans).flat_map(of_plan).chain(own).chain(others)
    }
}

impl Store {
    fn take_lock(&mut self, txn: Txn) -> Option<&Reply> {
        self.holder.is_none().then_some(())?;
        let saw = self.passed.last().map_or(&self.committed, |(_, value)| value).clone();
        Some(self.holder.insert(Reply { txn, saw, ahead: self.undecided() }))
    }

    fn undecided(&self) -> Set {
        self.passed.iter().map(|(txn, _)| 1 << txn).sum()
    }

    fn commit(&mut self, txn: Txn) {
        if let Some(at) = self.passed.iter().position(|(writer, _)| *writer == txn) {
            self.committed = self.passed.drain(..=at).next_back().expect("it is there").1;
        }
    }

    fn withdraw(&mut self, txn: Txn, stops_takers: bool) {
        let Some(at) = self.passed.iter().position(|(writer, _)| *writer == txn) else { return };
        self.passed.remove(at);
        if stops_takers {
            self.passed.truncate(at);
            self.holder = None;
        }
    }

    fn hear(&mut self, model: &EarlyLocks, notice: Notice) {
        let (txn, is_end) = match notice {
            Notice::Invoke(txn, cold) => {
                self.waiting.push((txn, cold));
                return self.waiting.sort_unstable();
            }
            Notice::End(txn, true) => return self.commit(txn),
            Notice::End(txn, false) => (txn, true),
            Notice::Interrupt(txn) => (txn, false),
        };
        self.interrupted = self.interrupted & !(1 << txn) | Set::from(!is_end) << txn;
        self.waiting.retain(|(waiter, _)| *waiter != txn);
        self.holder.take_if(|it| it.txn == txn && (is_end || model.keeps(Rule::InterruptRevokes)));
        if is_end || model.keeps(Rule::InterruptWithdraws) {
            self.withdraw(txn, model.keeps(Rule::InterruptStopsTakers));
        }
    }
}

impl State {
    pub fn new(plans: usize) -> Self {
        let machine = Machine { roots: vec![Root::default(); plans], ..Machine::default() };
        Self { machine, ..Self::default() }
    }

    /// None if the step is not possible now.
    pub fn take(&mut self, model: &EarlyLocks, step: Step) -> Option<()> {
        let (proved, machine) = (self.proved(), &mut self.machine);
        match step {
            Step::CallCold(txn) => {
                let root = &mut machine.roots[txn];
                let wants = model.plans[txn].uses_cold_key && root.cold.is_none();
                (wants && root.fate == Fate::Open && self.cold_holder.is_none()).then_some(())?;
                (root.cold, self.cold_holder) = (Some(self.cold_writers), Some(txn));
            }
            Step::CallHot(txn) => {
                let root = &mut machine.roots[txn];
                let is_last = root.cold.is_some() == model.plans[txn].uses_cold_key;
                let may = is_last || !model.keeps(Rule::AllowsLast);
                (may && root.fate == Fate::Open && !root.has_called).then_some(())?;
                root.has_called = true;
                machine.to_store.push(Notice::Invoke(txn, root.cold));
            }
            Step::Deliver(at) => {
                let notice = *machine.to_store.get(at)?;
                let overtakes = matches!(machine.to_store[..], [Notice::Interrupt(_), ..]);
                (at == 0 || overtakes && !model.keeps(Rule::InterruptGoesFirst)).then_some(())?;
                machine.to_store.remove(at);
                machine.store.hear(model, notice);
            }
            Step::Grant(txn) => return self.grant(model, txn),
            Step::Return => return self.return_from_handler(model),
            Step::HearReply => {
                let reply = (!machine.to_root.is_empty()).then(|| machine.to_root.remove(0))?;
                let (txn, mut needs) = (reply.txn, 0);
                if machine.roots[txn].fate == Fate::Open {
                    if !model.has_word && model.keeps(Rule::ReplyIsProved) {
                        machine.log.push(Entry::Pledge(txn, reply.saw.clone()));
                        needs = machine.log.len();
                    }
                    machine.roots[txn].reply = Some((reply, needs));
                }
            }
            Step::Decide(txn) => return self.decide(model, txn),
            Step::Tell(txn) => return self.tell(model, txn),
            Step::Stop(txn) => return self.stop(model, txn),
            Step::Release(txn) => {
                let Fate::Stopped(length) = machine.roots[txn].fate else { return None };
                (length <= self.forced.min(proved)).then(|| self.end(txn, false))?;
            }
            Step::Prove if proved == self.witnessed.len() => {
                self.witnessed.push(machine.log.get(proved)?.clone());
            }
            Step::Force if self.forced < proved => self.forced += 1,
            Step::RestartColdHost if self.cold_loser.is_none() => {
                // If its decision is appended, the fence collects its redo, and the key stays locked until then.
                let txn = self.cold_holder?;
                let root = &machine.roots[txn];
                matches!(root.fate, Fate::Open | Fate::Stopped(_)).then_some(())?;
                (self.cold_holder, self.cold_loser) = (None, Some(txn));
                if model.keeps(Rule::NewsStops) || !root.has_called {
                    self.stop(model, txn);
                }
            }
            Step::OutsiderVotes if model.has_outsider && self.outsider.is_none() => {
                let store = &mut machine.store;
                (store.passed.is_empty() || !model.keeps(Rule::OutsiderWaits)).then_some(())?;
                (store.interrupted == 0 || !model.keeps(Rule::WithdrawnKeyStaysLocked))
                    .then_some(())?;
                let saw = store.take_lock(OUTSIDER)?.saw.clone();
                machine.log.push(Entry::Pledge(OUTSIDER, saw.clone()));
                self.outsider = Some((saw, false));
            }
            Step::OutsiderCommits => {
                let (saw, has_committed) = self.outsider.as_mut()?;
                let is_proved = self.witnessed.contains(&Entry::Pledge(OUTSIDER, saw.clone()));
                *has_committed |= is_proved || model.has_word;
            }
            Step::OutsiderEnds if matches!(self.outsider, Some((_, true))) => {
                let holder = machine.store.holder.take_if(|it| it.txn == OUTSIDER)?;
                machine.store.committed = written(&holder.saw, OUTSIDER);
            }
            Step::Snapshot if model.may_roll_back && !self.was_rolled_back => {
                self.snapshot.get_or_insert_with(|| machine.clone());
            }
            Step::RollBack => (self.machine, self.was_rolled_back) = (self.snapshot.take()?, true),
            _ => return None,
        }
        Some(())
    }

    fn grant(&mut self, model: &EarlyLocks, txn: Txn) -> Option<()> {
        let store = &mut self.machine.store;
        let at = store.waiting.iter().position(|(waiter, _)| *waiter == txn)?;
        let (_, cold) = store.waiting.remove(at);
        let saw = &store.take_lock(txn)?.saw;
        let movers = saw.iter().filter(|&&it| it != OUTSIDER && model.plans[it].uses_cold_key);
        self.has_shown_a_mix |=
            cold.is_some_and(|cold| cold != movers.map(|it| 1 << it).sum::<Set>());
        Some(())
    }

    fn return_from_handler(&mut self, model: &EarlyLocks) -> Option<()> {
        let store = &mut self.machine.store;
        let reply = store.holder.take_if(|it| it.txn != OUTSIDER)?;
        match model.plans[reply.txn].work {
            Work::Write => store.passed.push((reply.txn, written(&reply.saw, reply.txn))),
            Work::Veto if model.keeps(Rule::VetoWaits) && store.undecided() != 0 => return None,
            Work::Veto | Work::Read => {}
        }
        self.machine.to_root.push(reply);
        Some(())
    }

    /// The reply of an open plan, once that is proved if it must be.
    fn reply_of(&self, txn: Txn) -> Option<Reply> {
        let root = &self.machine.roots[txn];
        let (reply, needs) = root.reply.clone()?;
        (root.fate == Fate::Open && needs <= self.proved()).then_some(reply)
    }

    fn decide(&mut self, model: &EarlyLocks, txn: Txn) -> Option<()> {
        let (plan, reply) = (model.plans[txn], self.reply_of(txn)?);
        let Machine { roots, log, .. } = &mut self.machine;
        let is_decided = |it: Txn| matches!(roots[it].fate, Fate::Decided(_) | Fate::Committed);
        let follows = (0..roots.len()).filter(|it| reply.ahead >> it & 1 == 1).all(is_decided);
        let has_votes = plan.work != Work::Veto && roots[txn].cold.is_some() == plan.uses_cold_key;
        (has_votes && (follows || !model.keeps(Rule::TakerFollows))).then_some(())?;
        log.push(Entry::Decision(txn, reply.saw, plan.work == Work::Write));
        roots[txn].fate = Fate::Decided(log.len());
        Some(())
    }

    fn tell(&mut self, model: &EarlyLocks, txn: Txn) -> Option<()> {
        let work = model.plans[txn].work;
        if work == Work::Veto {
            let saw = self.reply_of(txn)?.saw;
            self.show(saw);
            return self.stop(model, txn);
        }
        let root = &self.machine.roots[txn];
        let (Fate::Decided(length), Some((reply, _))) = (root.fate, root.reply.clone()) else {
            return None;
        };
        let needs_force = work == Work::Write || model.keeps(Rule::TakerIsForced);
        (length <= self.proved() && (length <= self.forced || !needs_force)).then_some(())?;
        self.has_told_a_taker |= reply.ahead != 0;
        self.show(if work == Work::Write { written(&reply.saw, txn) } else { reply.saw });
        self.end(txn, true);
        Some(())
    }

    fn show(&mut self, value: Value) {
        if let Err(at) = self.shown.binary_search(&value) {
            self.shown.insert(at, value);
        }
    }

    fn stop(&mut self, model: &EarlyLocks, txn: Txn) -> Option<()> {
        let root = &mut self.machine.roots[txn];
        (root.fate == Fate::Open && (root.has_called || root.cold.is_some())).then_some(())?;
        // Only a rollback needs the force of an abort. Any other model has fewer states, and more runs, without it.
        let is_logged = model.may_roll_back && !model.has_word;
        self.machine.log.extend(is_logged.then_some(Entry::Abort(txn)));
        let length = if is_logged { self.machine.log.len() } else { 0 };
        *root = Root { fate: Fate::Stopped(length), ..Root::default() };
        self.machine.to_store.push(Notice::Interrupt(txn));
        Some(())
    }

    fn end(&mut self, txn: Txn, has_committed: bool) {
        let fate = if has_committed { Fate::Committed } else { Fate::Aborted };
        self.machine.roots[txn] = Root { fate, ..Root::default() };
        self.machine.to_store.push(Notice::End(txn, has_committed));
        if self.cold_holder.take_if(|holder| *holder == txn).is_some() {
            self.cold_writers |= Set::from(has_committed) << txn;
        }
    }

    /// How many entries of the machine's log the guardians have. They refuse any that differs from theirs.
    fn proved(&self) -> usize {
        self.machine
            .log
            .iter()
            .zip(&self.witnessed)
            .take_while(|(own, theirs)| own == theirs)
            .count()
    }

    /// The commits of each log that may be elected if power fails now, with what each saw and left.
    fn possible_commits(&self) -> impl Iterator<Item = Vec<(Txn, Value, Value)>> {
        let disks = [&self.witnessed, &self.machine.log].into_iter();
        let disks = disks.filter(|log| log.starts_with(&self.witnessed[..self.forced]));
        disks.flat_map(|log| (self.forced..=log.len()).map(|length| &log[..length])).map(|log| {
            let own = log.iter().filter_map(|entry| match entry {
                Entry::Decision(txn, saw, wrote) => Some((*txn, saw, *wrote)),
                Entry::Pledge(..) | Entry::Abort(_) => None,
            });
            let outsider = self.outsider.iter().filter(|(_, has_committed)| *has_committed);
            let all = own.chain(outsider.map(|(saw, _)| (OUTSIDER, saw, true)));
            let left =
                |txn, saw: &Value, wrote| if wrote { written(saw, txn) } else { saw.clone() };
            all.map(|(txn, saw, wrote)| (txn, saw.clone(), left(txn, saw, wrote))).collect()
        })
    }

    pub fn commits_form_a_chain(&self) -> bool {
        self.possible_commits().all(|commits| {
            let writes = || commits.iter().filter(|(_, saw, left)| saw != left);
            commits.iter().all(|(_, saw, _)| {
                let is_real = saw.is_empty() || writes().any(|(.., left)| left == saw);
                is_real && writes().filter(|(_, replaced, _)| replaced == saw).count() <= 1
            })
        })
    }

    pub fn all_shown_lasts(&self) -> bool {
        self.possible_commits().all(|commits| {
            let is_written = |it| commits.iter().any(|(_, saw, left)| left == it && saw != left);
            self.shown.iter().all(|value| value.is_empty() || is_written(value))
        })
    }

    pub fn no_commit_lacks_its_cold_key(&self) -> bool {
        self.possible_commits().flatten().all(|(txn, ..)| Some(txn) != self.cold_loser)
    }
}
