//! The protocol: a host asks the other groups, fences the newest copy's host, imports that copy, and opens it.

use super::{
    Failover, Rule,
    world::{HOSTS, Ledger, TXNS, World, require, spend},
};

/// A host's term, and how many claims it has answered.
type Epoch = (u8, u8);

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct Claim {
    epoch: Epoch,
    stage: Stage,
}

#[derive(Clone, Debug, Hash, PartialEq)]
enum Stage {
    Asking([Option<Answer>; HOSTS]),
    Fencing(Fence),
    Importing { number: u8, records: Vec<usize> },
    Opening,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Fence {
    source: usize,
    number: u8,
    term: u8,
    births_heard: usize,
    held: [bool; TXNS],
    /// Only used without [`Rule::ReadAfterTheFence`].
    early_ledger: Option<Ledger>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct Answer {
    claim: Epoch,
    term: u8,
    number: Option<u8>,
}

/// Any host may claim at any time, so no timeout bears on safety.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Claim,
    AnswerFrom(usize),
    Hear(usize),
    /// A late or repeated claim comes, and the host writes its yield. The force comes later, if at all.
    YieldToAStrayClaim,
    Advance,
    DropOldCopy,
}

impl World {
    /// None if the host cannot take the step now. The world must then be discarded.
    pub fn take_step(&mut self, model: &Failover, host: usize, step: Step) -> Option<()> {
        let daemon = &mut self.daemons[host];
        match step {
            Step::Claim => {
                require(!daemon.serves && daemon.adopted.is_none())?;
                require(!daemon.has_unforced_yield || !model.keeps(Rule::ClaimInAForcedEpoch))?;
                spend(&mut self.left.claims)?;
                let mut epoch = (daemon.term, daemon.ledger.yields);
                if !model.keeps(Rule::NameClaimsByEpoch) {
                    daemon.claims_made += 1;
                    epoch.1 = daemon.claims_made;
                }
                daemon.claim = Some(Claim { epoch, stage: Stage::Asking([None; HOSTS]) });
            }
            Step::AnswerFrom(other) => {
                let claim = daemon.claim.as_ref()?.epoch;
                require(self.answers[host][other].is_none_or(|it| it.claim != claim))?;
                if !self.groups[other].guardian_leads && model.keeps(Rule::OnlyALeaderAnswers) {
                    self.yield_service(model, other)?;
                    self.force_yield(model, other)?;
                }
                let (term, number) = (self.groups[other].term, self.groups[other].forced.number);
                self.answers[host][other] = Some(Answer { claim, term, number });
            }
            Step::Hear(other) => {
                let Claim { epoch, stage: Stage::Asking(heard) } = daemon.claim.as_mut()? else {
                    return None;
                };
                heard[other] = Some(self.answers[host][other].filter(|it| it.claim == *epoch)?);
            }
            Step::YieldToAStrayClaim => {
                spend(&mut self.left.stray_claims)?;
                self.yield_service(model, host)?;
                self.daemons[host].has_unforced_yield = true;
            }
            Step::Advance => {
                let Claim { epoch, stage } = daemon.claim.take()?;
                let stage = match stage {
                    Stage::Asking(heard) => self.choose_source(model, host, heard)?,
                    Stage::Fencing(fence) => self.fence_and_read(model, host, fence)?,
                    Stage::Importing { number, records } => self.import(host, number, records),
                    Stage::Opening => return self.open(model, host),
                };
                self.daemons[host].claim = Some(Claim { epoch, stage });
            }
            Step::DropOldCopy => {
                let own = daemon.ledger.number.take()?;
                let is_old = self.groups.iter().any(|it| it.forced.number > Some(own));
                require(!daemon.serves && daemon.claim.is_none())?;
                require(is_old || !model.keeps(Rule::KeepUntilAdopted))?;
                (daemon.ledger.records, daemon.ledger.in_doubt) = (Vec::new(), None);
                self.force(host)?;
            }
        }
        Some(())
    }

    fn yield_service(&mut self, model: &Failover, host: usize) -> Option<()> {
        let daemon = &mut self.daemons[host];
        if let Some(txn) = daemon.lock {
            let rule = if self.txns[txn].writes { Rule::DrainWriters } else { Rule::DrainReaders };
            require(!model.keeps(rule))?;
        }
        daemon.serves = false;
        daemon.claim.take_if(|_| model.keeps(Rule::YieldEndsOwnClaim));
        daemon.ledger.yields += 1;
        Some(())
    }

    fn force_yield(&mut self, model: &Failover, host: usize) -> Option<()> {
        require(self.leads(host))?;
        if model.keeps(Rule::ForceTheYield) {
            return self.force(host);
        }
        // All earlier records are still forced, so that only a rollback shows the difference.
        let (daemon, forced) = (&self.daemons[host], &self.groups[host].forced);
        let earlier = Ledger { yields: forced.yields, ..daemon.ledger.clone() };
        require(daemon.adopted.is_none() && earlier == *forced)
    }

    fn choose_source(
        &self,
        model: &Failover,
        host: usize,
        heard: [Option<Answer>; HOSTS],
    ) -> Option<Stage> {
        let needed =
            if model.keeps(Rule::AskEveryGroup) { model.hosts - 1 } else { model.hosts / 2 };
        require(heard.iter().flatten().count() >= needed)?;
        let own = self.daemons[host].ledger.number;
        let copies = (0..HOSTS).filter_map(|it| Some((heard[it]?.number?, it, heard[it]?.term)));
        let newer = copies.max().filter(|&(number, ..)| Some(number) > own);
        if own.is_some() && (newer.is_none() || !model.keeps(Rule::TakeTheNewestCopy)) {
            return Some(Stage::Opening);
        }
        let (number, source, term) = newer?;
        let early_ledger =
            (!model.keeps(Rule::ReadAfterTheFence)).then(|| self.groups[source].forced.clone());
        Some(Stage::Fencing(Fence { source, number, term, early_ledger, ..Fence::default() }))
    }

    fn fence_and_read(&mut self, model: &Failover, host: usize, mut fence: Fence) -> Option<Stage> {
        let Fence { source, term, births_heard: birth, .. } = fence;
        if birth < TXNS.min((model.budget.writers + model.budget.readers).into()) {
            fence.held[birth] = self.fence(model, birth, source, term);
            return Some(Stage::Fencing(Fence { births_heard: birth + 1, ..fence }));
        }
        let read = fence.early_ledger.as_ref().unwrap_or(&self.groups[source].forced);
        let (number, records) = (fence.number + 1, read.settle(model, fence.held));
        let own = &mut self.daemons[host].ledger;
        require(!own.has_gap || !model.keeps(Rule::CloseOwnGapFirst))?;
        own.records.retain(|_| own.number.is_none() && !model.keeps(Rule::ImportAfresh));
        own.number = (!model.keeps(Rule::NumberTheCopyLast)).then_some(number);
        own.in_doubt = None;
        Some(Stage::Importing { number, records })
    }

    /// Writes the next record, or `Adopted` after the last.
    fn import(&mut self, host: usize, number: u8, mut records: Vec<usize>) -> Stage {
        if records.is_empty() {
            self.daemons[host].adopted = Some(number);
            return Stage::Opening;
        }
        self.daemons[host].ledger.records.push(records.remove(0));
        Stage::Importing { number, records }
    }

    fn open(&mut self, model: &Failover, host: usize) -> Option<()> {
        require(!self.daemons[host].ledger.has_gap)?;
        if self.daemons[host].adopted.is_some() && model.keeps(Rule::ForceBeforeOpening) {
            self.force(host)?;
        }
        self.daemons[host].serves = true;
        Some(())
    }
}
