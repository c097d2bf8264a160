//! The address of a Unix socket holds about 100 bytes, and directories can be deeper than that.

use std::{
    fs::File,
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

/// Leaves room for the names of a host and its socket.
const DIRECT_BYTES_MAX: usize = 80;

/// A short way to a socket, or to a directory above one. It works for all processes of this user,
/// for as long as this value lives.
#[derive(Debug)]
pub struct SocketPath {
    path: PathBuf,
    _held_open: Option<File>,
}

impl SocketPath {
    /// A long path is reached through this process's handle on its directory.
    pub fn new(path: &Path) -> io::Result<Self> {
        if path.as_os_str().len() <= DIRECT_BYTES_MAX {
            return Ok(Self { path: path.to_owned(), _held_open: None });
        }
        let (directory, rest) = match (path.parent(), path.file_name()) {
            (Some(parent), Some(name)) if !path.is_dir() => (parent, Path::new(name)),
            _ => (path, Path::new("")),
        };
        let directory = File::open(directory)?;
        let handle = format!("/proc/{}/fd/{}", std::process::id(), directory.as_raw_fd());
        Ok(Self { path: Path::new(&handle).join(rest), _held_open: Some(directory) })
    }

    /// The short path.
    pub fn as_path(&self) -> &Path {
        &self.path
    }
}
