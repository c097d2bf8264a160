//! A model of what can befall a named service's copies, in any order, around the real rule in [`Service`]. A claim is one
//! step here, in which every host that is not removed answers. `dev/models` checks the claim itself.

use amalgam_core::{Fate, Service, replica::EPOCHS_PER_CHANGE};
use amalgam_wire::{HostId, fleet::NameService};
use rand::{SeedableRng, rngs::SmallRng, seq::IndexedRandom};

const HOSTS: [HostId; 3] = [0, 1, 2];

#[derive(Clone, Copy, Debug)]
enum Step {
    /// The host claims the service, and commits if it may open.
    Open(HostId),
    List(HostId),
    Remove(HostId),
    /// The last resort founds the host's log anew, from nothing or from a replica with its previous copy.
    Refound(HostId, bool),
    /// The host hears of no last resort until it has claimed.
    GoDown(HostId),
    Consent,
    Restore,
    /// With every log but this host's, if any.
    Rescue(Option<HostId>),
}

/// A part of the rule that a run leaves out, to show that the model would notice.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    AnswersLackTheLastResort,
    DoubtIsNotInherited,
    NumbersAreNotInherited,
}

#[derive(Clone, Copy, Default)]
struct Host {
    /// The number of its copy and the last commit there, and the same for the one before.
    copies: [Option<(u64, u32)>; 2],
    last_resort: u64,
    is_down: bool,
    is_removed: bool,
}

#[derive(Clone, Default)]
struct World {
    flaw: Option<Flaw>,
    hosts: [Host; 3],
    decrees: Vec<NameService>,
    changes: u64,
    last_commit: u32,
    /// The operator has accepted a loss, and nothing has been committed or lost since.
    is_excused: bool,
    /// Nothing that the operator has yet to accept has befallen a log which could have had a copy.
    is_sound: bool,
}

impl World {
    fn new(flaw: Option<Flaw>) -> Self {
        // A restore must start the count of changes far lower.
        let mut world = Self { flaw, changes: 20, is_sound: true, ..Self::default() };
        world.decree(vec![0], None);
        world.step(Step::Open(0)).unwrap();
        world
    }

    fn service(&self) -> Service {
        Service::all(&self.decrees).remove(0)
    }

    fn decree(&mut self, candidates: Vec<HostId>, given_up_after: Option<u64>) {
        self.changes += 1;
        let clock = self.changes << 32;
        self.decrees.push(NameService { candidates, clock, given_up_after, ..Default::default() });
    }

    fn newest(&self, with_removed: bool) -> (u64, u32) {
        let hosts = self.hosts.iter().filter(|it| with_removed || !it.is_removed);
        hosts.filter_map(|it| it.copies[0]).max().unwrap_or_default()
    }

    fn is_in_doubt(&self) -> bool {
        self.service().is_in_doubt(|host| self.hosts[host as usize].last_resort)
    }

    fn steps(&self) -> Vec<Step> {
        let (service, mut steps) = (self.service(), vec![Step::Restore, Step::Rescue(None)]);
        let is_in_doubt = self.is_in_doubt();
        steps.extend(is_in_doubt.then_some(Step::Consent));
        for (id, host) in HOSTS.into_iter().zip(self.hosts).filter(|(_, it)| !it.is_removed) {
            steps.push(Step::Refound(id, false));
            if !service.candidates.contains(&id) {
                steps.push(Step::List(id));
                continue;
            }
            steps.extend([Step::Open(id), Step::Rescue(Some(id))]);
            steps.extend(host.copies[1].map(|_| Step::Refound(id, true)));
            steps.extend((!host.is_down).then_some(Step::GoDown(id)));
            // A host is removed only while the service runs on another.
            let runs = !is_in_doubt && self.newest(false).1 == self.last_commit;
            steps.extend(
                (runs && host.copies[0] < Some(self.newest(false))).then_some(Step::Remove(id)),
            );
        }
        steps
    }

    fn step(&mut self, step: Step) -> Result<(), &'static str> {
        let service = self.service();
        match step {
            Step::Open(id) => return self.open(id),
            Step::List(id) => self.decree([service.candidates, vec![id]].concat(), None),
            Step::Remove(id) => {
                self.decree(service.candidates.into_iter().filter(|&it| it != id).collect(), None);
                self.hosts[id as usize].is_removed = true;
            }
            Step::Refound(id, has_survivor) => {
                self.changes += 1;
                let host = &mut self.hosts[id as usize];
                host.last_resort = self.changes * EPOCHS_PER_CHANGE;
                host.copies = [host.copies[1].filter(|_| has_survivor), None];
                if service.hosts.contains(&id) {
                    (self.is_excused, self.is_sound) = (false, false);
                }
            }
            Step::GoDown(id) => self.hosts[id as usize].is_down = true,
            Step::Consent => {
                self.decree(service.candidates, Some(self.newest(false).0));
                (self.is_excused, self.is_sound) = (true, true);
            }
            Step::Restore | Step::Rescue(None) => self.descend(Fate::Kept),
            Step::Rescue(Some(id)) => {
                self.hosts[id as usize].copies = [None; 2];
                self.is_excused |= self.is_sound;
                self.descend(Fate::GivenUpAfter(self.newest(true).0));
            }
        }
        Ok(())
    }

    fn open(&mut self, id: HostId) -> Result<(), &'static str> {
        let is_down = std::mem::take(&mut self.hosts[id as usize].is_down);
        let is_told = !is_down || self.flaw != Some(Flaw::AnswersLackTheLastResort);
        let known =
            |host| if is_told || host == id { self.hosts[host as usize].last_resort } else { 0 };
        if self.service().is_in_doubt(known) {
            return if self.is_sound { Err("a sound service stays closed") } else { Ok(()) };
        }
        let (number, commit) = self.newest(false);
        if commit != self.last_commit && !self.is_excused {
            return Err("an old copy has opened unasked");
        }
        (self.last_commit, self.is_excused) = (self.last_commit + 1, false);
        let copy = (self.service().number_after(number), self.last_commit);
        let host = &mut self.hosts[id as usize];
        host.copies = [Some(copy), host.copies[0]];
        if self.newest(true) == copy {
            Ok(())
        } else {
            Err("a cut would take a removed host's copy")
        }
    }

    /// A new cluster begins with the logs, and knows of no last resort.
    fn descend(&mut self, fate: Fate) {
        let is_in_doubt = self.is_in_doubt() && self.flaw != Some(Flaw::DoubtIsNotInherited);
        let fate = if is_in_doubt { Fate::InDoubt } else { fate };
        let highest =
            if self.flaw == Some(Flaw::NumbersAreNotInherited) { 0 } else { self.newest(true).0 };
        for (clock, decree) in (0..).zip(&mut self.decrees) {
            *decree = NameService { clock, ..Service::inherit(decree, fate, highest) };
        }
        self.changes = self.decrees.len() as u64;
        self.hosts.iter_mut().for_each(|it| (it.last_resort, it.copies[1]) = (0, None));
    }
}

/// Tries every history of so many steps.
fn explore(world: &World, depth: u32) -> Result<(), String> {
    for step in world.steps().into_iter().filter(|_| depth > 0) {
        let mut next = world.clone();
        let result = next.step(step).map_err(String::from).and_then(|()| explore(&next, depth - 1));
        result.map_err(|why| format!("{step:?}, {why}"))?;
    }
    Ok(())
}

/// Tries long histories, always the same ones.
fn wander(flaw: Option<Flaw>) -> Result<(), String> {
    for seed in 0..20_000 {
        let (mut dice, mut world, mut steps) =
            (SmallRng::seed_from_u64(seed), World::new(flaw), Vec::new());
        for _ in 0..40 {
            // Most histories would otherwise be spent in doubt.
            let mut choices = world.steps();
            choices.extend(
                choices
                    .clone()
                    .iter()
                    .filter(|it| matches!(it, Step::Open(_) | Step::Consent | Step::Remove(_)))
                    .flat_map(|&it| [it; 4]),
            );
            steps.push(*choices.choose(&mut dice).unwrap());
            world.step(steps[steps.len() - 1]).map_err(|why| format!("{steps:?}: {why}"))?;
        }
    }
    Ok(())
}

#[test]
fn no_old_copy_opens_unasked_or_outranks_the_newest_and_no_sound_service_closes() {
    explore(&World::new(None), 6).unwrap();
    wander(None).unwrap();
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for (flaw, harm) in [
        (Flaw::AnswersLackTheLastResort, "opened unasked"),
        (Flaw::DoubtIsNotInherited, "opened unasked"),
        (Flaw::NumbersAreNotInherited, "a removed host's copy"),
    ] {
        let history = wander(Some(flaw)).unwrap_err();
        assert!(history.contains(harm), "{history}");
    }
}
