//! Each seed draws its own fleet, workload and faults. Most have only a few kinds of fault, each at
//! one host, since a race needs the rest of the system to be working.

use super::{
    aims,
    env::{Dice, Odds, Tick},
    faults::Fault,
    message::{HostId, KEYS_PER_HOST},
    workload::Style,
};

#[derive(Clone, Copy, Debug, Default)]
pub struct Network {
    pub loss: Odds,
    pub stall: Odds,
    pub repeat: Odds,
}

/// How one host and its group behave. Odds are for each tick.
#[derive(Clone, Copy, Debug)]
pub struct Traits {
    /// The transactions that are born here.
    pub style: Style,
    pub begin: Odds,
    pub roots_max: usize,
    pub abort: Odds,
    /// The hosts that they call.
    pub route: &'static [HostId],
    /// A handler here makes its own call before it has accessed a key.
    pub proxy: Odds,
    /// Its handlers, or its owners, stall in slow transactions.
    pub handler_stall: Odds,
    pub owner_stall: Odds,
    pub has_heavy_redo: bool,
    /// Its server can commit only all of a branch.
    pub cannot_undo: bool,
    /// It never hears the cancels and outcomes of slow transactions.
    pub misses_ends: bool,
    /// It gives up on a cancel.
    pub patience: Odds,
    /// A branch ends alone, if it may.
    pub quit: Odds,
    pub report: Odds,
    /// A disk of the group syncs when it was asked to, and when it was not.
    pub sync: Odds,
    pub idle_sync: Odds,
    /// It acts on being deposed, and starts when it is down.
    pub reelect: Odds,
    pub restart: Odds,
}

#[derive(Clone, Copy, Debug)]
pub struct Hazard {
    pub fault: Fault,
    pub host: HostId,
    pub odds: Odds,
    /// It strikes only shortly after the hazard before it in the list.
    pub is_aftershock: bool,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub hosts: Vec<Traits>,
    pub keys_per_host: usize,
    pub network: Network,
    pub hazards: Vec<Hazard>,
    /// When the faults and the new transactions end.
    pub storm_ticks: Tick,
    /// Bounds on how far back a rollback goes.
    pub rollback_ticks: &'static [usize],
    /// The most dead transactions in a row of the news.
    pub dead_max: usize,
    /// An election waits for three whole voters, if there are three.
    pub elections_wait: bool,
    /// A fence ends by undoing the branches that have not committed.
    pub fence_undoes_branches: bool,
    /// A first append also goes to the third guardian.
    pub third_guardian: Odds,
    /// A handler calls another host.
    pub nesting: Odds,
    pub depth_max: usize,
    /// An owner calls while other calls are outstanding.
    pub overlap: Odds,
    /// An access of a mixed transaction writes.
    pub write: Odds,
    pub lock_timeout: Odds,
}

impl Scenario {
    pub fn draw(dice: &mut Dice) -> Self {
        let host_count = dice.pick(&[2, 2, 3, 3, 4]);
        let mut scenario = Self {
            hosts: (0..host_count).map(|_| Traits::draw(dice)).collect(),
            keys_per_host: dice.pick(&[1, KEYS_PER_HOST]),
            network: Network {
                loss: dice.pick(&[0, 0, 0, 0, 200, 40]),
                stall: dice.pick(&[0, 0, 0, 100, 30, 12]),
                repeat: dice.pick(&[0, 0, 30, 6]),
            },
            hazards: Vec::new(),
            storm_ticks: dice.pick(&[100, 250]),
            rollback_ticks: &[4, 12, 40, 100],
            dead_max: dice.pick(&[0, 1, 4]),
            elections_wait: dice.one_in(2),
            fence_undoes_branches: dice.one_in(2),
            third_guardian: dice.pick(&[0, 8, 1]),
            nesting: dice.pick(&[0, 0, 1, 2, 5]),
            depth_max: dice.pick(&[2, 2, 3]),
            overlap: dice.pick(&[0, 0, 1, 8]),
            write: dice.pick(&[1, 2, 4]),
            lock_timeout: dice.pick(&[12, 40]),
        };
        scenario.draw_hazards(dice);
        if !dice.one_in(4) {
            aims::aim(&mut scenario, dice);
        }
        scenario
    }

    fn draw_hazards(&mut self, dice: &mut Dice) {
        let mut host = dice.below(self.hosts.len());
        for index in 0..dice.pick(&[0, 1, 1, 2, 2, 3, 3, 4, 6, 10]) {
            if dice.one_in(2) {
                host = dice.below(self.hosts.len());
            }
            let is_aftershock = index > 0 && dice.one_in(3);
            let odds = dice.pick(if is_aftershock { &[2, 6, 15] } else { &[30, 80, 200] });
            self.hazards.push(Hazard { fault: Fault::draw(dice), host, odds, is_aftershock });
        }
    }

    /// After the storm everything works, and every lock must be freed.
    pub fn calm(&mut self) {
        self.network = Network::default();
        self.hazards.clear();
        for host in &mut self.hosts {
            (host.style, host.misses_ends, host.handler_stall, host.owner_stall) =
                (Style::None, false, 0, 0);
            (host.abort, host.patience, host.sync, host.reelect, host.restart) = (30, 10, 1, 2, 2);
        }
    }
}

impl Traits {
    pub fn draw(dice: &mut Dice) -> Self {
        Self {
            style: Style::Mixed,
            begin: dice.pick(&[8, 20, 40]),
            abort: dice.pick(&[400, 400, 400, 100, 30]),
            roots_max: dice.pick(&[1, 1, 2]),
            route: &[0, 1, 2, 3],
            proxy: dice.pick(&[0, 0, 2]),
            handler_stall: dice.pick(&[0, 0, 10]),
            owner_stall: dice.pick(&[0, 0, 10]),
            has_heavy_redo: dice.one_in(8),
            cannot_undo: dice.one_in(5),
            misses_ends: false,
            patience: dice.pick(&[2, 15, 60]),
            quit: dice.pick(&[0, 0, 0, 0, 20, 5]),
            report: dice.pick(&[4, 20, 200]),
            sync: dice.pick(&[1, 1, 1, 4, 16]),
            idle_sync: dice.pick(&[2, 10, 60, 400]),
            reelect: dice.pick(&[0, 20, 3, 3]),
            restart: dice.pick(&[2, 8, 30]),
        }
    }
}
