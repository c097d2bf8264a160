//! Each seed draws its own fleet, workload and faults. Most have only a few kinds of fault, each at
//! one host, since a race needs the rest of the system to be working.

use super::{
    aims,
    env::{Dice, Odds, Tick},
    faults::Fault,
    message::{HostId, KEYS_PER_HOST},
    workload::Style,
};

#[derive(Clone, Copy, Debug)]
pub struct Network {
    /// A queued call leaves.
    pub send: Odds,
    pub loss: Odds,
    pub stall: Odds,
    pub repeat: Odds,
    /// The extra delay of each append to the last guardian of host 0.
    pub guardian_lag: usize,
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
    /// Its server votes with each return, and can undo a part of a branch. Others need a `Prepare`.
    pub is_store: bool,
    /// The ward turns proofs from memory on, and off.
    pub wake: Odds,
    pub rest: Odds,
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

/// Which of its callee's terms a call names.
#[derive(Clone, Copy, Debug)]
pub enum Naming {
    Never,
    Latest,
    Earlier,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub hosts: Vec<Traits>,
    /// Each begins with news of the others.
    pub hosts_have_met: bool,
    pub keys_per_host: usize,
    pub network: Network,
    pub hazards: Vec<Hazard>,
    /// When the faults and the new transactions end.
    pub storm_ticks: Tick,
    /// Bounds on how far back a rollback goes.
    pub rollback_ticks: &'static [usize],
    /// A host compacts its row of the news.
    pub compaction: Odds,
    /// A ward in a gap asks a guardian for evidence.
    pub inquiry: Odds,
    /// A first append also goes to the third guardian.
    pub third_guardian: Odds,
    /// Which guardian that is changes with each append, and not only with the term.
    pub guardians_rotate: bool,
    /// An old copy, and the guardians that are still in its term, hear nothing of its successor.
    pub old_copies_are_cut_off: bool,
    /// A handler calls another host.
    pub nesting: Odds,
    pub depth_max: usize,
    /// The most calls that an owner makes one after another.
    pub calls_max: u8,
    /// An owner calls while other calls are outstanding.
    pub overlap: Odds,
    /// An access of a mixed transaction writes.
    pub write: Odds,
    pub lock_timeout: Odds,
    pub naming: Naming,
}

impl Scenario {
    pub fn draw(members: usize, dice: &mut Dice) -> Self {
        let host_count = dice.pick(&[2, 2, 3, 3, 4]);
        let mut scenario = Self {
            hosts: (0..host_count).map(|_| Traits::draw(dice)).collect(),
            hosts_have_met: !dice.one_in(5),
            keys_per_host: dice.pick(&[1, KEYS_PER_HOST]),
            network: Network {
                send: dice.pick(&[1, 1, 1, 3]),
                loss: dice.pick(&[0, 0, 0, 0, 200, 40]),
                stall: dice.pick(&[0, 0, 0, 100, 30, 12]),
                guardian_lag: dice.pick(&[0, 0, 0, 0, 15]),
                repeat: dice.pick(&[0, 0, 30, 6]),
            },
            hazards: Vec::new(),
            storm_ticks: dice.pick(&[100, 250]),
            rollback_ticks: &[4, 12, 40, 100],
            compaction: dice.pick(&[0, 0, 0, 30]),
            inquiry: dice.pick(&[0, 1, 1, 4]),
            guardians_rotate: dice.one_in(4),
            third_guardian: dice.pick(&[0, 8, 1]),
            nesting: dice.pick(&[0, 0, 1, 2, 5]),
            old_copies_are_cut_off: false,
            calls_max: 4,
            depth_max: dice.pick(&[2, 2, 3]),
            overlap: dice.pick(&[0, 0, 1, 8]),
            write: dice.pick(&[1, 2, 4]),
            lock_timeout: dice.pick(&[12, 40]),
            naming: dice.pick(&[Naming::Never, Naming::Latest, Naming::Latest, Naming::Earlier]),
        };
        scenario.draw_hazards(dice);
        if !dice.one_in(4) {
            aims::aim(&mut scenario, members, dice);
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
        self.network = Network { send: 1, loss: 0, stall: 0, repeat: 0, guardian_lag: 0 };
        self.hazards.clear();
        for host in &mut self.hosts {
            (host.style, host.misses_ends, host.handler_stall, host.owner_stall) =
                (Style::None, false, 0, 0);
            (host.abort, host.patience, host.sync, host.reelect, host.restart) = (30, 10, 1, 2, 2);
            host.rest = 0;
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
            is_store: !dice.one_in(5),
            wake: dice.pick(&[1, 1, 1, 20]),
            rest: dice.pick(&[0, 0, 100, 15]),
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
