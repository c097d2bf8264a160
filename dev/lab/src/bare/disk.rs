//! A log that holds nothing, but is forced like a real one.

use std::{
    fs::File,
    io::{self, Write},
    net::{SocketAddr, UdpSocket},
    os::unix::fs::FileExt,
    path::Path,
    sync::mpsc::{self, Receiver, Sender},
};

use anyhow::{Context, Result};

use super::packet::{Kind, Packet};

const BLOCK: [u8; 4096] = [0xa5; 4096];
const BLOCKS: usize = 256;

/// Who waits for a force, and for which transaction.
pub type Request = (SocketAddr, u32);

pub struct Disk {
    file: File,
    requests: Receiver<Request>,
}

impl Disk {
    /// The file is written in full first, since an append would force the file system's journal too.
    pub fn new(directory: &Path) -> Result<(Self, Sender<Request>)> {
        let mut file = tempfile::tempfile_in(directory)
            .with_context(|| format!("cannot make a file in {}", directory.display()))?;
        file.write_all(&BLOCK.repeat(BLOCKS))?;
        file.sync_all()?;
        let (sender, requests) = mpsc::channel();
        Ok((Self { file, requests }, sender))
    }

    /// One force serves all who wait. Returns when nobody can ask any more.
    pub fn run(self, socket: &UdpSocket) -> io::Result<()> {
        for (first, block) in self.requests.iter().zip((0..BLOCKS).cycle()) {
            let waiting: Vec<_> = [first].into_iter().chain(self.requests.try_iter()).collect();
            self.file.write_all_at(&BLOCK, (block * BLOCK.len()) as u64)?;
            self.file.sync_data()?;
            for (to, transaction) in waiting {
                Packet { kind: Kind::Answer, transaction }.send(socket, to)?;
            }
        }
        Ok(())
    }
}
