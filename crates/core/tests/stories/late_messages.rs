//! Any message of host 0's group may come again at any later time, in another run or epoch.

use std::{cell::RefCell, rc::Rc};

use amalgam_core::{Input, Placement, log::MemoryStorage};
use amalgam_wire::{HostId, peer::Message};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::{old_epochs::commit, stage::Stage};

const HOSTS: u32 = 8;

struct Play {
    stage: Stage,
    rng: SmallRng,
    sent: Rc<RefCell<Vec<(HostId, HostId, Message)>>>,
}

impl Play {
    fn cut_off(&mut self, host: Option<HostId>) {
        let sent = self.sent.clone();
        self.stage.lose(move |from, to, message| {
            if matches!(message, Message::Replica(it) if it.group == 0) {
                sent.borrow_mut().push((from, to, message.clone()));
            }
            host.is_some_and(|host| [from, to].contains(&host))
        });
    }

    /// Only `unlucky` gets a bad disk.
    fn strike(&mut self, unlucky: HostId, backup: &MemoryStorage) {
        let Self { stage, rng, .. } = self;
        let (host, now) = (rng.random_range(0..HOSTS), stage.now);
        match rng.random_range(0..14) {
            0 => stage.lose_power([host]),
            1 => stage.restart_daemon(host),
            2 => {
                stage.put_disk(
                    unlucky,
                    if rng.random() { backup.clone() } else { Default::default() },
                );
                stage.lose_power([unlucky]);
            }
            3 | 4 => _ = stage.host(0).move_guardian(now, 0, host, None),
            5 => _ = stage.host(0).add_guardian(now, 0, Some(host)),
            6 => self.cut_off(Some(host)),
            7 => self.cut_off(None),
            8 | 9 => stage.pass_ms(rng.random_range(0..400)),
            _ => {}
        }
    }

    fn turn_with_repeats(&mut self) {
        for latest in [20, 80, usize::MAX] {
            let (sent, now) = (self.sent.borrow(), self.stage.now);
            let (from, to, message) =
                sent[sent.len().saturating_sub(latest)..].choose(&mut self.rng).unwrap();
            self.stage.host(*to).handle(now, Input::Message(*from, message.clone()));
        }
        self.stage.crawl_ms(1, 1);
    }
}

#[test]
fn messages_of_earlier_runs_and_epochs_stop_no_host_and_lose_no_commit() {
    for seed in 0..16 {
        let map = Placement::ring(HOSTS, [4, 6][seed as usize % 2]);
        let stage = Stage::with(HOSTS, |config| config.placement = map.clone());
        let mut play = Play { stage, rng: SmallRng::seed_from_u64(seed), sent: Rc::default() };
        play.cut_off(None);
        for commits in 1..=8 {
            commit(&mut play.stage);
            let unlucky = play.rng.random_range(0..HOSTS);
            let backup = play.stage.backup(unlucky);
            for _ in 0..25 {
                play.strike(unlucky, &backup);
                (0..play.rng.random_range(0..12)).for_each(|_| play.turn_with_repeats());
            }
            play.cut_off(None);
            let stage = &mut play.stage;
            stage.pass_ms(6000);
            assert!((0..HOSTS).all(|it| stage.host(it).replicas().is_caught_up()), "seed {seed}");
            let server = stage.server(0, "stock");
            assert_eq!(stage.records(server).len(), commits, "seed {seed}");
            stage.kill(server);
        }
    }
}
