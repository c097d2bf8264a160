//! The connections that transactions use, given out in order of arrival, but first to those in a cycle.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use amalgam::TxnId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::{
    adapter::Adapter,
    connection::{Address, Connection, Trouble},
    history, lock,
};

/// A connection that has been idle for longer must answer `BEGIN` before a transaction relies on it.
const FRESH: Duration = Duration::from_millis(10);

/// Work that joins nothing waits this long for a seat before it tries for the spare one too.
const SPARE_AFTER: Duration = Duration::from_secs(1);

/// A new connection waits this long for the one before it.
const DIAL_PATIENCE: Duration = Duration::from_secs(1);

pub struct Pool {
    pub size: usize,
    address: Address,
    seats: Arc<Mutex<Seats>>,
    /// For [`Spare::Late`] and for [`Spare::AtOnce`].
    spares: [Arc<Semaphore>; 2],
    /// A backend costs as much CPU as many transactions. So one is made at a time, and the next may find one idle.
    dialing: Semaphore,
    /// Each with the time of its last answer.
    idle: Mutex<Vec<(Connection, Instant)>>,
}

/// When work may take a seat beyond the pool's size. All others may be held by transactions that wait for a response
/// which needs this work, and the detector cannot see that.
#[derive(Clone, Copy, PartialEq)]
pub enum Spare {
    None,
    /// It joins nothing, and may wait for locks.
    Late,
    /// It uses no table, as when a driver sets up or tests a connection. Each request of a transaction may need that.
    AtOnce,
}

struct Seats {
    free: usize,
    queue: VecDeque<(TxnId, oneshot::Sender<Seat>)>,
}

/// The right to one connection, which passes on when this is dropped.
pub struct Seat {
    seats: Option<Arc<Mutex<Seats>>>,
    spare: Option<OwnedSemaphorePermit>,
}

impl Seat {
    fn among(seats: &Arc<Mutex<Seats>>) -> Self {
        Self { seats: Some(seats.clone()), spare: None }
    }

    pub fn is_spare(&self) -> bool {
        self.spare.is_some()
    }
}

/// A connection in use. Dropping it closes the connection, which is always safe.
pub struct Loan {
    pub connection: Connection,
    seat: Seat,
}

impl Pool {
    pub fn new(address: Address, size: usize) -> Self {
        let seats = Arc::new(Mutex::new(Seats { free: size, queue: VecDeque::new() }));
        Self {
            size,
            address,
            seats,
            spares: [(); 2].map(|()| Arc::new(Semaphore::new(1))),
            dialing: Semaphore::new(1),
            idle: Mutex::default(),
        }
    }

    pub async fn seat(&self, txn: TxnId, kind: Spare) -> Seat {
        let spare = async {
            if kind == Spare::Late {
                tokio::time::sleep(SPARE_AFTER).await;
            }
            let spare = self.spares[usize::from(kind == Spare::AtOnce)].clone();
            Seat { seats: None, spare: spare.acquire_owned().await.ok() }
        };
        tokio::select! {
            biased;
            seat = self.queue(txn) => seat,
            seat = spare, if kind != Spare::None => seat,
        }
    }

    async fn queue(&self, txn: TxnId) -> Seat {
        let (sender, seat) = oneshot::channel();
        {
            let mut seats = lock(&self.seats);
            if seats.free > 0 {
                seats.free -= 1;
                return Seat::among(&self.seats);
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
        seat: Seat,
        adapter: &Adapter,
        keyed: Option<&str>,
    ) -> Result<Loan, Trouble> {
        let (mut idle, mut turn) = (self.take_idle(), None);
        if idle.is_none() {
            turn = tokio::time::timeout(DIAL_PATIENCE, self.dialing.acquire()).await.ok();
            idle = self.take_idle();
        }
        if let Some((connection, since)) = idle {
            drop(turn.take());
            let is_put_off =
                since.elapsed() < FRESH && keyed.is_some_and(|it| connection.put_off_begin(it));
            if is_put_off || connection.begin(adapter.locks_reads).await.is_ok() {
                return Ok(Loan { connection, seat });
            }
            // PostgreSQL has restarted, most likely.
            lock(&self.idle).clear();
        }
        let connection = self.address.connect().await?;
        adapter.quit_orphans(&connection).await?;
        history::verify(adapter, &connection).await?;
        connection.begin(adapter.locks_reads).await?;
        Ok(Loan { connection, seat })
    }

    /// The one that was used last.
    fn take_idle(&self) -> Option<(Connection, Instant)> {
        let idle = &mut *lock(&self.idle);
        idle.retain(|it| it.0.is_up_to_date());
        idle.pop()
    }

    /// Keeps a connection that is known to be outside any transaction.
    pub async fn give_back(&self, loan: Loan) {
        // One is kept for a spare seat, since a new backend for each request would be a queue of its own.
        let is_wanted = !loan.seat.is_spare() || lock(&self.idle).is_empty();
        if is_wanted && loan.connection.reset().await {
            lock(&self.idle).push((loan.connection, Instant::now()));
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let Some(shared) = self.seats.take() else { return };
        loop {
            let mut seats = lock(&shared);
            let Some((_, waiter)) = seats.queue.pop_front() else { return seats.free += 1 };
            drop(seats);
            match waiter.send(Self::among(&shared)) {
                Ok(()) => return,
                Err(mut unwanted) => unwanted.seats = None,
            }
        }
    }
}
