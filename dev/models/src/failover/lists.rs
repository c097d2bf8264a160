//! Changes to a service's list of candidates.
//!
//! The claim is that of [`super::claim`], with the fence and the import as one step. The map is left out, since
//! nothing may rest on it: any host may claim, ask any other, and wish for any list at any time.

use stateright::{Model, Property};

use super::world::{require, spend};

const HOSTS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    OnlyTheServingHostChangesIt,
    /// And not only those on the list of the host's own copy.
    AskTheNewestList,
    OnlyAListedHostClaims,
    ADiscardedCopyKeepsItsList,
    /// And not its map, which may have gone back.
    TheLedgerClosesTheFirstHost,
}

/// A set of hosts, one bit for each.
type List = u8;

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct ServiceCopy {
    number: u8,
    list: List,
    /// How many commits it has. None once it is discarded.
    commits: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Role {
    #[default]
    Standby,
    /// With each answer so far, which may be that the host has no copy.
    Claiming([Option<Option<ServiceCopy>>; HOSTS]),
    Serving,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct World {
    /// The first host's plain server is copy 0, which no answer shows.
    copies: [Option<ServiceCopy>; HOSTS],
    roles: [Role; HOSTS],
    commits: u8,
    claims_left: u8,
    changes_left: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Restart,
    Claim,
    Ask(usize),
    Open,
    Change(List),
    Discard,
}

#[derive(Debug)]
struct Lists {
    without: Option<Rule>,
}

impl Lists {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The host commits once each time that it opens, so every other copy is then stale.
    fn open(&self, world: &mut World, host: usize) -> Option<()> {
        let Role::Claiming(heard) = world.roles[host] else { return None };
        let own = world.copies[host];
        let newest = heard.into_iter().flatten().flatten().chain(own).max_by_key(|it| it.number)?;
        let needed = own.filter(|_| !self.keeps(Rule::AskTheNewestList)).unwrap_or(newest).list;
        require((0..HOSTS).all(|it| it == host || needed & 1 << it == 0 || heard[it].is_some()))?;
        require(newest.list & 1 << host != 0 || !self.keeps(Rule::OnlyAListedHostClaims))?;
        let (number, commits) =
            (newest.number + u8::from(own != Some(newest)), newest.commits? + 1);
        world.copies[host] = Some(ServiceCopy { number, commits: Some(commits), ..newest });
        world.roles[host] = Role::Serving;
        world.commits += 1;
        Some(())
    }
}

impl Model for Lists {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        let mut world = World { claims_left: 4, changes_left: 3, ..World::default() };
        world.copies[0] = Some(ServiceCopy { number: 0, list: 1, commits: Some(0) });
        world.roles[0] = Role::Serving;
        vec![world]
    }

    fn actions(&self, _: &World, actions: &mut Vec<(usize, Step)>) {
        for host in 0..HOSTS {
            let asks = (0..HOSTS).filter(|&it| it != host).map(Step::Ask);
            let changes = (0..1 << HOSTS).filter(|list| list & 1 << host != 0).map(Step::Change);
            let rest = [Step::Restart, Step::Claim, Step::Open, Step::Discard];
            actions.extend(asks.chain(changes).chain(rest).map(|step| (host, step)));
        }
    }

    fn next_state(&self, old: &World, (host, step): (usize, Step)) -> Option<World> {
        let (mut world, own) = (old.clone(), old.copies[host]);
        match step {
            Step::Restart => {
                let is_unaware = host == 0 && !self.keeps(Rule::TheLedgerClosesTheFirstHost);
                let is_plain = own.is_some_and(|it| it.number == 0 || is_unaware);
                world.roles[host] = if is_plain { Role::Serving } else { Role::Standby };
            }
            Step::Claim => {
                require(old.roles[host] != Role::Serving)?;
                spend(&mut world.claims_left)?;
                world.roles[host] = Role::Claiming([None; HOSTS]);
            }
            Step::Ask(other) => {
                let Role::Claiming(heard) = &mut world.roles[host] else { return None };
                heard[other] = Some(old.copies[other].filter(|it| it.number > 0));
                if old.copies[other].is_none_or(|it| it.number > 0) {
                    world.roles[other] = Role::Standby;
                }
            }
            Step::Open => self.open(&mut world, host)?,
            Step::Change(list) => {
                let serves = old.roles[host] == Role::Serving;
                require(serves || !self.keeps(Rule::OnlyTheServingHostChangesIt))?;
                spend(&mut world.changes_left)?;
                world.copies[host] = Some(ServiceCopy { number: own?.number + 1, list, ..own? });
            }
            Step::Discard => {
                let own = own?;
                require(old.roles[host] == Role::Standby)?;
                require(old.copies.iter().flatten().any(|it| it.number > own.number))?;
                let rest = ServiceCopy { commits: None, ..own };
                world.copies[host] = self.keeps(Rule::ADiscardedCopyKeepsItsList).then_some(rest);
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a host that serves has every commit", |_, it: &World| {
                let mut serving = (0..HOSTS).filter(|&host| it.roles[host] == Role::Serving);
                serving
                    .all(|host| it.copies[host].and_then(|copy| copy.commits) == Some(it.commits))
            }),
            Property::sometimes(
                "the service fails over after its first host has left",
                |_, it: &World| {
                    let lists = it.copies.map(|copy| copy.map(|copy| copy.list));
                    it.roles[2] == Role::Serving && lists == [Some(0b011), Some(0b110), Some(0b110)]
                },
            ),
        ]
    }
}

#[test]
fn no_commit_is_lost_while_the_list_of_candidates_changes() {
    use Rule::*;
    assert_eq!(crate::broken_property(Lists { without: None }), None);
    for rule in [
        OnlyTheServingHostChangesIt,
        AskTheNewestList,
        OnlyAListedHostClaims,
        ADiscardedCopyKeepsItsList,
        TheLedgerClosesTheFirstHost,
    ] {
        assert!(
            crate::broken_property(Lists { without: Some(rule) }).is_some(),
            "without {rule:?}"
        );
    }
}
