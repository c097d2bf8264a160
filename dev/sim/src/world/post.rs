//! The applications' own transport. Unless all is well it loses requests and responses, tries again
//! on other hosts, replays requests much later, and carries forgeries.

use amalgam_wire::{Token, TxnId};

use super::{Event, ProcessId, World, network::Network};
use crate::{
    actors::{Address, Order, Post, Role, Service},
    dice::Permille,
};

const MISHAPS: Permille = 80;

impl World {
    pub(super) fn post(&mut self, to: Address, post: Post) {
        let (Post::Request(Order { token, .. }) | Post::Response { token, .. }) = &post;
        let txn = Token::parse(token).expect("a daemon wrote it").txn;
        let to = match to {
            Address::Server(host, it @ Service::Roaming) => {
                Address::Server(self.roaming_host().unwrap_or(host), it)
            }
            _ => to,
        };
        if let (Address::Server(_, service), Post::Request(order)) = (to, &post) {
            while self.has_mishap(txn) {
                let elsewhere = Address::Server(self.dice.below(self.mix.hosts()), service);
                let is_forged = self.dice.chance(300);
                let copy = if is_forged { self.forge(order) } else { order.clone() };
                // A standby that has not heard of the service is a store of its own.
                let may_stray =
                    service != Service::Roaming || self.mix.workload.roaming_from.is_none();
                let to = if may_stray { self.dice.pick(&[to, elsewhere]) } else { to };
                if let (Address::Server(host, _), false) = (to, is_forged) {
                    self.truth.misdirect_token(txn, host);
                }
                self.carry_post(txn, to, Post::Request(copy));
            }
        }
        if !self.has_mishap(txn) {
            self.carry_post(txn, to, post);
        }
    }

    fn has_mishap(&mut self, txn: TxnId) -> bool {
        let has_mishap = self.truth.may_lose_tokens() && self.dice.chance(MISHAPS);
        if has_mishap {
            self.truth.mishandle_token(txn);
        }
        has_mishap
    }

    fn forge(&mut self, order: &Order) -> Order {
        self.count("sim_tokens_forged", 1);
        let mut token = Token::parse(&order.token).expect("a daemon wrote it");
        token.secret[self.dice.below(16) as usize] ^= 1 << self.dice.below(8);
        Order { token: token.to_string(), is_forged: true, ..order.clone() }
    }

    fn carry_post(&mut self, txn: TxnId, to: Address, post: Post) {
        let mut delay = self.network.delay(&mut self.dice);
        if self.has_mishap(txn) {
            delay += Network::lateness(&mut self.dice);
        }
        if let Some(process) = self.resolve(txn, to) {
            self.agenda.after(delay, Event::Post(process, post));
        }
    }

    /// An old copy of a host gets requests too.
    fn resolve(&mut self, txn: TxnId, address: Address) -> Option<ProcessId> {
        let (host, service) = match address {
            Address::Process(process) => return Some(process),
            Address::Server(host, service) => (host, service),
        };
        let mut machine = self.current[host as usize];
        if self.has_mishap(txn) {
            let older = self.machines[..machine].iter().rposition(|other| other.host == host);
            machine = older.unwrap_or(machine);
        }
        let is_it =
            |&id: &ProcessId| matches!(self.processes[id].role, Role::Server(it) if it == service);
        self.machines[machine].processes.iter().copied().find(is_it)
    }
}
