//! Many of a store's operations in one request.

use amalgam::{Error, Result, store::Access};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::{
    Handle, InPath, Response, Routes,
    store::{Add, Added, Delete, Entry, Found, Get, Publish, Slice},
};
use crate::{
    bodies::BODY_BYTES_MAX,
    json::{Empty, Json},
};

/// After so many operations, the gateway's other clients get a turn.
const TURN: usize = 1024;

pub fn routes() -> Routes {
    Routes::default().routes(routes!(batch))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Batch {
    operations: Vec<Operation>,
}

/// The name of a request, with its body.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
enum Operation {
    Get(Get),
    GetSlice(Slice),
    Put(Entry),
    Append(Entry),
    Delete(Delete),
    Add(Add),
    Publish(Publish),
}

#[derive(Serialize, ToSchema)]
struct Results {
    /// One for each operation, in order.
    results: Vec<OperationResult>,
}

/// What that request alone would answer.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum OperationResult {
    Found(Found),
    Added(Added),
    Done(Empty),
}

/// Carry out many operations on keys, in order.
///
/// It stops at the first that fails. If an earlier one has changed anything, the transaction is vetoed, so that half a
/// batch never commits. The values that it reads may have 8 MiB in all.
#[utoipa::path(post, path = "/v1/transactions/{handle}/batch", params(InPath),
    request_body = Batch, responses((status = OK, body = Results)))]
async fn batch(handle: Handle, Json(it): Json<Batch>) -> Response<Results> {
    handle.in_store(|store| it.run(store)).await
}

impl Batch {
    async fn run(self, store: Access) -> Result<Results> {
        let (mut results, mut bytes, mut has_changed) = (Vec::new(), 0, false);
        for (place, operation) in self.operations.into_iter().enumerate() {
            if place % TURN == TURN - 1 {
                tokio::task::yield_now().await;
            }
            let result = operation.run(store.shared()).await.and_then(|result| {
                match &result {
                    OperationResult::Found(it) => {
                        bytes += it.value.as_ref().map_or(0, |it| it.bytes())
                    }
                    OperationResult::Added(it) => has_changed |= it.added,
                    OperationResult::Done(_) => has_changed = true,
                }
                let too_much = || Error::Refused("a batch may read 8 MiB: split it".into());
                (bytes <= BODY_BYTES_MAX).then_some(result).ok_or_else(too_much)
            });
            let placed = |why: String| format!("operation {place}: {why}");
            results.push(result.map_err(|error| match error {
                Error::Refused(_) if store.is_over() => error,
                Error::Rejected(why) | Error::Refused(why) if has_changed => {
                    Error::veto(placed(why))
                }
                Error::Rejected(why) => Error::Rejected(placed(why)),
                Error::Refused(why) => Error::Refused(placed(why)),
                other => other,
            })?);
        }
        Ok(Results { results })
    }
}

impl Operation {
    async fn run(self, store: Access) -> Result<OperationResult> {
        use OperationResult::{Added, Done, Found};
        match self {
            Self::Get(it) => it.run(store).await.map(Found),
            Self::GetSlice(it) => it.run(store).await.map(Found),
            Self::Put(it) => it.put(store).await.map(Done),
            Self::Append(it) => it.append(store).await.map(Done),
            Self::Delete(it) => it.run(store).await.map(Done),
            Self::Add(it) => it.run(store).await.map(Added),
            Self::Publish(it) => it.run(store).await.map(Done),
        }
    }
}
