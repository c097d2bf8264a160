//! What an owner or a server links.
