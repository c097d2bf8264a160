//! The labels of one owner's or handler's calls.

use amalgam::flows;
use pyo3::prelude::*;

#[pyclass]
pub struct Sender(flows::Sender);

#[pymethods]
impl Sender {
    /// It has its first flow. A handler gives how many `callers` its call has, and a voter its server.
    #[new]
    fn new(callers: Option<usize>, voter: Option<usize>, is_successor: bool) -> Self {
        let mut sender = match (voter, callers) {
            (Some(server), _) => flows::Sender::for_voter(server),
            (_, Some(callers)) => flows::Sender::for_handler(callers),
            _ if is_successor => flows::Sender::for_successor(),
            _ => flows::Sender::default(),
        };
        sender.add_flow();
        Self(sender)
    }

    fn add_flow(&mut self) -> u32 {
        self.0.add_flow()
    }

    fn suspect_worker(&mut self, flow: u32) {
        self.0.suspect_worker(flow);
    }

    fn create(&mut self, flow: u32) -> u32 {
        self.0.create(flow)
    }

    fn send(&mut self, flow: u32, created_at: u32) -> (Vec<u64>, u32) {
        self.0.send(flow, created_at)
    }

    fn end(&mut self, flow: u32, place: u32) {
        self.0.end(flow, place);
    }
}
