//! Links between this release and the next.

use amalgam_wire::PEER_VERSION;

use super::*;

const NEXT: u32 = PEER_VERSION + 1;

impl End {
    fn finalize(&mut self) {
        self.links.require(NEXT, &mut self.turn);
    }

    fn let_redial(&mut self) {
        self.turn.now = self.turn.now + REDIAL_PAUSE;
    }
}

#[test]
fn a_host_of_the_previous_release_is_linked_until_the_upgrade_is_finalized() {
    let directory = tempfile::tempdir().unwrap();
    let configs = cluster(directory.path(), 2);
    for (new, old) in [(0, 1), (1, 0)] {
        let mut ends = Vec::from_iter(configs.iter().map(End::start));
        ends[new].links.versions.highest = NEXT;
        ends[new].say(old as HostId, 1);
        run_until(&mut ends, |ends| ends[old].heard.len() == 1);

        ends[new].finalize();
        run_until(&mut ends, |ends| ends.iter().all(|end| end.losses == 1));
        for (from, to) in [(new, old), (old, new)] {
            ends.iter_mut().for_each(End::let_redial);
            let losses = ends[from].losses;
            ends[from].say(to as HostId, 2);
            run_until(&mut ends, |ends| ends[from].losses > losses);
        }
        assert_eq!((ends[new].heard.len(), ends[old].heard.len()), (0, 1));
    }
}

#[test]
fn a_host_that_missed_the_upgrade_hears_nothing_until_it_requires_it_too() {
    let directory = tempfile::tempdir().unwrap();
    let mut ends = Vec::from_iter(cluster(directory.path(), 2).iter().map(End::start));
    ends.iter_mut().for_each(|end| end.links.versions.highest = NEXT);
    ends[0].finalize();
    ends[0].say(1, 1);
    ends[0].links.gossip(1, amalgam_wire::fleet::Decrees::default());
    run_until(&mut ends, |ends| !ends[1].links.mail.is_empty());

    ends[1].finalize();
    run_until(&mut ends, |ends| ends.iter().all(|end| end.losses == 1));
    ends.iter_mut().for_each(End::let_redial);
    ends[0].say(1, 2);
    run_until(&mut ends, |ends| !ends[1].heard.is_empty());
    assert_eq!(ends[1].heard, [(0, 2)]);
}
