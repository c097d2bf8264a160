//! Plans: one request for a whole transaction, whose calls are made at once.

use std::num::NonZeroU32;

use axum::{extract::State, http::HeaderMap};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::{Response, Routes, Shared, calls::Call, owners::Once};
use crate::json::{Data, Json};

pub fn routes() -> Routes {
    Routes::default().routes(routes!(plan))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Plan {
    /// Their requests may have 2 MiB in all, and so may their replies.
    #[schema(max_items = 256)]
    calls: Vec<Call>,
    /// For each try. The default is 10,000.
    #[schema(value_type = Option<u32>, minimum = 1)]
    timeout_ms: Option<NonZeroU32>,
    once: Option<Once>,
    /// Free text that `amalgam txn` and `amalgam slow` show.
    label: Option<String>,
    /// The host on which it is born, and whose log decides it. The default is that of a hot store that it calls, or else the gateway's own.
    birth_host: Option<u32>,
}

#[derive(Serialize, ToSchema)]
struct Committed {
    /// The public id of the try that has committed.
    id: String,
    /// One for each call, in order. Rarely it is null, if the daemon died as it committed: the plan has taken effect all the same. With `once` they are then fetched again.
    #[schema(required = true)]
    replies: Option<Vec<Data>>,
}

/// Make some calls at once, and commit them as one transaction.
///
/// This holds locks for less time than `/v1/transact`. The gateway retries for 15 seconds. If a call is rejected or vetoed, the plan is vetoed, and `plan_call` names that call.
#[utoipa::path(post, path = "/v1/plan",
    params(("traceparent" = Option<String>, Header)),
    request_body = Plan, responses((status = OK, body = Committed)))]
async fn plan(
    State(gateway): Shared,
    headers: HeaderMap,
    Json(it): Json<Plan>,
) -> Response<Committed> {
    let (host, mut plan) = (
        gateway.host_with(it.timeout_ms, it.label, it.birth_host, &headers).await?,
        amalgam::Plan::new(),
    );
    it.calls.into_iter().try_for_each(|call| call.add_to(&mut plan))?;
    let committed = match it.once {
        Some(once) => host.run_plan_once(&once.into(), &plan).await?,
        None => host.run_plan(&plan).await?,
    };
    let replies = committed.replies.map(|all| all.into_iter().map(Data::from).collect());
    Ok(Json(Committed { id: committed.id.to_string(), replies }))
}
