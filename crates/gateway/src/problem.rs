//! The SDK's errors as JSON, in both directions.

use amalgam::{Abort, Error, HostId};
use axum::{
    http::StatusCode,
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::json::{Data, Json};

/// An error response.
pub struct Failure(StatusCode, Problem);

/// Why a request failed.
#[derive(Serialize, ToSchema)]
pub struct Problem {
    error: Kind,
    /// For people.
    message: String,
    /// True if the transaction leaves no trace, and running all of it again may succeed.
    retry: bool,
    /// Only with `aborted`.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<Reason>,
    /// Only with a deadlock: the cycle of waits, starting at this transaction.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    cycle: Vec<Wait>,
    /// Only with a plan that has aborted: the place, from 0, of the call that was rejected or has led to that.
    #[serde(skip_serializing_if = "Option::is_none")]
    plan_call: Option<u32>,
    /// Only with `unknown`: the transaction whose outcome to ask for.
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<String>,
}

/// - `aborted`: the transaction leaves no trace.
/// - `unchanged`: it has aborted, or has committed without changing anything. Nobody remembers which.
/// - `rejected`: a server turned this request down, and the transaction may go on.
/// - `refused`: the request was wrong, and did nothing.
/// - `unknown`: the transaction may have committed.
/// - `unavailable`: the daemon is away, or the gateway is full.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Aborted,
    Unchanged,
    Rejected,
    Refused,
    Unknown,
    Unavailable,
}

/// One step of a cycle: `waiter` waited at this place for the waiter of the next step.
#[derive(Serialize, ToSchema)]
struct Wait {
    waiter: String,
    #[schema(value_type = u32)]
    host: HostId,
    service: String,
    key: Data,
}

macro_rules! reasons {
    ($($name:ident),*) => {
        /// Why a transaction was aborted.
        #[derive(Clone, Copy, Deserialize, Hash, Serialize, ToSchema)]
        #[serde(rename_all = "lowercase")]
        pub enum Reason { $($name),* }

        impl From<amalgam::Reason> for Reason {
            fn from(reason: amalgam::Reason) -> Self {
                match reason { $(amalgam::Reason::$name => Self::$name),* }
            }
        }

        impl From<Reason> for amalgam::Reason {
            fn from(reason: Reason) -> Self {
                match reason { $(Reason::$name => Self::$name),* }
            }
        }
    };
}

reasons!(Failure, Deadlock, Timeout, Requested, Vetoed, Overload, Conflict);

impl Failure {
    pub fn refused(status: StatusCode, message: impl Into<String>) -> Self {
        Self::new(status, Kind::Refused, message.into())
    }

    pub fn unavailable(message: String) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, Kind::Unavailable, message)
    }

    pub fn unchanged() -> Self {
        let message = "the transaction has aborted, or has committed without changing anything";
        let Self(status, problem) =
            Self::new(StatusCode::CONFLICT, Kind::Unchanged, message.into());
        Self(status, Problem { retry: true, ..problem })
    }

    fn new(status: StatusCode, error: Kind, message: String) -> Self {
        let (retry, reason, cycle, plan_call, id) = Default::default();
        Self(status, Problem { error, message, retry, reason, cycle, plan_call, id })
    }

    fn aborted(abort: Abort, retry: bool) -> Self {
        let (reason, plan_call) = (Some(abort.reason().into()), abort.plan_call);
        let cycle = abort.cycle.into_iter().map(|wait| Wait {
            waiter: wait.waiter.to_string(),
            host: wait.host,
            service: wait.server,
            key: wait.key.into(),
        });
        let Self(status, problem) = Self::new(StatusCode::CONFLICT, Kind::Aborted, abort.detail);
        Self(status, Problem { retry, reason, cycle: cycle.collect(), plan_call, ..problem })
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let retry = error.is_transient();
        match error {
            Error::Aborted(abort) => Self::aborted(abort, retry),
            Error::Rejected(why) => {
                Self::new(StatusCode::UNPROCESSABLE_ENTITY, Kind::Rejected, why)
            }
            Error::Refused(ref why) if error.is_over_limit() => Self::unavailable(why.clone()),
            Error::Refused(why) => Self::refused(StatusCode::BAD_REQUEST, why),
            Error::Unknown(id) => {
                let Self(status, problem) =
                    Self::new(StatusCode::GATEWAY_TIMEOUT, Kind::Unknown, error.to_string());
                Self(status, Problem { id: Some(id.to_string()), ..problem })
            }
            Error::Disconnected(_) | Error::Unrecoverable(_) => {
                Self::unavailable(error.to_string())
            }
        }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, Json(self.1)).into_response()
    }
}
