//! An election, as one step. It knows nothing of proofs or of lost memory.

use super::{
    env::{Env, narrate},
    log::{Log, Record},
    replica::{Replica, is_quorum},
    rules::Rule,
};

pub struct Election<'a> {
    voters: Vec<&'a mut Replica>,
    opening: Log,
}

impl<'a> Election<'a> {
    /// Picks a quorum of voters, and the log that the new term continues. `voters` lacks the ward's replica
    /// if its machine is lost.
    pub fn new(mut voters: Vec<&'a mut Replica>, env: &mut Env) -> Self {
        let mut absent = Vec::new();
        while voters.len() > env.members / 2 + 1 {
            let at = env.dice.below(voters.len());
            let rest = voters.iter().map(|it| it.member).filter(|&it| it != voters[at].member);
            if is_quorum(rest, env) {
                absent.push(voters.remove(at));
            }
        }
        let logs = || voters.iter().map(|voter| &voter.memory);
        let mut best = logs().max_by_key(|log| log.position).expect("there are voters").clone();
        if logs().any(|log| log.is_fork_of(&best)) {
            // The ward was rolled back. Whatever was forced is on most of its guardians.
            voters.extend(absent);
            voters.retain(|voter| voter.member != 0);
            let shared_with_most = |log: &Log| {
                let mut shared =
                    Vec::from_iter(voters.iter().map(|other| log.common_prefix(&other.memory)));
                shared.sort_by_key(|log| log.position);
                shared[voters.len() / 2].clone()
            };
            let shared = voters.iter().map(|voter| shared_with_most(&voter.memory));
            best = shared.max_by_key(|log| log.position).expect("there are guardians");
        }

        let group = voters[0].group;
        let term = 1 + voters.iter().map(|voter| voter.term).max().expect("there are voters");
        let mut news = best.news;
        if env.has(Rule::NewTermIsNews) {
            news.add_term(group, term);
        }
        let members = voters.iter().map(|voter| voter.member);
        narrate!(
            env,
            "group {group}: {:?} elect {best:?} for term {term}",
            members.collect::<Vec<_>>()
        );
        Self { voters, opening: best.append(term, news, Record::Open, false) }
    }

    /// All voters store the term's first entry, which is then forced.
    pub fn complete(self) -> Log {
        self.voters.into_iter().for_each(|voter| voter.open(&self.opening));
        self.opening
    }

    /// All have voted, but at most half of the members store the term's first entry.
    pub fn fail(self, env: &mut Env) {
        narrate!(env, "that election fails");
        let storing = Vec::from_iter((0..env.members / 2).map(|_| env.dice.below(env.members)));
        for voter in self.voters {
            voter.vote(self.opening.position.term);
            if storing.contains(&voter.member) {
                voter.open(&self.opening);
            }
        }
    }
}
