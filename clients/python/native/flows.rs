//! The labels of one owner's or handler's calls.

use amalgam::flows;
use pyo3::prelude::*;

#[pyclass]
pub struct Sender(flows::Sender);

#[pymethods]
impl Sender {
    /// It has its first flow. A handler gives its call, and how many `callers` that has.
    #[new]
    fn new(handler: Option<(u64, usize)>, is_successor: bool) -> Self {
        let mut sender = match handler {
            Some((call, callers)) => flows::Sender::for_handler(call, callers),
            None if is_successor => flows::Sender::for_successor(),
            None => flows::Sender::default(),
        };
        sender.add_flow();
        Self(sender)
    }

    fn add_flow(&mut self) -> u32 {
        self.0.add_flow()
    }

    fn label_first_flow(&mut self) {
        self.0.label_first_flow();
    }

    fn create(&mut self, flow: u32) {
        self.0.create(flow);
    }

    fn send(&mut self, flow: u32, has_queued: bool) -> Vec<u64> {
        self.0.send(flow, has_queued)
    }

    fn end(&mut self, flow: u32) {
        self.0.end(flow);
    }
}
