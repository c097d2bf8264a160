//! Tells whether two connections may belong to one program, and so to one pool.

use std::{
    collections::BTreeMap,
    fs,
    net::{IpAddr, SocketAddr},
    sync::Mutex,
};

use nix::{errno::Errno, sys::signal::kill, unistd::Pid};
use tokio::sync::OnceCell;

use crate::lock;

/// The processes that were found last. They are searched first, since a service without a pool connects often.
static FOUND: Mutex<Vec<u32>> = Mutex::new(Vec::new());
const FOUND_MAX: usize = 32;

/// Where a client has come from.
#[derive(Default)]
pub struct Origin {
    /// What it has said at its login.
    pub login: BTreeMap<String, String>,
    /// Its end of a TCP connection, and the proxy's port.
    ends: Option<(SocketAddr, u16)>,
    /// Its user and its process, as far as Linux shows them.
    owner: OnceCell<[Option<u32>; 2]>,
}

impl Origin {
    pub fn tcp(peer: SocketAddr, port: u16) -> Self {
        Self { ends: Some((peer, port)), ..Self::default() }
    }

    pub fn unix(user: u32, process: Option<i32>) -> Self {
        let process = process.and_then(|it| it.try_into().ok()).filter(|&it| it != 0);
        Self { owner: [Some(user), process].into(), ..Self::default() }
    }

    pub async fn may_be(&self, other: &Self) -> bool {
        if (&self.login, self.address()) != (&other.login, other.address()) {
            return false;
        }
        let mut pairs = self.owner().await.into_iter().zip(other.owner().await);
        pairs.all(|(own, other)| own.zip(other).is_none_or(|(own, other)| own == other))
    }

    /// Whether both are known to be the same process, with the same login.
    pub fn is_surely(&self, other: &Self) -> bool {
        self.process().is_some() && (self.process(), &self.login) == (other.process(), &other.login)
    }

    /// Nothing if its process is not known.
    pub fn is_running(&self) -> Option<bool> {
        let process = Pid::from_raw(self.process()?.try_into().ok()?);
        Some(kill(process, None) != Err(Errno::ESRCH))
    }

    fn process(&self) -> Option<u32> {
        self.owner.get()?[1]
    }

    /// Its socket can no longer be looked up.
    pub fn note_closed(&self) {
        _ = self.owner.set([None; 2]);
    }

    fn address(&self) -> Option<IpAddr> {
        self.ends.map(|it| it.0.ip())
    }

    pub async fn owner(&self) -> [Option<u32>; 2] {
        let ends = self.ends.filter(|it| it.0.ip().is_loopback());
        let find = move || ends.and_then(|(peer, port)| find_owner(peer.port(), port));
        let found =
            async || tokio::task::spawn_blocking(find).await.ok().flatten().unwrap_or_default();
        *self.owner.get_or_init(found).await
    }
}

/// Of the open socket that leads from one port of this machine to another.
fn find_owner(from: u16, to: u16) -> Option<[Option<u32>; 2]> {
    let tables =
        ["tcp", "tcp6"].map(|it| fs::read_to_string(format!("/proc/net/{it}")).unwrap_or_default());
    let (from, to) = (format!(":{from:04X}"), format!(":{to:04X}"));
    let (user, socket) = tables.iter().flat_map(|it| it.lines()).find_map(|line| {
        let [_, local, remote, "01", _, _, _, user, _, inode, ..] =
            Vec::from_iter(line.split_whitespace())[..]
        else {
            return None;
        };
        (local.ends_with(&from) && remote.ends_with(&to))
            .then(|| (user.parse().ok(), format!("socket:[{inode}]")))
    })?;
    let has_it = |process: &u32| {
        let mut files = fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
        files.any(|file| fs::read_link(file.path()).is_ok_and(|it| it.as_os_str() == &*socket))
    };
    let processes =
        fs::read_dir("/proc").ok()?.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
    let likely = lock(&FOUND).clone();
    let process = likely.iter().copied().chain(processes).find(has_it);
    if let Some(new) = process.filter(|it| !likely.contains(it)) {
        *lock(&FOUND) = [new].into_iter().chain(likely).take(FOUND_MAX).collect();
    }
    Some([user, process])
}
