//! How many TCP segments some processes have sent, as the kernel counts them: with bare
//! acknowledgements and retransmissions.
//!
//! The count of the whole machine will not do, since it includes other programs, and a tunnel that
//! carries our packets would count them twice more. So we ask `ss` about each socket.

use std::{fs, process::Command};

use rustc_hash::{FxHashMap, FxHashSet};

/// What each open connection has sent, by its inode.
#[derive(Clone, Debug)]
pub struct Segments(FxHashMap<u64, u64>);

impl Segments {
    /// Of the connections that these processes hold. `None` if `ss` is not installed.
    pub fn read(pids: impl IntoIterator<Item = u32>) -> Option<Self> {
        let ours: FxHashSet<u64> = pids.into_iter().flat_map(socket_inodes).collect();
        let options = ["--tcp", "--info", "--numeric", "--extended", "--oneline"];
        let output = Command::new("ss").args(options).output().ok()?;
        let of_line = |line: &str| {
            let field = |name| line.split(' ').find_map(|it| it.strip_prefix(name)?.parse().ok());
            let inode = field("ino:").filter(|inode| ours.contains(inode))?;
            Some((inode, field("segs_out:")?))
        };
        let text = String::from_utf8_lossy(&output.stdout);
        output.status.success().then(|| Self(text.lines().filter_map(of_line).collect()))
    }

    /// Leaves out the connections that have closed meanwhile, whose counts are gone.
    pub fn since(mut self, earlier: &Self) -> Self {
        for (inode, count) in &mut self.0 {
            *count = count.saturating_sub(earlier.0.get(inode).copied().unwrap_or(0));
        }
        self
    }

    /// Of all connections together.
    pub fn total(&self) -> u64 {
        self.0.values().sum()
    }
}

fn socket_inodes(pid: u32) -> impl Iterator<Item = u64> {
    let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten();
    files.filter_map(|file| {
        let target = fs::read_link(file.ok()?.path()).ok()?;
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    })
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
        os::fd::OwnedFd,
    };

    use super::*;

    #[test]
    fn a_process_that_only_listens_still_sends_acknowledgements() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut writer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut reader = listener.accept().unwrap().0;
        let held = OwnedFd::from(reader.try_clone().unwrap());
        let mut holder = Command::new("sleep").arg("60").stdin(held).spawn().unwrap();

        let before = Segments::read([holder.id()]).unwrap();
        for _ in 0..100 {
            writer.write_all(b"x").unwrap();
            reader.read_exact(&mut [0]).unwrap();
        }
        let sent = Segments::read([holder.id()]).unwrap().since(&before).total();
        holder.kill().and_then(|()| holder.wait()).unwrap();
        // The writer's hundred are not the holder's.
        assert!((1..=100).contains(&sent), "{sent}");
    }
}
