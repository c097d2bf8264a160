//! What an owner or a server links.

pub mod locks;
