//! Flows: the parts of one transaction that may run side by side.

mod handle;

pub(crate) use handle::Handle;
