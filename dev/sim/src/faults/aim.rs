//! Faults that wait for a step of the protocol. The windows that matter last a millisecond, and
//! faults at random times would seldom fall into one.

use amalgam_core::Output;
use amalgam_wire::{HostId, local::Notice, peer::Message};

use super::{Action, Kind};
use crate::{
    dice::{ms, us},
    world::{Event, MachineId, ProcessId, World},
};

/// Traps that are never sprung must not crowd out the others.
const TRAPS_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Moment {
    Called,
    VotesAsked,
    /// A guardian proves an entry from its memory, or a host asks for a force in its place.
    Proving,
    /// A host has missed some news.
    NewsAsked,
    /// At the root, the last of these is followed by the proposal.
    Voted,
    CommitSent,
    AbortSent,
    OwnerTold,
    ServerTold,
    ServerRecovers,
    /// A host with a gap asks for its redo, or is given it.
    Fencing,
    /// A service is claimed, or a claim is answered.
    Claiming,
    OutcomeAsked,
    DeadlockSought,
    Replicating,
    /// A host at its gate, or in a pull, says something.
    CatchingUp,
    Forcing,
    /// Reads, and the making and reuse of segments.
    Housekeeping,
    /// A process makes any request.
    Requested,
}

pub struct Trap {
    kind: Kind,
    moment: Moment,
    /// How many such moments it lets pass.
    patience: u32,
}

impl Moment {
    const ALL: [Self; 23] = [
        Self::Called,
        Self::VotesAsked,
        Self::Proving,
        Self::Proving,
        Self::NewsAsked,
        Self::Voted,
        Self::Voted,
        Self::Voted,
        Self::CommitSent,
        Self::AbortSent,
        Self::OwnerTold,
        Self::ServerTold,
        Self::ServerRecovers,
        Self::Fencing,
        Self::Fencing,
        Self::OutcomeAsked,
        Self::DeadlockSought,
        Self::Replicating,
        Self::CatchingUp,
        Self::CatchingUp,
        Self::Forcing,
        Self::Housekeeping,
        Self::Requested,
    ];

    fn of(output: &Output, is_caught_up: bool) -> Option<Self> {
        Some(match output {
            Output::Message(_, message) => match message {
                Message::Return(it) if it.ballots.iter().any(|it| it.vote.is_some()) => Self::Voted,
                Message::Call(_) | Message::Return(_) | Message::Redeem(_) => Self::Called,
                Message::Prepare(_) => Self::VotesAsked,
                Message::Voted(_) => Self::Voted,
                Message::Witnessed(_) | Message::Prove(_) => Self::Proving,
                Message::AskNews(_) | Message::News(_) => Self::NewsAsked,
                Message::Commit(_) | Message::Deciding(_) | Message::Stored(_) => Self::CommitSent,
                Message::Abort(_) | Message::Cancel(_) | Message::Objection(_) => Self::AbortSent,
                Message::Fence(_) | Message::Fenced(_) => Self::Fencing,
                Message::Inquire(_) | Message::Verdicts(_) => Self::OutcomeAsked,
                Message::ClaimService(_) | Message::ClaimAnswer(_) => Self::Claiming,
                Message::Deadlock(_) => Self::DeadlockSought,
                Message::Replica(_) if is_caught_up => Self::Replicating,
                Message::Replica(_) => Self::CatchingUp,
                _ => return None,
            },
            Output::Notice(_, notice) => match notice {
                Notice::Prepare(_) => Self::VotesAsked,
                Notice::Finished(_) | Notice::Forced(_) => Self::OwnerTold,
                Notice::End(_) | Notice::Interrupt(_) => Self::ServerTold,
                Notice::Attached(_) | Notice::Scanned(_) => Self::ServerRecovers,
                _ => return None,
            },
            Output::Disk(request) if request.is_background() => Self::Housekeeping,
            Output::Disk(_) => Self::Forcing,
            Output::Close(_) | Output::Stop(_) => return None,
        })
    }
}

impl World {
    pub(super) fn set_trap(&mut self, kind: Kind) {
        let (moment, patience) = (self.dice.pick(&Moment::ALL), self.dice.spread(1, 16) - 1);
        let is_for_a_claim = self.mix.workload.roaming_hosts > 0 && self.dice.chance(300);
        let moment = if is_for_a_claim { Moment::Claiming } else { moment };
        let traps = &mut self.nemesis.traps;
        if traps.len() == TRAPS_MAX {
            traps.remove(0);
        }
        traps.push(Trap { kind, moment, patience });
    }

    /// The fault that must strike straight after this output. It may also strike a little later, or
    /// at the other end of a message.
    pub fn spring_trap(&mut self, id: MachineId, output: &Output) -> Option<Action> {
        if self.nemesis.traps.is_empty() {
            return None;
        }
        let is_caught_up = self.machines[id].daemon.as_ref()?.host.replicas().is_caught_up();
        let kind = self.take_trap(Moment::of(output, is_caught_up)?)?;
        let victim = match output {
            Output::Message(to, _) if self.dice.chance(500) => self.current[*to as usize],
            _ => id,
        };
        let strike = Action::Strike(kind, victim);
        if victim == id && self.dice.chance(600) {
            return Some(strike);
        }
        let delay = self.network.delay(&mut self.dice) + self.dice.span(us(10), ms(20));
        self.agenda.after(delay, Event::Fault(strike));
        None
    }

    /// The fault that must strike straight after a request of this process.
    pub fn spring_process_trap(&mut self, id: ProcessId) -> Option<Action> {
        Some(match self.take_trap(Moment::Requested)? {
            Kind::KillProcess => Action::KillProcess(id),
            kind => Action::Strike(kind, self.processes[id].machine),
        })
    }

    /// The answer to an earlier run's fence may turn up just as the next run asks.
    pub fn replay_answer_to_fence(&mut self, id: MachineId, to: HostId, sent: &Message) {
        let answers = &mut self.nemesis.fence_answers;
        match sent {
            Message::Fenced(_) => drop(answers.insert(to, (id, sent.clone()))),
            Message::Fence(_) if self.truth.healthy_since.is_none() && self.dice.chance(100) => {
                let Some((from, message)) = answers.remove(&self.machines[id].host) else { return };
                self.agenda.after(us(1), Event::Arrive { from, to: id, message, repeated: false });
            }
            _ => {}
        }
    }

    fn take_trap(&mut self, moment: Moment) -> Option<Kind> {
        let traps = &mut self.nemesis.traps;
        let at = traps.iter().position(|trap| trap.moment == moment)?;
        match traps[at].patience.checked_sub(1) {
            Some(patience) => {
                traps[at].patience = patience;
                None
            }
            None => Some(traps.remove(at).kind),
        }
    }
}
