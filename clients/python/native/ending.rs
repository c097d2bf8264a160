//! How a call that came with a token has ended, and whether its response says the same.

use amalgam::{
    Error,
    ending::{Issuer, Received, ResponseStatus},
    store::Stop,
};
use amalgam_wire::CallResult;
use prost::Message;
use pyo3::{exceptions::PyOSError, prelude::*, types::PyBytes};

use crate::raise;

#[pyfunction]
pub fn new_secret(py: Python<'_>, compares: bool) -> PyResult<Bound<'_, PyBytes>> {
    let secret = Issuer::new_secret(compares).map_err(|it| PyOSError::new_err(it.to_string()))?;
    Ok(PyBytes::new(py, &secret))
}

#[pyfunction]
pub fn expects_digest(token: &str) -> bool {
    Issuer::of(token) != Issuer::ComparesNothing
}

#[pyfunction]
pub fn rejection_for<'py>(py: Python<'py>, token: &str, digest: &[u8]) -> Bound<'py, PyBytes> {
    PyBytes::new(py, &Issuer::of(token).rejection(digest))
}

#[pyfunction]
pub fn raise_for_status(http: u16) -> PyResult<()> {
    ResponseStatus { http, grpc_code: None }.ending().map_err(|error| match error {
        Error::Aborted(abort) => raise(Stop::Aborted(abort)),
        Error::Rejected(why) => raise(Stop::Rejected(why)),
        other => raise(Stop::Rejected(other.to_string())),
    })
}

#[pyfunction]
pub fn compare_response(
    result: &[u8],
    digest: String,
    status: Option<(u16, Option<String>)>,
) -> PyResult<()> {
    let result = CallResult::decode(result).expect("the package encoded it");
    let status = status.map(|(http, grpc_code)| ResponseStatus { http, grpc_code });
    Received { digest, status }.compare(&result).map_err(|abort| raise(Stop::Aborted(abort)))
}
