//! Looks up the peers' DNS names on other threads, so that the event loop never waits for a name server.
//!
//! A dial takes the last answer, and asks again for the next dial. The answers are kept in a file, so a
//! fleet that has run before starts without its name server. A wrong address does no harm, since a peer
//! is known by its certificate.

use std::{
    collections::BTreeMap,
    fs, io,
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::Poll,
    thread,
    time::Duration,
};

use amalgam_core::Time;

use crate::{Address, durably};

/// The least time between two lookups of one name, and the most that a dial waits for the first.
const LOOKUP_PAUSE: Duration = Duration::from_millis(500);

/// So many lookups may be under way.
const THREADS_MAX: usize = 32;

type Answers = BTreeMap<String, Vec<IpAddr>>;

pub struct Names {
    shared: Arc<Shared>,
    lookups: BTreeMap<String, Lookup>,
}

struct Shared {
    answers: Mutex<Answers>,
    /// Locked while it is written.
    file: Mutex<PathBuf>,
}

struct Lookup {
    first_wanted_at: Time,
    next_at: Time,
    thread: Option<thread::JoinHandle<()>>,
}

impl Names {
    /// A file that is missing or damaged only means that the name server must answer.
    pub fn load(file: PathBuf) -> Self {
        let answers = toml::from_str(&fs::read_to_string(&file).unwrap_or_default());
        let shared = Shared { answers: Mutex::new(answers.unwrap_or_default()), file: file.into() };
        Self { shared: shared.into(), lookups: BTreeMap::new() }
    }

    /// Where to dial. If the name has several addresses, each `attempt` takes the next.
    pub fn resolve(
        &mut self,
        address: &Address,
        attempt: u64,
        now: Time,
    ) -> Poll<io::Result<SocketAddr>> {
        let (name, port) = match address {
            Address::Ip(socket) => return Poll::Ready(Ok(*socket)),
            Address::Name(name, port) => (name, *port),
        };
        let first = Lookup { first_wanted_at: now, next_at: now, thread: None };
        let lookup = self.lookups.entry(name.clone()).or_insert(first);
        lookup.thread.take_if(|thread| thread.is_finished());
        let has_room = Arc::strong_count(&self.shared) <= THREADS_MAX;
        if lookup.thread.is_none() && lookup.next_at <= now && has_room {
            let (shared, address) = (Arc::clone(&self.shared), address.clone());
            lookup.thread = thread::Builder::new().spawn(move || shared.look_up(&address)).ok();
            lookup.next_at = now + LOOKUP_PAUSE;
        }
        match lock(&self.shared.answers).get(name).filter(|ips| !ips.is_empty()) {
            Some(ips) => Poll::Ready(Ok((ips[attempt as usize % ips.len()], port).into())),
            None if now.since(lookup.first_wanted_at) < LOOKUP_PAUSE => Poll::Pending,
            None => Poll::Ready(Err(io::Error::other(format!("cannot find the machine {name}")))),
        }
    }
}

impl Shared {
    fn look_up(&self, address: &Address) {
        let Ok(found) = address.look_up() else { return };
        let mut ips = Vec::from_iter(found.iter().map(SocketAddr::ip));
        ips.sort_unstable();
        if lock(&self.answers).insert(address.machine(), ips.clone()) == Some(ips) {
            return;
        }
        let file = lock(&self.file);
        let answers = lock(&self.answers).clone();
        let write = || durably::write(&file, &toml::to_string(&answers)?, durably::PUBLIC);
        if let Err(error) = write() {
            tracing::warn!("the next start will need the name server: {error:#}");
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
