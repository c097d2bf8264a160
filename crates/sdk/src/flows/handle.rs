//! Which flow a [`crate::Caller`] stands for.

use std::sync::OnceLock;

/// A clone is a new flow, unless the handle is shared. A flow gets its number when it is first used,
/// so a clone that is only kept or passed on costs nothing.
#[derive(Default)]
pub(crate) struct Handle {
    flow: OnceLock<u32>,
    is_shared: bool,
}

impl Handle {
    pub fn of(flow: u32) -> Self {
        Self { flow: flow.into(), is_shared: false }
    }

    pub fn shared(flow: u32) -> Self {
        Self { flow: flow.into(), is_shared: true }
    }

    pub fn flow(&self, new_flow: impl FnOnce() -> u32) -> u32 {
        *self.flow.get_or_init(new_flow)
    }
}

impl Clone for Handle {
    fn clone(&self) -> Self {
        match self.flow.get() {
            Some(&flow) if self.is_shared => Self::shared(flow),
            _ => Self::default(),
        }
    }
}
