//! An election, as one step. It knows nothing of proofs or of lost memory.

use super::{
    env::{Env, narrate},
    log::{Log, Record},
    replica::{MEMBERS, Replica},
    rules::Rule,
};

pub struct Election<'a> {
    voters: Vec<&'a mut Replica>,
    opening: Log,
}

impl<'a> Election<'a> {
    /// Picks three voters, and the log that the new term continues. `voters` lacks the ward's replica
    /// if its machine is lost.
    pub fn new(mut voters: Vec<&'a mut Replica>, env: &mut Env) -> Self {
        let absent = (voters.len() == MEMBERS).then(|| voters.remove(env.dice.below(MEMBERS)));
        let logs = || voters.iter().map(|voter| &voter.memory);
        let mut best = logs().max_by_key(|log| log.position).expect("there are voters").clone();
        if logs().any(|log| log.is_fork_of(&best)) {
            // The ward was rolled back. Whatever was forced is on two of its guardians.
            voters.extend(absent);
            voters.retain(|voter| voter.member != 0);
            let shared = |(a, b): (usize, usize)| voters[a].memory.common_prefix(&voters[b].memory);
            let longest =
                [(0, 1), (0, 2), (1, 2)].map(shared).into_iter().max_by_key(|log| log.position);
            best = longest.expect("there are pairs").clone();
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

    /// All have voted, but at most two store the term's first entry.
    pub fn fail(self, env: &mut Env) {
        narrate!(env, "that election fails");
        let storing = [env.dice.below(MEMBERS), env.dice.below(MEMBERS)];
        for voter in self.voters {
            voter.vote(self.opening.position.term);
            if storing.contains(&voter.member) {
                voter.open(&self.opening);
            }
        }
    }
}
