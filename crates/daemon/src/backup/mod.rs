//! Backups on disk, and new clusters from them. The [operator](crate::operator) takes the cuts.

mod archive;
mod fresh_files;
mod manifest;
mod progress;
mod restore;

pub use archive::{Archive, CutName};
pub(crate) use archive::{PIECE_BYTES, Writer};
pub(crate) use manifest::{Host, Log, Piece, Run};
pub use manifest::{Manifest, RestorePoint};
pub use progress::Narrate;
pub(crate) use progress::Progress;
pub use restore::Cut;
