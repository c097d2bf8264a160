//! The hosts of one transaction, and the calls and questions between them.
//!
//! A message arrives once at most, and may be overtaken by any other. One that is lost aborts the
//! transaction, which here is the same as never deciding.

use super::{Ballots, Rule};

const ROOT: usize = 0;
const HOSTS: usize = 3;

/// A set of calls, a bit each. It stands for their redo and their locks.
type Work = u8;
/// The locks that a chained transaction has inherited.
const INHERITED: Work = 1 << 7;

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Vote {
    Implicit { redo: Work },
    Plain,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Ballot {
    stamp: u8,
    position: u8,
    superior: u8,
    vote: Option<Vote>,
}

/// The latest ballot of each host.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct BallotBox([Option<Ballot>; HOSTS]);

impl BallotBox {
    /// `None` if some host has lost an earlier branch, which aborts the transaction.
    fn merge(&mut self, rules: &Ballots, other: BallotBox) -> Option<()> {
        for (known, new) in self.0.iter_mut().zip(other.0) {
            let Some(new) = new else { continue };
            let known = known.get_or_insert(new);
            (known.stamp == new.stamp || !rules.keeps(Rule::Stamps)).then_some(())?;
            let is_later = (new.stamp, new.position) > (known.stamp, known.position);
            if is_later || !rules.keeps(Rule::Positions) {
                *known = new;
            }
        }
        Some(())
    }
}

/// How far a call or a `Prepare` has come.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Stage {
    /// A `Prepare` that has yet to reach the superior.
    Routed,
    Sent,
    Running,
    Answered(BallotBox),
    Lost,
}

/// What a call is made for.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Within {
    Call(u8),
    /// A server's vote, which makes it a late call. At the root this is also the owner's work.
    Vote,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Call {
    from: u8,
    to: u8,
    within: Within,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Prepare {
    from: u8,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Branch {
    stamp: u8,
    position: u8,
    superior: u8,
    work: Work,
    is_prepared: bool,
    /// What the force for a plain vote covers, once that has begun.
    forcing: Option<Work>,
    /// The root keeps these, and any other passes them on with its next ballot.
    received: BallotBox,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Host {
    branch: Option<Branch>,
    stamps: u8,
    /// What a restart would find logged as prepared.
    forced: Work,
    /// What only the model knows: all that was done here, and whether any of it was undone.
    served: Work,
    has_aborted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Call { from: usize, to: usize, within: Within },
    Serve(usize),
    Return { call: usize, votes: bool },
    TakeReturn(usize),
    StartRound,
    TakePrepare(usize),
    Force(usize),
    Vote { host: usize, plainly: bool },
    TakeVote(usize),
    Decide,
    AbortAlone(usize),
    Restart(usize),
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Tree {
    hosts: [Host; HOSTS],
    /// In the order in which they were made. One that has returned is none.
    calls: Vec<Option<Call>>,
    /// By receiver, until the answer is back.
    prepares: [Option<Prepare>; HOSTS],
    /// The ballots that were counted for a commit.
    decision: Option<BallotBox>,
    faults: u8,
}

impl Tree {
    pub fn new(rules: &Ballots) -> Self {
        let mut tree = Self::default();
        let mut root = Branch::default();
        for host in (1..HOSTS).filter(|_| rules.is_chained) {
            let superior = host as u8 - 1;
            let branch = Some(Branch { superior, work: INHERITED, ..Branch::default() });
            tree.hosts[host] = Host { branch, stamps: 1, served: INHERITED, ..Host::default() };
            let blank = Ballot { stamp: 0, position: 0, superior, vote: None };
            root.received.0[host] = rules.keeps(Rule::ChainAsksEveryHost).then_some(blank);
        }
        tree.hosts[ROOT].branch = Some(root);
        tree
    }

    pub fn has_mix(&self) -> bool {
        self.decision.is_some() && self.hosts.iter().any(|host| host.has_aborted)
    }

    /// Whether all the work of a commit is in the decision, or forced where it was done.
    pub fn is_whole(&self) -> bool {
        let Some(BallotBox(ballots)) = self.decision else { return true };
        (1..HOSTS).all(|host| {
            let redo = match ballots[host].and_then(|ballot| ballot.vote) {
                Some(Vote::Implicit { redo }) => redo,
                _ => 0,
            };
            self.hosts[host].served == self.hosts[host].forced | redo
        })
    }

    pub fn is_decided_or_struck(&self) -> bool {
        self.decision.is_some() || self.faults > 0
    }

    pub fn commits_on_both_kinds_of_vote(&self) -> bool {
        let votes = self.decision.unwrap_or_default().0.map(|ballot| ballot?.vote);
        matches!(votes, [_, Some(Vote::Plain), Some(Vote::Implicit { .. })])
    }

    pub fn steps(&self, rules: &Ballots, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([StartRound, Decide]);
        for (call, _) in self.calls.iter().enumerate().filter(|(_, call)| call.is_some()) {
            steps.extend([Serve(call), TakeReturn(call)]);
            steps.extend([false, true].map(|votes| Return { call, votes }));
        }
        for host in 1..HOSTS {
            if self.prepares[host].is_some() {
                steps.extend([TakePrepare(host), Force(host), TakeVote(host)]);
                steps.extend([false, true].map(|plainly| Vote { host, plainly }));
            }
            if self.faults < rules.faults {
                steps.extend([AbortAlone(host), Restart(host)]);
            }
        }
        if self.calls.len() < rules.calls {
            // The subordinates are alike until the first of them is called.
            let hosts = if self.calls.is_empty() && !rules.is_chained { 2 } else { HOSTS };
            for (from, within) in self.callers() {
                let callees = (0..hosts).filter(|&to| to != from);
                steps.extend(callees.map(|to| Call { from, to, within }));
            }
        }
    }

    /// `None` if this step cannot be taken.
    pub fn step(&mut self, rules: &Ballots, step: Step) -> Option<()> {
        match step {
            Step::Call { from, to, within } => {
                let (from, to) = (from as u8, to as u8);
                self.calls.push(Some(Call { from, to, within, stage: Stage::Sent }));
            }
            Step::Serve(call) => self.serve(call)?,
            Step::Return { call, votes } => self.send_return(rules, call, votes)?,
            Step::TakeReturn(call) => {
                let Call { from, stage, .. } = self.calls[call].take()?;
                self.take_answer(rules, from, stage)?;
            }
            Step::StartRound => self.start_round()?,
            Step::TakePrepare(host) => self.take_prepare(host)?,
            Step::Force(host) => {
                (self.is_asked(host) && self.is_idle(host)).then_some(())?;
                let branch = self.hosts[host].branch.as_mut()?;
                branch.forcing.replace(branch.work).is_none().then_some(())?;
            }
            Step::Vote { host, plainly } => self.send_vote(rules, host, plainly)?,
            Step::TakeVote(host) => {
                let Prepare { from, stage } = self.prepares[host].take()?;
                self.take_answer(rules, from, stage)?;
            }
            Step::Decide => self.decide(rules)?,
            Step::AbortAlone(host) => {
                let is_prepared = self.hosts[host].branch?.is_prepared;
                (!is_prepared || !rules.keeps(Rule::PreparedNeverAbortsAlone)).then_some(())?;
                self.hosts[host].has_aborted = true;
                self.lose_branch(host)?;
            }
            Step::Restart(host) => self.lose_branch(host)?,
        }
        Some(())
    }

    /// Those that may make a call now: the root, and whoever is called or asked to vote.
    fn callers(&self) -> impl Iterator<Item = (usize, Within)> {
        let handlers = self.calls.iter().enumerate().filter_map(|(index, call)| {
            let call = call.filter(|call| call.stage == Stage::Running)?;
            Some((usize::from(call.to), Within::Call(index as u8)))
        });
        let is_voting = |&host: &usize| match host {
            ROOT => self.decision.is_none(),
            _ => {
                self.is_asked(host)
                    && self.hosts[host].branch.is_some_and(|it| it.forcing.is_none())
            }
        };
        (0..HOSTS).filter(is_voting).map(|host| (host, Within::Vote)).chain(handlers)
    }

    fn serve(&mut self, index: usize) -> Option<()> {
        let call = self.calls[index].as_mut().filter(|call| call.stage == Stage::Sent)?;
        call.stage = Stage::Running;
        let host = &mut self.hosts[usize::from(call.to)];
        let branch = host.branch.get_or_insert_with(|| {
            host.stamps += 1;
            Branch { stamp: host.stamps - 1, superior: call.from, ..Branch::default() }
        });
        branch.is_prepared = false;
        branch.work |= 1 << index;
        host.served |= 1 << index;
        Some(())
    }

    /// A server need not offer a vote, and the host need not trust the root.
    fn send_return(&mut self, rules: &Ballots, index: usize, votes: bool) -> Option<()> {
        let call = self.calls[index].take().filter(|call| call.stage == Stage::Running)?;
        let host = usize::from(call.to);
        let is_nested = |other: &Call| other.within == Within::Call(index as u8);
        let is_calling = self.calls.iter().flatten().any(is_nested);
        let may_vote = host != ROOT && self.is_idle(host);
        match rules.keeps(Rule::AnswerAfterOwnCalls) {
            true => (!is_calling && (may_vote || !votes)).then_some(())?,
            false => (host != ROOT || !votes).then_some(())?,
        }
        let vote = votes.then(|| self.implicit_vote(host)).flatten();
        let ballots =
            if host == ROOT { BallotBox::default() } else { self.cast(rules, host, vote)? };
        self.calls[index] = Some(Call { stage: Stage::Answered(ballots), ..call });
        Some(())
    }

    fn implicit_vote(&self, host: usize) -> Option<Vote> {
        let Host { branch, forced, .. } = self.hosts[host];
        Some(Vote::Implicit { redo: branch?.work & !forced })
    }

    /// A branch's next ballot, with all that it has received since the last.
    fn cast(&mut self, rules: &Ballots, host: usize, vote: Option<Vote>) -> Option<BallotBox> {
        let is_asked = self.is_asked(host);
        let branch = self.hosts[host].branch.as_mut()?;
        branch.position += 1;
        branch.is_prepared = vote.is_some() && !is_asked;
        let Branch { stamp, position, superior, .. } = *branch;
        let mut ballots = BallotBox::default();
        ballots.0[host] = Some(Ballot { stamp, position, superior, vote });
        let received = std::mem::take(&mut branch.received);
        if rules.keeps(Rule::RelayBallots) {
            ballots.merge(rules, received)?;
        }
        Some(ballots)
    }

    fn take_answer(&mut self, rules: &Ballots, asker: u8, stage: Stage) -> Option<()> {
        let Stage::Answered(ballots) = stage else { return None };
        self.hosts[usize::from(asker)].branch.as_mut()?.received.merge(rules, ballots)
    }

    /// `Prepare` goes down the tree towards the hosts whose latest ballot has no vote.
    fn start_round(&mut self) -> Option<()> {
        let is_between_rounds = self.decision.is_none() && self.prepares == [None; HOSTS];
        (is_between_rounds && self.is_idle(ROOT)).then_some(())?;
        let BallotBox(ballots) = self.hosts[ROOT].branch?.received;
        for mut host in (1..HOSTS).filter(|&host| ballots[host].is_some_and(|it| it.vote.is_none()))
        {
            while host != ROOT && self.prepares[host].is_none() {
                let from = ballots[host]?.superior;
                let stage = if usize::from(from) == ROOT { Stage::Sent } else { Stage::Routed };
                self.prepares[host] = Some(Prepare { from, stage });
                host = from.into();
            }
        }
        (self.prepares != [None; HOSTS]).then_some(())
    }

    fn take_prepare(&mut self, host: usize) -> Option<()> {
        self.prepares[host].as_mut().filter(|it| it.stage == Stage::Sent)?.stage = Stage::Running;
        self.hosts[host].branch.as_mut()?.is_prepared = false;
        for prepare in self.prepares.iter_mut().flatten() {
            if usize::from(prepare.from) == host && prepare.stage == Stage::Routed {
                prepare.stage = Stage::Sent;
            }
        }
        Some(())
    }

    fn send_vote(&mut self, rules: &Ballots, host: usize, plainly: bool) -> Option<()> {
        let is_relaying = self.prepares.iter().flatten().any(|it| usize::from(it.from) == host);
        (self.is_asked(host) && self.is_idle(host) && !is_relaying).then_some(())?;
        let me = &mut self.hosts[host];
        let branch = me.branch.as_mut()?;
        let forcing = branch.forcing.take();
        (forcing.is_some() == plainly).then_some(())?;
        me.forced |= forcing.unwrap_or_default();
        if forcing.is_some_and(|work| work != branch.work) && rules.keeps(Rule::ForceAfterLastCall)
        {
            return Some(());
        }
        let vote = if plainly { Some(Vote::Plain) } else { self.implicit_vote(host) };
        let prepare = self.prepares[host].take()?;
        let stage = Stage::Answered(self.cast(rules, host, vote)?);
        self.prepares[host] = Some(Prepare { stage, ..prepare });
        Some(())
    }

    fn decide(&mut self, rules: &Ballots) -> Option<()> {
        let ballots = self.hosts[ROOT].branch?.received;
        let has_all_votes = ballots.0.iter().flatten().all(|ballot| ballot.vote.is_some());
        let is_asking = self.prepares != [None; HOSTS] && rules.keeps(Rule::AwaitEveryPrepare);
        let may_decide = self.is_idle(ROOT) && !is_asking && self.decision.is_none();
        (may_decide && (has_all_votes || !rules.keeps(Rule::AwaitEveryVote)))
            .then(|| self.decision = Some(ballots))
    }

    /// After a restart the branch may be in doubt instead. It then refuses everything, so it does
    /// less than a new branch could.
    fn lose_branch(&mut self, host: usize) -> Option<()> {
        self.hosts[host].branch.take()?;
        self.faults += 1;
        for call in self.calls.iter_mut().flatten() {
            let is_running_here = usize::from(call.to) == host && call.stage == Stage::Running;
            let is_answered = matches!(call.stage, Stage::Answered(_));
            if is_running_here || usize::from(call.from) == host && is_answered {
                call.stage = Stage::Lost;
            }
        }
        if self.is_asked(host) {
            self.prepares[host].as_mut()?.stage = Stage::Lost;
        }
        Some(())
    }

    fn is_asked(&self, host: usize) -> bool {
        self.prepares[host].is_some_and(|prepare| prepare.stage == Stage::Running)
    }

    /// Whether it has no call outstanding, in or out.
    fn is_idle(&self, host: usize) -> bool {
        let host = host as u8;
        let involves = |it: &Call| it.from == host || it.to == host && it.stage == Stage::Running;
        !self.calls.iter().flatten().any(involves)
    }
}
