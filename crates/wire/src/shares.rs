//! Who gives way when something that many users' transactions share is used up.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{HostId, Time, TxnId};

/// Counting looks at every holder, so one count serves all newcomers for this long.
const COUNT_LIFE: Duration = Duration::from_millis(250);
/// Among near equals the newcomer gives way, so an even overload aborts no work that is under way.
const USER_FACTOR: usize = 2;
const TXN_FACTOR: usize = 4;

/// What one transaction holds, or asks for.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    /// The transaction.
    pub txn: TxnId,
    /// Who began it, on its birth host.
    pub user: u32,
    /// In any unit.
    pub amount: usize,
}

type User = (HostId, u32);

/// A recent count of who holds how much.
#[derive(Debug)]
pub struct Shares {
    counted_at: Time,
    txns: BTreeMap<TxnId, usize>,
    users: BTreeMap<User, Holdings>,
    users_by_total: BTreeSet<(usize, User)>,
}

#[derive(Debug, Default)]
struct Holdings {
    total: usize,
    by_amount: BTreeSet<(usize, TxnId)>,
}

impl Shares {
    /// A transaction's shares add up.
    pub fn count(now: Time, all: impl IntoIterator<Item = Share>) -> Self {
        let (txns, users, users_by_total) = Default::default();
        let mut shares = Self { counted_at: now, txns, users, users_by_total };
        all.into_iter().for_each(|share| shares.add(share));
        shares
    }

    /// Whether it may still be used.
    pub fn is_fresh(&self, now: Time) -> bool {
        now.since(self.counted_at) < COUNT_LIFE
    }

    /// Takes out the next transaction that must be aborted to make room for a newcomer: the largest of a user
    /// who holds far more than the newcomer's, or else a far larger one of the same user. If there is none, the
    /// newcomer must give way.
    pub fn displace(&mut self, newcomer: Share) -> Option<TxnId> {
        let own = (newcomer.txn.birth, newcomer.user);
        let of_user = self.users.get(&own).map_or(0, |it| it.total) + newcomer.amount;
        let of_txn = self.txns.get(&newcomer.txn).unwrap_or(&0) + newcomer.amount;
        let &(most, greediest) = self.users_by_total.last()?;
        let (user, least) =
            if most > USER_FACTOR * of_user { (greediest, 0) } else { (own, TXN_FACTOR * of_txn) };
        let &(_, txn) = self.users.get(&user)?.by_amount.last().filter(|it| it.0 > least)?;
        self.set(user, txn, 0);
        Some(txn)
    }

    /// Counts a newcomer that has got its room.
    pub fn add(&mut self, Share { txn, user, amount }: Share) {
        self.set((txn.birth, user), txn, self.txns.get(&txn).unwrap_or(&0) + amount);
    }

    fn set(&mut self, user: User, txn: TxnId, amount: usize) {
        let before = self.txns.insert(txn, amount).unwrap_or(0);
        let holdings = self.users.entry(user).or_default();
        self.users_by_total.remove(&(holdings.total, user));
        if holdings.by_amount.remove(&(before, txn)) {
            holdings.total -= before;
        }
        holdings.by_amount.insert((amount, txn));
        holdings.total += amount;
        self.users_by_total.insert((holdings.total, user));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn share(user: u32, sequence: u64, amount: usize) -> Share {
        Share { txn: TxnId { birth: 0, term: 1, sequence }, user, amount }
    }

    #[test]
    fn a_user_with_many_small_transactions_gives_way_to_another_users_larger_one() {
        let mut shares = Shares::count(Time(0), (0..100).map(|it| share(7, it, 1)));
        assert_eq!(shares.displace(share(7, 100, 1)), None);
        let displaced = [(); 2].map(|()| shares.displace(share(8, 101, 5)).unwrap().sequence);
        assert_eq!(displaced, [99, 98]);
    }

    #[test]
    fn of_one_users_transactions_only_a_far_larger_one_gives_way() {
        let mut shares = Shares::count(Time(0), [share(7, 1, 50), share(7, 2, 3), share(7, 1, 50)]);
        assert_eq!(shares.displace(share(7, 1, 1)), None);
        assert_eq!(shares.displace(share(7, 3, 1)).unwrap().sequence, 1);
        assert_eq!(shares.displace(share(7, 3, 1)), None);
    }
}
