//! `amalgam._native`: the SDK's store and lock table, for Python. `_native.pyi` describes it.
//!
//! Neither does I/O or has a thread. Python keeps the socket, the event loop and the handlers.

mod ending;
mod flows;
mod locks;
mod records;
mod snapshot;
mod store;

use std::time::{Duration, Instant};

use amalgam::{Reason, TxnId, store::Stop};
use amalgam_wire::{frame::Framed, local::Request};
use bytes::{Bytes, BytesMut};
use pyo3::{
    create_exception,
    exceptions::PyException,
    import_exception,
    prelude::*,
    types::{PyBytes, PyMemoryView, PyString},
};

import_exception!(amalgam._errors, Conflict);
import_exception!(amalgam._errors, Disconnected);
import_exception!(amalgam._errors, Failure);
import_exception!(amalgam._errors, Overload);
import_exception!(amalgam._errors, Rejected);
import_exception!(amalgam._errors, Unrecoverable);
import_exception!(amalgam._errors, Vetoed);
create_exception!(amalgam._native, Wait, PyException, "Try again once this hurdle is cleared.");

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        Hurdle, Wait,
        ending::{compare_response, expects_digest, new_secret, raise_for_status, rejection_for},
        flows::Sender,
        locks::LockTable,
        snapshot::Opening,
        store::{Cursor, Store},
    };
}

#[pyclass(frozen, eq, hash)]
#[derive(PartialEq, Hash)]
struct Hurdle(amalgam::store::Hurdle);

/// A transaction's id, as Python has it.
type Id = (u32, u64, u64);

fn txn_of((birth, term, sequence): Id) -> TxnId {
    TxnId { birth, term, sequence }
}

fn id_of(TxnId { birth, term, sequence }: TxnId) -> Id {
    (birth, term, sequence)
}

/// Frames for the daemon, the hurdles that are cleared, and in how many seconds to poll again.
type Polled<'py> = (Bound<'py, PyBytes>, Vec<Hurdle>, Option<f64>);

/// What waits to be sent, and the clock by which waits are reported.
struct Outbox {
    frames: BytesMut,
    clock: Instant,
}

impl Outbox {
    fn new() -> Self {
        Self { frames: BytesMut::new(), clock: Instant::now() }
    }

    fn now(&self) -> Duration {
        self.clock.elapsed()
    }

    fn send(&mut self, request: impl Into<Request>) {
        request.into().write(&mut self.frames).expect("replies, records and reports fit a frame");
    }

    fn take<'py>(
        &mut self,
        py: Python<'py>,
        cleared: Vec<Hurdle>,
        wake_at: Option<Duration>,
    ) -> Polled<'py> {
        let frames = PyBytes::new(py, &self.frames);
        self.frames.clear();
        (frames, cleared, wake_at.map(|at| at.saturating_sub(self.now()).as_secs_f64()))
    }
}

/// Copies text, as UTF-8, or anything that has bytes.
fn bytes_of(data: &Bound<PyAny>) -> PyResult<Bytes> {
    if let Ok(bytes) = data.cast::<PyBytes>() {
        Ok(Bytes::copy_from_slice(bytes.as_bytes()))
    } else if let Ok(text) = data.cast::<PyString>() {
        Ok(Bytes::copy_from_slice(text.to_str()?.as_bytes()))
    } else {
        bytes_of(&PyMemoryView::from(data)?.call_method0("tobytes")?)
    }
}

fn raise(stop: Stop) -> PyErr {
    match stop {
        Stop::Wait(hurdle) => Wait::new_err((Hurdle(hurdle),)),
        Stop::Rejected(why) => Rejected::new_err(why),
        Stop::Aborted(abort) => match abort.reason() {
            Reason::Conflict => Conflict::new_err(abort.detail),
            Reason::Failure => Failure::new_err(abort.detail),
            Reason::Overload => Overload::new_err(abort.detail),
            _ => Vetoed::new_err(abort.detail),
        },
    }
}
