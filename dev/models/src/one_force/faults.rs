//! Crashes, cuts, pauses and losses of memory come in any number. In each group, only one machine is
//! ever rolled back. A ward that is not that machine may have an old copy.

use super::{
    env::{Dice, Env, Tick, narrate},
    group::Group,
    history::Event,
    host::{Host, Status},
    message::{HOSTS_MAX, HostId, Member, Message, Packet},
    replica::Replica,
};

const AFTERSHOCK_TICKS: Tick = 12;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// The daemon dies. The unsynced tail of its log outlives it.
    Crash,
    AllCrash,
    Pause,
    /// Guardians elect one of themselves. The ward may not notice.
    Takeover,
    FailedElection,
    /// The ward leads a new term, with no restart.
    NewTerm,
    /// The ward stops using proofs from memory.
    Idle,
    CutLink,
    CutGuardian,
    CutAllGuardians,
    /// In a group of six that leaves four replicas.
    CutTwoGuardians,
    Reboot,
    GuardianReboot,
    WardLosesPower,
    /// Each machine of the group loses power, or does not.
    SomeLosePower,
    GuardiansLosePower,
    GroupLosesPower,
    SiteLosesPower,
    /// The machine returns to a snapshot with its memory, owners and servers, and is told nothing.
    WardRollback,
    /// All wards return to the same moment.
    SiteRollback,
    /// This ward and that of the last host return to the same moment.
    RollbackWithLastHost,
    GuardianRollback,
    OldCopy,
}

impl Fault {
    pub fn draw(dice: &mut Dice) -> Self {
        use Fault::*;
        let common = [
            WardRollback,
            WardRollback,
            Crash,
            Takeover,
            GuardiansLosePower,
            GroupLosesPower,
            Reboot,
        ];
        let network = [CutLink, CutGuardian, CutAllGuardians, Pause];
        let elections = [NewTerm, FailedElection];
        let rare =
            [AllCrash, SomeLosePower, SiteLosesPower, SiteRollback, GuardianRollback, OldCopy];
        dice.pick(&[&common[..], &common, &network, &elections, &rare].concat())
    }
}

enum Image {
    /// With the packets that have arrived since, which may have been in the machine's buffers.
    Ward(Box<Host>, Vec<Packet>),
    Guardian(Member, Replica),
}

struct Snapshot {
    group: HostId,
    restore_at: Tick,
    /// The index of the hazard that took it. Its aftershocks follow the rollback.
    hazard: usize,
    image: Image,
}

#[derive(Default)]
pub struct Faults {
    /// The one machine of each group that may be rolled back.
    rolled_back: [Option<Member>; HOSTS_MAX],
    snapshots: Vec<Snapshot>,
    /// Of one group at a time. With more than one, a machine can also jump between its histories.
    snapshots_max: usize,
    /// When each hazard last struck.
    struck_at: Vec<Option<Tick>>,
}

impl Faults {
    pub fn new(dice: &mut Dice) -> Self {
        Self { snapshots_max: dice.pick(&[1, 1, 1, 3]), ..Self::default() }
    }

    pub fn note_delivery(&mut self, packet: &Packet) {
        for snapshot in self.snapshots.iter_mut().filter(|snapshot| snapshot.group == packet.to) {
            match &mut snapshot.image {
                Image::Ward(_, since) if !matches!(packet.message, Message::ToGuardian { .. }) => {
                    since.push(packet.clone())
                }
                _ => {}
            }
        }
    }

    pub fn tick(&mut self, groups: &mut [Group], env: &mut Env) {
        self.struck_at.resize(env.scenario.hazards.len(), None);
        for index in 0..env.scenario.hazards.len() {
            let hazard = env.scenario.hazards[index];
            let follows = |at: Tick| (at..at + AFTERSHOCK_TICKS).contains(&env.now);
            let is_armed = !hazard.is_aftershock || self.struck_at[index - 1].is_some_and(follows);
            if is_armed && env.dice.one_in(hazard.odds) {
                narrate!(env, "FAULT at host {}: {:?}", hazard.host, hazard.fault);
                if hazard.is_aftershock {
                    self.struck_at[index - 1] = None;
                }
                let snapshots = self.snapshots.len();
                self.strike(index, groups, env);
                if self.snapshots.len() == snapshots || env.dice.one_in(3) {
                    self.struck_at[index] = Some(env.now);
                }
            }
        }
        while let Some(due) =
            self.snapshots.iter().position(|snapshot| snapshot.restore_at <= env.now)
        {
            let snapshot = self.snapshots.remove(due);
            self.struck_at[snapshot.hazard] = Some(env.now);
            restore(snapshot.image, &mut groups[snapshot.group], env);
        }
    }

    fn strike(&mut self, hazard: usize, groups: &mut [Group], env: &mut Env) {
        let (fault, host) = (env.scenario.hazards[hazard].fault, env.scenario.hazards[hazard].host);
        let group = &mut groups[host];
        let guardian = 1 + env.dice.below(env.members - 1);
        let longest = env.dice.pick(env.scenario.rollback_ticks);
        let restore_at = env.now + 1 + env.dice.below(longest) as Tick;
        match fault {
            Fault::Crash => group.ward.status = Status::Down,
            Fault::Pause => group.paused_until = env.now + env.dice.stall(),
            Fault::Takeover => group.take_over(env),
            Fault::FailedElection => group.election(env).fail(env),
            Fault::NewTerm if group.ward.status != Status::Down => group.lead_again(env),
            Fault::Idle => group.ward.writer.close_witnesses(env),
            Fault::CutLink => {
                let from = env.dice.below(groups.len());
                env.cut_until[from][host] = env.now + env.dice.stall();
            }
            Fault::CutGuardian => {
                group.guardian_cut_until[guardian - 1] = env.now + env.dice.stall()
            }
            Fault::CutAllGuardians => group.guardian_cut_until.fill(env.now + env.dice.stall()),
            Fault::CutTwoGuardians => {
                group.guardian_cut_until[..2].fill(env.now + env.dice.stall())
            }
            Fault::AllCrash => groups.iter_mut().for_each(|group| group.ward.status = Status::Down),
            Fault::Reboot => lose_power(group, [env.dice.below(env.members)], env),
            Fault::SomeLosePower => {
                let members: Vec<_> = (0..env.members).filter(|_| env.dice.one_in(2)).collect();
                lose_power(group, members, env);
            }
            Fault::GuardianReboot => lose_power(group, [guardian], env),
            Fault::WardLosesPower => lose_power(group, [0], env),
            Fault::GuardiansLosePower => lose_power(group, 1..env.members, env),
            Fault::GroupLosesPower => lose_power(group, 0..env.members, env),
            Fault::SiteLosesPower => {
                groups.iter_mut().for_each(|group| lose_power(group, 0..env.members, env))
            }
            Fault::WardRollback => self.take_snapshot(group, 0, restore_at, hazard),
            Fault::SiteRollback => {
                groups.iter().for_each(|group| self.take_snapshot(group, 0, restore_at, hazard))
            }
            Fault::RollbackWithLastHost => {
                self.take_snapshot(group, 0, restore_at, hazard);
                self.take_snapshot(&groups[groups.len() - 1], 0, restore_at, hazard);
            }
            Fault::GuardianRollback => {
                let member = self.rolled_back[host].filter(|&it| it > 0).unwrap_or(guardian);
                self.take_snapshot(group, member, restore_at, hazard);
            }
            Fault::OldCopy
                if group.ward.status != Status::Down && self.rolled_back[host] != Some(0) =>
            {
                env.history.count(Event::OldCopy);
                env.history.was_zombie[host] = true;
                group.replace_ward(env);
            }
            Fault::NewTerm | Fault::OldCopy => {}
        }
    }

    fn take_snapshot(&mut self, group: &Group, member: Member, restore_at: Tick, hazard: usize) {
        let pending = self.snapshots.iter().filter(|snapshot| snapshot.group == group.id).count();
        if pending < self.snapshots_max
            && (member > 0 || group.old_copy.is_none())
            && *self.rolled_back[group.id].get_or_insert(member) == member
        {
            let image = match member {
                0 => Image::Ward(Box::new(group.ward.clone()), Vec::new()),
                _ => Image::Guardian(member, group.guardians[member - 1].clone()),
            };
            self.snapshots.push(Snapshot { group: group.id, restore_at, hazard, image });
        }
    }
}

fn restore(image: Image, group: &mut Group, env: &mut Env) {
    match image {
        Image::Ward(host, since) => {
            narrate!(env, "host {} IS ROLLED BACK to {:?}", group.id, host.writer.log);
            env.history.count(Event::WardRollback);
            env.history.was_zombie[group.id] = true;
            group.ward = *host;
            let buffered = env.dice.pick(&[0, 1, 2, 6]);
            for packet in since {
                if env.dice.one_in(buffered) {
                    let delay = env.dice.below(8);
                    env.deliver_after(delay, packet);
                }
            }
        }
        Image::Guardian(member, replica) => {
            narrate!(env, "guardian {member} of host {} IS ROLLED BACK", group.id);
            env.history.count(Event::GuardianRollback);
            group.guardians[member - 1] = replica;
        }
    }
}

pub fn lose_power(group: &mut Group, members: impl IntoIterator<Item = Member>, env: &mut Env) {
    for member in members {
        narrate!(env, "member {member} of group {} loses its memory", group.id);
        env.history.count(Event::MemoryLoss);
        if member == 0 {
            group.ward.status = Status::Down;
            group.ward.replica.lose_memory(env);
        } else {
            group.guardians[member - 1].lose_memory(env);
        }
    }
}
