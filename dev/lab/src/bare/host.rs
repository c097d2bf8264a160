//! One host of the bare pattern: one thread, and one socket.

use std::{
    collections::{BTreeSet, VecDeque},
    net::{SocketAddr, UdpSocket},
    os::fd::AsFd,
    slice,
    sync::mpsc::Sender,
    time::{Duration, Instant},
};

use anyhow::Result;
use nix::poll::{PollFd, PollFlags, ppoll};

use super::{
    Played,
    disk::Request,
    packet::{Kind, Packet},
};
use crate::{
    report::NEVER,
    trace::{Transaction, ops},
};

/// What is left to do of one transaction.
pub struct Plan {
    due_us: u64,
    /// The other hosts that each stage calls. No stage is empty.
    stages: VecDeque<BTreeSet<SocketAddr>>,
    participants: BTreeSet<SocketAddr>,
    is_storing: bool,
    answers_due: usize,
    latency_us: u64,
}

impl Plan {
    pub fn of(transaction: &Transaction, addresses: &[SocketAddr]) -> Self {
        let called = |steps| -> BTreeSet<_> {
            let others = ops(steps).filter(|op| op.host != transaction.from);
            others.map(|op| addresses[usize::from(op.host)]).collect()
        };
        let stages = transaction.steps.iter().map(slice::from_ref).map(called);
        Self {
            due_us: transaction.at_us,
            stages: stages.filter(|hosts| !hosts.is_empty()).collect(),
            participants: called(&transaction.steps),
            is_storing: false,
            answers_due: 0,
            latency_us: NEVER,
        }
    }

    fn due(&self, zero: Instant) -> Instant {
        zero + Duration::from_micros(self.due_us)
    }
}

pub struct Host<'a> {
    socket: &'a UdpSocket,
    guardians: BTreeSet<SocketAddr>,
    forces: Sender<Request>,
    /// In order of time.
    plans: Vec<Plan>,
}

impl<'a> Host<'a> {
    pub fn new(
        socket: &'a UdpSocket,
        guardians: BTreeSet<SocketAddr>,
        forces: Sender<Request>,
        plans: Vec<Plan>,
    ) -> Self {
        Self { socket, guardians, forces, plans }
    }

    /// Begins each transaction when it is due, and answers the others until `end`.
    pub fn run(mut self, zero: Instant, end: Instant) -> Result<Vec<Played>> {
        let mut begun = 0;
        while Instant::now() < end {
            let next = self.plans.get(begun).map_or(end, |plan| plan.due(zero));
            let left = next.saturating_duration_since(Instant::now());
            let readable = &mut [PollFd::new(self.socket.as_fd(), PollFlags::POLLIN)];
            if left.is_zero() && begun < self.plans.len() {
                self.advance(begun as u32, zero)?;
                begun += 1;
            } else if ppoll(readable, Some(left.into()), None)? > 0
                && let Some((packet, from)) = Packet::receive(self.socket)?
            {
                self.handle(packet, from, zero)?;
            }
        }
        let played = |&Plan { due_us, latency_us, .. }| Played { due_us, latency_us };
        Ok(self.plans.iter().map(played).collect())
    }

    fn handle(&mut self, packet: Packet, from: SocketAddr, zero: Instant) -> Result<()> {
        match packet.kind {
            Kind::Call => Packet { kind: Kind::Answer, ..packet }.send(self.socket, from)?,
            Kind::Store => self.forces.send((from, packet.transaction))?,
            Kind::Answer => {
                let plan = self.plans.get_mut(packet.transaction as usize);
                if let Some(plan) = plan.filter(|plan| plan.answers_due > 0) {
                    plan.answers_due -= 1;
                    if plan.answers_due == 0 {
                        self.advance(packet.transaction, zero)?;
                    }
                }
            }
            Kind::Outcome => {}
        }
        Ok(())
    }

    /// Takes the next step of a transaction that waits for nothing.
    fn advance(&mut self, transaction: u32, zero: Instant) -> Result<()> {
        let plan = &mut self.plans[transaction as usize];
        let send = |kind, to: &BTreeSet<_>| {
            to.iter().try_for_each(|&to| Packet { kind, transaction }.send(self.socket, to))
        };
        if let Some(called) = plan.stages.pop_front() {
            plan.answers_due = called.len();
            send(Kind::Call, &called)?;
        } else if !plan.is_storing {
            (plan.is_storing, plan.answers_due) = (true, 1 + self.guardians.len());
            self.forces.send((self.socket.local_addr()?, transaction))?;
            send(Kind::Store, &self.guardians)?;
        } else {
            plan.latency_us = plan.due(zero).elapsed().as_micros() as u64;
            send(Kind::Outcome, &plan.participants)?;
        }
        Ok(())
    }
}
