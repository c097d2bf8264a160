//! Backups on disk, and new clusters from them. The [operator](crate::operator) takes the cuts.

#[allow(missing_docs, reason = "public only for amalgam-fleet")]
mod archive;
mod fresh_files;
#[allow(missing_docs, reason = "public only for amalgam-fleet")]
mod manifest;
#[allow(missing_docs, reason = "public only for amalgam-fleet")]
mod progress;
#[allow(missing_docs, reason = "public only for amalgam-fleet")]
mod restore;

pub use archive::{Archive, CutName};
pub use archive::{PIECE_BYTES, Writer};
pub use manifest::{Host, Log, Piece, Run};
pub use manifest::{Manifest, RestorePoint};
pub use progress::Narrate;
pub use progress::Progress;
pub use restore::Cut;
