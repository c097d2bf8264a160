//! Tells whether two connections may belong to one program, and so to one pool.

use std::{
    collections::BTreeMap,
    fs,
    net::{IpAddr, SocketAddr},
};

use tokio::sync::OnceCell;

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

    /// Its socket can no longer be looked up.
    pub fn note_closed(&self) {
        _ = self.owner.set([None; 2]);
    }

    fn address(&self) -> Option<IpAddr> {
        self.ends.map(|it| it.0.ip())
    }

    async fn owner(&self) -> [Option<u32>; 2] {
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
    let mut processes =
        fs::read_dir("/proc").ok()?.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
    Some([user, processes.find(has_it)])
}
