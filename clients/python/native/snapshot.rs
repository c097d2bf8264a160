//! The calls that open a snapshot.

use amalgam::{
    HostId,
    snapshot::{self, StoreName},
    store::Stop,
};
use pyo3::{prelude::*, types::PyBytes};

use crate::{bytes_of, raise};

#[pyclass]
pub struct Opening(snapshot::Opening);

#[pymethods]
impl Opening {
    #[new]
    fn new(stores: Vec<(Option<HostId>, String)>) -> Self {
        let stores = stores.into_iter().map(|(host, name)| StoreName { host, name });
        Self(snapshot::Opening::new(stores.collect()))
    }

    #[staticmethod]
    fn lacking_in(detail: &str) -> Option<(Option<HostId>, String)> {
        StoreName::lacking_in(detail).map(|store| (store.host, store.name))
    }

    fn is_asking(&self) -> bool {
        self.0.is_asking()
    }

    fn calls<'py>(&self, py: Python<'py>) -> Vec<(Option<HostId>, String, Bound<'py, PyBytes>)> {
        let calls = self.0.calls().into_iter();
        calls.map(|(to, payload)| (to.host, to.name, PyBytes::new(py, &payload))).collect()
    }

    fn advance(&mut self, replies: Vec<Bound<PyAny>>) -> PyResult<bool> {
        let replies = replies.iter().map(bytes_of).collect::<PyResult<_>>()?;
        self.0.advance(replies).map_err(|abort| raise(Stop::Aborted(abort)))
    }
}
