//! One transaction over a chain of three hosts: root, middle and leaf.
//!
//! The root's group is a Raft log taken on trust, of which any prefix may be somebody's ledger.
//! A message, once sent, may arrive any number of times until its receiver restarts.

use std::collections::BTreeSet;

use super::{Commit, Rule};

pub const MIDDLE: usize = 0;
pub const LEAF: usize = 1;
/// The calls that each host must have served, a bit each. The root calls the middle twice.
pub const ALL_WORK: [u8; 2] = [0b11, 0b1];
/// Bounds the orphans that repeated calls can start.
const BRANCHES_MAX: u8 = 2;
const ROOT_STAMP: u8 = 0;

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Committed,
    Aborted,
    Forgotten,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    Decided,
    /// The first of a later term.
    TakenOver,
    Forget,
}

/// Each names the subordinate that it goes to or comes from.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Message {
    Call { host: usize, call: u8, superior: u8 },
    Return { host: usize, call: u8, branch: u8 },
    Prepare { host: usize, branch: u8, superior: u8 },
    Voted { host: usize },
    Commit { host: usize },
    Abort { host: usize, superior: u8 },
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Branch {
    stamp: u8,
    work: u8,
    subordinate: Option<u8>,
    /// The stamp of the superior's branch that asked for the vote.
    asked_by: Option<u8>,
    is_prepared: bool,
    has_logged_redo: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Host {
    branch: Option<Branch>,
    /// What a restart finds, and must hold in doubt, since its end has not been forced.
    on_disk: Option<Branch>,
    /// The calls that have run, a bit each. A real host may forget them when it restarts, because
    /// no call reaches two runs.
    served: u8,
    stamps: u8,
    said_no_doubts: bool,
    /// What only the model knows: the work of each branch that committed here.
    pub committed: [u8; BRANCHES_MAX as usize],
    pub withdrew_vote: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Root {
    #[default]
    FirstCall,
    SecondCall(u8),
    Voting,
    /// The decision is not yet in the log. If Raft drops it, it is proposed again.
    Proposed,
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Deliver(Message),
    RootGivesUp,
    RootCrashes,
    DecisionReplicates,
    TakeOver,
    /// A host hears what a ledger of this many entries says.
    Inquire(usize, usize),
    GiveUp(usize),
    Force(usize),
    LogRedo(usize),
    Restart(usize),
    SayNoDoubts(usize),
    Forget,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Cluster {
    root: Root,
    log: Vec<Entry>,
    pub hosts: [Host; 2],
    pub messages: BTreeSet<Message>,
    pub restarts: u8,
}

impl Cluster {
    pub fn new() -> Self {
        let first = Message::Call { host: MIDDLE, call: 0, superior: ROOT_STAMP };
        Self { messages: [first].into(), ..Self::default() }
    }

    pub fn entries(&self) -> usize {
        self.log.len()
    }

    /// What a replica that has applied this many entries answers.
    pub fn outcome(&self, rules: &Commit, applied: usize) -> Option<Outcome> {
        let log = &self.log[..applied];
        let mut own_term = log.iter().take_while(|&&entry| entry != Entry::TakenOver);
        if log.contains(&Entry::Forget) {
            Some(Outcome::Forgotten)
        } else if own_term.any(|&entry| entry == Entry::Decided)
            || log.contains(&Entry::Decided) && !rules.keeps(Rule::OwnTerm)
        {
            Some(Outcome::Committed)
        } else {
            let suspects = self.root == Root::Done && !rules.keeps(Rule::LaterTermFirst);
            (log.contains(&Entry::TakenOver) || suspects).then_some(Outcome::Aborted)
        }
    }

    pub fn is_committed(&self, rules: &Commit) -> bool {
        (0..=self.entries()).any(|applied| self.outcome(rules, applied) == Some(Outcome::Committed))
    }

    pub fn is_idle(&self) -> bool {
        self.hosts.iter().all(|host| host.branch.is_none())
    }

    /// `None` if this step cannot be taken.
    pub fn step(&mut self, rules: &Commit, step: Step) -> Option<()> {
        let has_ended = self.outcome(rules, self.entries()).is_some();
        match step {
            Step::Deliver(message) => self.deliver(rules, message)?,
            Step::RootGivesUp if self.root != Root::Done => {
                (self.root != Root::Proposed || !rules.keeps(Rule::ProposalIsFinal))
                    .then_some(())?;
                self.messages.insert(Message::Abort { host: MIDDLE, superior: ROOT_STAMP });
                if self.root != Root::Proposed {
                    self.root = Root::Done;
                }
            }
            Step::RootCrashes => self.root = Root::Done,
            Step::DecisionReplicates if self.root == Root::Proposed => {
                self.log.push(Entry::Decided);
                self.root = Root::Done;
                if self.is_committed(rules) {
                    self.messages.insert(Message::Commit { host: MIDDLE });
                }
            }
            Step::TakeOver if !self.log.contains(&Entry::TakenOver) => {
                self.log.push(Entry::TakenOver)
            }
            Step::Inquire(host, applied) => {
                let committed = self.outcome(rules, applied)? == Outcome::Committed;
                self.end(rules, host, committed)?;
            }
            Step::GiveUp(host) => {
                let is_prepared = self.hosts[host].branch?.is_prepared;
                (!is_prepared || !rules.keeps(Rule::NeverAlone)).then_some(())?;
                self.end(rules, host, false)?;
            }
            Step::Force(host) => self.hosts[host].force(),
            Step::LogRedo(host) => self.hosts[host].log_redo()?,
            Step::Restart(host) => self.restart(host),
            Step::SayNoDoubts(host) if has_ended => self.hosts[host].say_no_doubts(rules)?,
            Step::Forget if has_ended && !self.log.contains(&Entry::Forget) => {
                let all_agree = self.hosts.iter().all(|host| host.said_no_doubts);
                (all_agree || !rules.keeps(Rule::AskBeforeForgetting)).then_some(())?;
                self.log.push(Entry::Forget);
            }
            _ => return None,
        }
        Some(())
    }

    fn deliver(&mut self, rules: &Commit, message: Message) -> Option<()> {
        let reply = match message {
            Message::Call { host, call, superior } => {
                if rules.doubts_before_voting && rules.keeps(Rule::CallsRunOnce) {
                    self.hosts[host].refuse_repeat(call, superior)?;
                }
                self.hosts[host].serve(host, call)?
            }
            Message::Return { host: MIDDLE, call, branch } => {
                self.root_hears(rules, call, branch)?
            }
            Message::Return { branch, .. } => {
                self.hosts[MIDDLE].branch.as_mut()?.subordinate.get_or_insert(branch);
                return Some(());
            }
            Message::Prepare { host, branch, superior } => {
                let mine = self.hosts[host].branch.as_mut()?;
                (mine.stamp == branch || !rules.keeps(Rule::Stamps)).then_some(())?;
                let is_recovered = mine.is_prepared && mine.asked_by.is_none();
                (!is_recovered || !rules.keeps(Rule::RecoveredNeverVotes)).then_some(())?;
                mine.asked_by.get_or_insert(superior);
                if host == LEAF {
                    self.hosts[LEAF].prepare(LEAF)?
                } else {
                    Message::Prepare { host: LEAF, branch: mine.subordinate?, superior: mine.stamp }
                }
            }
            Message::Voted { host: LEAF } => self.hosts[MIDDLE].prepare(MIDDLE)?,
            Message::Voted { .. } => {
                return (self.root == Root::Voting).then(|| self.root = Root::Proposed);
            }
            Message::Commit { host } => return self.end(rules, host, true),
            Message::Abort { host, superior } => {
                let mine = self.hosts[host].branch?;
                let from_stranger = mine.is_prepared && mine.asked_by != Some(superior);
                (!from_stranger || !rules.keeps(Rule::ObeyOnlyWhoAsked)).then_some(())?;
                return self.end(rules, host, false);
            }
        };
        self.messages.insert(reply);
        Some(())
    }

    fn root_hears(&mut self, rules: &Commit, call: u8, branch: u8) -> Option<Message> {
        match (self.root, call) {
            (Root::FirstCall, 0) => {
                self.root = Root::SecondCall(branch);
                Some(Message::Call { host: MIDDLE, call: 1, superior: ROOT_STAMP })
            }
            (Root::SecondCall(first), 1) if first == branch || !rules.keeps(Rule::Stamps) => {
                self.root = Root::Voting;
                Some(Message::Prepare { host: MIDDLE, branch, superior: ROOT_STAMP })
            }
            _ => None,
        }
    }

    fn end(&mut self, rules: &Commit, host: usize, committed: bool) -> Option<()> {
        let me = &mut self.hosts[host];
        let branch = me.branch.take()?;
        let committed = committed && (branch.is_prepared || !rules.keeps(Rule::OrphansAbort));
        if committed {
            me.committed[branch.stamp as usize] = branch.work;
        }
        me.withdrew_vote |= branch.is_prepared && !committed;
        if host == MIDDLE {
            let abort = Message::Abort { host: LEAF, superior: branch.stamp };
            self.messages.insert(if committed { Message::Commit { host: LEAF } } else { abort });
        }
        Some(())
    }

    fn restart(&mut self, restarted: usize) {
        self.restarts += 1;
        let host = &mut self.hosts[restarted];
        host.branch = host.on_disk.map(|branch| Branch { is_prepared: true, ..branch });
        self.messages.retain(|message| match *message {
            Message::Return { host, .. } | Message::Voted { host } => host != restarted + 1,
            Message::Call { host, .. }
            | Message::Prepare { host, .. }
            | Message::Commit { host }
            | Message::Abort { host, .. } => host != restarted,
        });
    }
}

impl Host {
    /// A call may go on in the branch where it began, and run in no other.
    fn refuse_repeat(&mut self, call: u8, superior: u8) -> Option<()> {
        let bit = 1 << (2 * superior + call);
        let goes_on = self.branch.is_some_and(|branch| branch.work & 1 << call != 0);
        (goes_on || self.served & bit == 0).then(|| self.served |= bit)
    }

    /// The middle returns once the leaf has.
    fn serve(&mut self, host: usize, call: u8) -> Option<Message> {
        if self.branch.is_none() && self.stamps < BRANCHES_MAX {
            self.branch = Some(Branch { stamp: self.stamps, ..Branch::default() });
            self.stamps += 1;
        }
        let branch = self.branch.as_mut().filter(|it| it.asked_by.is_none() && !it.is_prepared)?;
        branch.work |= 1 << call;
        Some(match branch.subordinate {
            None if host == MIDDLE => Message::Call { host: LEAF, call: 0, superior: branch.stamp },
            _ => Message::Return { host, call, branch: branch.stamp },
        })
    }

    fn prepare(&mut self, host: usize) -> Option<Message> {
        self.branch.as_mut().filter(|branch| branch.asked_by.is_some())?.is_prepared = true;
        self.force();
        Some(Message::Voted { host })
    }

    fn log_redo(&mut self) -> Option<()> {
        self.branch.as_mut()?.has_logged_redo = true;
        self.force();
        Some(())
    }

    fn force(&mut self) {
        let logged = self.branch.filter(|branch| branch.is_prepared || branch.has_logged_redo);
        self.on_disk =
            logged.map(|it| Branch { asked_by: it.asked_by.filter(|_| it.is_prepared), ..it });
    }

    fn say_no_doubts(&mut self, rules: &Commit) -> Option<()> {
        if rules.keeps(Rule::ForceBeforeNoDoubts) {
            self.force();
        }
        self.branch.is_none_or(|branch| !branch.is_prepared).then(|| self.said_no_doubts = true)
    }
}
