//! The confirmation of a deadlock, racing with waits that come and go and with other aborts.
//!
//! Transaction `i` holds lock `i` until it lets go, and may wait for the next lock in a ring. Every root and every
//! lock table is on a host of its own, so each is read at a different instant. The search sees
//! only the detectors' copies of the waits, which may be of any age. A server vouches for a wait and for the
//! hold that it waits for apart, since either may be paired with an outsider's claim in a question.

use stateright::{Model, Property};

const WAITS_MAX: u8 = 2;
const NO_PHANTOM: &str = "a victim was in a real cycle";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AskAboutWaits,
    AskAboutHolds,
    AskRoots,
    /// And not the detector's copy of it.
    AskTheTableItself,
    /// A later wait between the same two transactions is another edge.
    CompareIds,
    /// No question is asked until the whole cycle has been seen.
    SearchFirst,
}

#[derive(Debug)]
struct Confirmation<const RING: usize> {
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Member {
    /// At its root. Its locks and waits go some time later.
    aborted: bool,
    /// A hold that has ended never returns under its id.
    has_let_go: bool,
    waits_begun: u8,
    /// The id of its wait: in the lock table, in the detector's copy, and as the search saw it.
    wait: Option<u8>,
    reported: Option<u8>,
    seen: Option<u8>,
    wait_confirmed: bool,
    /// That of the next member, for which it waits.
    hold_confirmed: bool,
    root_confirmed: bool,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct Ring<const RING: usize> {
    members: [Member; RING],
    cycle_was_real: bool,
    victim_aborted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Wait,
    StopWaiting,
    Abort,
    Unlock,
    Report,
    Search,
    ConfirmWait,
    ConfirmHold,
    ConfirmRoot,
    AbortAsVictim,
}

impl<const RING: usize> Confirmation<RING> {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_confirmed(&self, member: &Member) -> bool {
        member.seen.is_some()
            && (member.wait_confirmed || !self.keeps(Rule::AskAboutWaits))
            && (member.hold_confirmed || !self.keeps(Rule::AskAboutHolds))
            && (member.root_confirmed || !self.keeps(Rule::AskRoots))
    }
}

impl<const RING: usize> Model for Confirmation<RING> {
    type State = Ring<RING>;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<Self::State> {
        vec![Ring {
            members: [Member::default(); RING],
            cycle_was_real: false,
            victim_aborted: false,
        }]
    }

    fn actions(&self, ring: &Self::State, actions: &mut Vec<(usize, Step)>) {
        use Step::*;
        let steps = [
            Wait,
            StopWaiting,
            Abort,
            Unlock,
            Report,
            Search,
            ConfirmWait,
            ConfirmHold,
            ConfirmRoot,
        ];
        let all = (0..RING).flat_map(|member| steps.map(|step| (member, step)));
        // No victim is false once the cycle has been real. From then on one way to a victim is enough.
        let leads_to_a_victim = |&(member, step): &(usize, Step)| {
            let is_next = ring.members.iter().position(|it| !self.is_confirmed(it)) == Some(member);
            matches!(step, Report | Search)
                || (is_next && matches!(step, ConfirmWait | ConfirmHold | ConfirmRoot))
        };
        actions.extend(all.filter(|it| !ring.cycle_was_real || leads_to_a_victim(it)));
        actions.push((0, AbortAsVictim));
    }

    fn next_state(&self, old: &Self::State, (index, step): (usize, Step)) -> Option<Self::State> {
        let mut ring = old.clone();
        let next_is_held = !old.members[(index + 1) % RING].has_let_go;
        let all_seen = old.members.iter().all(|member| member.seen.is_some());
        let may_confirm = all_seen || !self.keeps(Rule::SearchFirst);
        let me = &mut ring.members[index];
        match step {
            // The call may have been on its way when the root aborted.
            Step::Wait if next_is_held && me.wait.is_none() && me.waits_begun < WAITS_MAX => {
                me.wait = Some(me.waits_begun);
                me.waits_begun += 1;
            }
            Step::StopWaiting => me.wait = None,
            Step::Abort => me.aborted = true,
            // Whoever waits for it may go on waiting, for an outsider.
            Step::Unlock => me.has_let_go = true,
            Step::Report => me.reported = me.wait,
            Step::Search if me.seen.is_none() => me.seen = me.reported,
            Step::ConfirmWait if may_confirm && me.seen.is_some() => {
                let now = if self.keeps(Rule::AskTheTableItself) { me.wait } else { me.reported };
                me.wait_confirmed |=
                    now == me.seen || !self.keeps(Rule::CompareIds) && now.is_some();
            }
            Step::ConfirmHold if may_confirm && next_is_held => me.hold_confirmed = true,
            Step::ConfirmRoot if may_confirm && !me.aborted => me.root_confirmed = true,
            Step::AbortAsVictim if !me.aborted => {
                ring.victim_aborted = old.members.iter().all(|member| self.is_confirmed(member));
                me.aborted = ring.victim_aborted;
            }
            _ => return None,
        }
        if self.keeps(Rule::AskTheTableItself) && ring.members[index].seen.is_some() {
            // Nobody reads the copy again, and dropping it saves most of the states.
            ring.members[index].reported = None;
        }
        // What is confirmed ends at once. That is the worst that can happen, and saves most of the other states.
        let me = &mut ring.members[index];
        if me.wait_confirmed {
            (me.wait, me.reported, me.waits_begun) = (None, None, WAITS_MAX);
        }
        me.aborted |= me.root_confirmed && index > 0;
        ring.members[(index + 1) % RING].has_let_go |= ring.members[index].hold_confirmed;
        ring.cycle_was_real |=
            ring.members.iter().all(|it| it.wait.is_some() && !it.has_let_go && !it.aborted);
        Some(ring)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_PHANTOM, |_, it: &Self::State| {
                it.cycle_was_real || !it.victim_aborted
            }),
            Property::sometimes("there is a victim", |_, it: &Self::State| it.victim_aborted),
        ]
    }
}

#[test]
fn no_victim_is_innocent() {
    assert_eq!(crate::broken_property(Confirmation::<3> { without: None }), None);
}

#[test]
fn every_rule_is_needed() {
    use Rule::*;
    for rule in [AskAboutWaits, AskAboutHolds, AskRoots, AskTheTableItself, CompareIds, SearchFirst]
    {
        assert_eq!(
            crate::broken_property(Confirmation::<2> { without: Some(rule) }),
            Some(NO_PHANTOM)
        );
    }
}
