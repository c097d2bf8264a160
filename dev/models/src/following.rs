//! A standby that imports a service's records ahead of time, and goes on from those when it claims the service.
//!
//! The `failover` model checks the claim, with an import that begins afresh. This one checks that a claim which goes
//! on from earlier imports ends with the same commits. Records have LSNs here, and are read one at a time.
//!
//! Each transaction writes one record under a lock of its own. A claim is *overtaken* when another host serves again.
//! The standby does not notice that and goes on writing, but its `Adopted` would be void.

use stateright::{Model, Property};

const TXNS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    FollowOnlyWhatIsDecided,
    /// A replica that lags takes an aborted record for an open one.
    ReadAsFarAsTheOutline,
    /// What a claim has settled may be wrong if the claim was overtaken.
    UnmarkBeforeDoubts,
    /// The source may log the same redo under another LSN.
    UnmarkBeforeCollectedRedo,
    MarkWithTheSource,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Record {
    txn: usize,
    /// None while it is open.
    is_committed: Option<bool>,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct Import {
    number: usize,
    /// The source's forced records when it began.
    outline: Vec<Record>,
    /// Of a claim: the transactions that had committed at its fence.
    parts: Option<Vec<usize>>,
    is_overtaken: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct World {
    /// By number: the forced records of each whole copy. The last is the source.
    copies: Vec<Vec<Record>>,
    /// The transactions whose records only the source's memory holds.
    unforced: Vec<usize>,
    /// The source has been deposed, and must recover before it serves.
    is_closed: bool,
    outcomes: Vec<Option<bool>>,
    /// The standby's records, and the number of the copy that they are marked as following.
    stream: Vec<Record>,
    follows: Option<usize>,
    import: Option<Import>,
    /// The standby serves, and had so many records before its claim.
    adopted: Option<usize>,
    resumed_at: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write,
    Force,
    Decide(usize, bool),
    LogEnd(usize),
    /// With its memory, the source proposes its unforced records again.
    Recover {
        has_memory: bool,
    },
    /// A third host takes the service over.
    MoveOn,
    Follow,
    Claim,
    /// A claim reads a later outline, and keeps the parts of its fence.
    Retry,
    Copy {
        from_a_laggard: bool,
    },
    Adopt,
}

#[derive(Debug)]
struct Following {
    without: Option<Rule>,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// The records with their fates, and then the redo that they lack.
fn settle(records: &[Record], parts: &[usize]) -> Vec<Record> {
    let fate = |it: &Record| Record {
        is_committed: it.is_committed.or(Some(parts.contains(&it.txn))),
        ..*it
    };
    let missing = parts.iter().filter(|&&txn| records.iter().all(|it| it.txn != txn));
    records
        .iter()
        .map(fate)
        .chain(missing.map(|&txn| Record { txn, is_committed: Some(true) }))
        .collect()
}

impl World {
    fn source(&mut self) -> &mut Vec<Record> {
        self.copies.last_mut().expect("there is always one")
    }

    fn commits(&self) -> Vec<usize> {
        (0..self.outcomes.len()).filter(|&txn| self.outcomes[txn] == Some(true)).collect()
    }

    fn fence(&mut self) -> Vec<usize> {
        self.outcomes.iter_mut().for_each(|it| _ = it.get_or_insert(false));
        self.commits()
    }

    fn force(&mut self) {
        let records = std::mem::take(&mut self.unforced).into_iter();
        self.source().extend(records.map(|txn| Record { txn, is_committed: None }));
    }

    /// What another host than the standby serves from now on.
    fn reopen(&mut self) -> Vec<Record> {
        (self.is_closed, self.unforced) = (false, Vec::new());
        self.import.iter_mut().for_each(|it| it.is_overtaken = true);
        let parts = self.fence();
        settle(self.source(), &parts)
    }
}

impl Following {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn begin(&self, world: &mut World, parts: Option<Vec<usize>>, is_overtaken: bool) {
        let (number, outline) = (world.copies.len() - 1, world.source().clone());
        let mark = Some(if self.keeps(Rule::MarkWithTheSource) { number } else { 0 });
        if world.follows != mark || world.stream.len() > outline.len() {
            world.stream.clear();
        }
        (world.follows, world.resumed_at) = (mark, world.stream.len());
        world.import = Some(Import { number, outline, parts, is_overtaken });
    }

    fn copy(&self, world: &mut World, from_a_laggard: bool) -> Option<()> {
        let (Import { number, outline, parts, .. }, lsn) =
            (world.import.as_ref()?, world.stream.len());
        let decided = outline.iter().take_while(|it| it.is_committed.is_some()).count();
        let mut record = match parts {
            Some(parts) => *settle(outline, parts).get(lsn)?,
            None => *outline
                .get(lsn)
                .filter(|_| lsn < decided || !self.keeps(Rule::FollowOnlyWhatIsDecided))?,
        };
        let unmark = match outline.get(lsn) {
            None => Rule::UnmarkBeforeCollectedRedo,
            Some(outlined) => {
                // The outline does not list the aborted records. The replica says which they are.
                let is_void =
                    world.copies[*number][lsn].is_committed == Some(false) && !from_a_laggard;
                let is_settled_as_aborted =
                    outlined.is_committed.is_none() && record.is_committed == Some(false);
                record.is_committed = Some(!is_void && !is_settled_as_aborted);
                Rule::UnmarkBeforeDoubts
            }
        };
        world.follows.take_if(|_| parts.is_some() && lsn >= decided && self.keeps(unmark));
        world.stream.push(record);
        Some(())
    }
}

impl Model for Following {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World { copies: vec![Vec::new()], ..World::default() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Write, Force, MoveOn, Follow, Claim, Retry, Adopt]);
        for yes in [false, true] {
            actions.extend([Recover { has_memory: yes }, Copy { from_a_laggard: yes }]);
            actions.extend((0..world.outcomes.len()).map(|txn| Decide(txn, yes)));
        }
        actions.extend((0..world.outcomes.len()).map(LogEnd));
    }

    fn next_state(&self, old: &World, action: Action) -> Option<World> {
        require(old.adopted.is_none())?;
        let mut world = old.clone();
        match action {
            Action::Write | Action::Force | Action::LogEnd(_) if world.is_closed => return None,
            Action::Write => {
                require(world.outcomes.len() < TXNS)?;
                world.unforced.push(world.outcomes.len());
                world.outcomes.push(None);
            }
            Action::Force => world.force(),
            Action::Decide(txn, commits) => _ = world.outcomes[txn].get_or_insert(commits),
            Action::LogEnd(txn) => {
                world.source().iter_mut().find(|it| it.txn == txn)?.is_committed = old.outcomes[txn]
            }
            Action::Recover { has_memory } => {
                if has_memory {
                    world.force();
                }
                *world.source() = world.reopen();
            }
            Action::MoveOn => {
                require(world.copies.len() < 2)?;
                let (unforced, copy) = (world.unforced.clone(), world.reopen());
                // The former host comes back with its memory, and the standby still takes it for the owner.
                world.unforced = unforced;
                world.force();
                *world.source() = world.reopen();
                self.begin(&mut world, None, true);
                world.copies.push(copy);
            }
            Action::Follow => self.begin(&mut world, None, true),
            Action::Claim => {
                let parts = world.fence();
                world.is_closed = true;
                self.begin(&mut world, Some(parts), false);
            }
            Action::Retry => {
                let Import { parts, is_overtaken, .. } = world.import.take()?;
                self.begin(&mut world, parts, is_overtaken);
            }
            Action::Copy { from_a_laggard } => {
                require(!from_a_laggard || !self.keeps(Rule::ReadAsFarAsTheOutline))?;
                self.copy(&mut world, from_a_laggard)?;
            }
            Action::Adopt => {
                let Import { outline, parts, is_overtaken, .. } = world.import.take()?;
                require(!is_overtaken && world.stream.len() == settle(&outline, &parts?).len())?;
                world.adopted = Some(world.resumed_at);
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "the standby serves every commit once, and nothing else",
                |_, it: &World| {
                    let committed = it.stream.iter().filter(|it| it.is_committed == Some(true));
                    it.adopted.is_none() || committed.map(|it| it.txn).eq(it.commits())
                },
            ),
            Property::sometimes("a claim goes on from what was followed", |_, it: &World| {
                it.adopted.is_some_and(|before| (1..it.stream.len()).contains(&before))
            }),
        ]
    }
}

#[test]
fn a_claim_may_go_on_from_the_decided_records_of_the_same_copy() {
    use Rule::*;
    assert_eq!(crate::broken_property(Following { without: None }), None);
    let rules = [
        FollowOnlyWhatIsDecided,
        ReadAsFarAsTheOutline,
        UnmarkBeforeDoubts,
        UnmarkBeforeCollectedRedo,
        MarkWithTheSource,
    ];
    for rule in rules {
        assert!(
            crate::broken_property(Following { without: Some(rule) }).is_some(),
            "without {rule:?}"
        );
    }
}
