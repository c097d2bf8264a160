//! The connections that transactions use, given out in order of arrival, but first to those in a cycle.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use amalgam::TxnId;
use tokio::sync::oneshot;

use crate::{
    adapter::Adapter,
    connection::{Address, Connection, Trouble},
    history, lock,
};

/// A connection that has been idle for longer must answer `BEGIN` before a transaction relies on it.
const FRESH: Duration = Duration::from_millis(10);

pub struct Pool {
    pub size: usize,
    address: Address,
    seats: Arc<Mutex<Seats>>,
    /// Each with the time of its last answer.
    idle: Mutex<Vec<(Connection, Instant)>>,
}

struct Seats {
    free: usize,
    queue: VecDeque<(TxnId, oneshot::Sender<Seat>)>,
}

/// The right to one connection, which passes on when this is dropped.
pub struct Seat(Option<Arc<Mutex<Seats>>>);

/// A connection in use. Dropping it closes the connection, which is always safe.
pub struct Loan {
    pub connection: Connection,
    _seat: Seat,
}

impl Pool {
    pub fn new(address: Address, size: usize) -> Self {
        let seats = Arc::new(Mutex::new(Seats { free: size, queue: VecDeque::new() }));
        Self { size, address, seats, idle: Mutex::default() }
    }

    pub async fn seat(&self, txn: TxnId) -> Seat {
        let (sender, seat) = oneshot::channel();
        {
            let mut seats = lock(&self.seats);
            if seats.free > 0 {
                seats.free -= 1;
                return Seat(Some(self.seats.clone()));
            }
            seats.queue.retain(|(_, waiter)| !waiter.is_closed());
            seats.queue.push_back((txn, sender));
        }
        seat.await.expect("the pool drops no waiter")
    }

    /// Moves these to the front of the queue.
    pub fn prefer(&self, txns: &[TxnId]) {
        if !txns.is_empty() {
            lock(&self.seats).queue.make_contiguous().sort_by_key(|(txn, _)| !txns.contains(txn));
        }
    }

    /// Begins a transaction of PostgreSQL's. `keyed` is its first statement, if that has the shape of a keyed one.
    pub async fn begin(
        &self,
        _seat: Seat,
        adapter: &Adapter,
        keyed: Option<&str>,
    ) -> Result<Loan, Trouble> {
        let idle = lock(&self.idle).pop();
        if let Some((connection, since)) = idle {
            let is_put_off =
                since.elapsed() < FRESH && keyed.is_some_and(|it| connection.put_off_begin(it));
            if is_put_off || connection.begin(adapter.locks_reads).await.is_ok() {
                return Ok(Loan { connection, _seat });
            }
            // PostgreSQL has restarted, most likely.
            lock(&self.idle).clear();
        }
        let connection = self.address.connect().await?;
        adapter.quit_orphans(&connection).await?;
        history::verify(adapter, &connection).await?;
        connection.begin(adapter.locks_reads).await?;
        Ok(Loan { connection, _seat })
    }

    /// Keeps a connection that is known to be outside any transaction.
    pub fn give_back(&self, loan: Loan) {
        lock(&self.idle).push((loan.connection, Instant::now()));
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let Some(shared) = self.0.take() else { return };
        loop {
            let mut seats = lock(&shared);
            let Some((_, waiter)) = seats.queue.pop_front() else { return seats.free += 1 };
            drop(seats);
            match waiter.send(Self(Some(shared.clone()))) {
                Ok(()) => return,
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}
