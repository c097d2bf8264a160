//! Reads the bodies of requests, and bounds the memory that they take together.
//!
//! A large body gets its room before it is read, and keeps it until its request is answered. So the bodies that wait
//! stay in their clients' sockets, and no two hold half of their room each. Small ones never wait, so a transaction can
//! always be ended.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use amalgam::Bytes;
use axum::{
    body::HttpBody,
    extract::{FromRequest, Request},
    http::StatusCode,
};
use futures::StreamExt;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::problem::Failure;

/// Room for the largest payload, even if JSON escapes each of its bytes.
pub const BODY_BYTES_MAX: usize = 8 << 20;
const BODY_TIME_MAX: Duration = Duration::from_secs(30);
const SMALL_BYTES: usize = 16 << 10;
const ALL_BYTES_MAX: usize = 128 << 20;
/// The requests that have the room may be waiting for this very one, as for a handler's reply.
const ROOM_PATIENCE: Duration = Duration::from_secs(5);

/// The room that all requests share.
#[derive(Clone)]
pub struct Bodies(Arc<Semaphore>);

/// One request's part of that, among its extensions. It lasts until the last clone is dropped.
#[derive(Clone)]
pub struct Share {
    bodies: Bodies,
    held: Arc<OnceLock<OwnedSemaphorePermit>>,
}

impl Bodies {
    pub fn new() -> Self {
        Self(Semaphore::new(ALL_BYTES_MAX).into())
    }

    pub fn share(&self) -> Share {
        Share { bodies: self.clone(), held: Arc::default() }
    }
}

pub async fn read(request: Request) -> Result<Bytes, Failure> {
    let stated = request.body().size_hint().upper();
    let bytes = stated.map_or(BODY_BYTES_MAX, |it| it.min(BODY_BYTES_MAX as u64) as usize);
    if bytes <= SMALL_BYTES {
        return read_whole(request).await;
    }
    let share = request.extensions().get::<Share>().expect("the listener gives each one").clone();
    let room = share.bodies.0.acquire_many_owned(bytes as u32);
    let Ok(Ok(mut room)) = timeout(ROOM_PATIENCE, room).await else {
        // A client that is still sending would otherwise get a reset, and not this answer.
        _ = timeout(
            BODY_TIME_MAX,
            request.into_body().into_data_stream().any(async |it| it.is_err()),
        )
        .await;
        let mib = ALL_BYTES_MAX >> 20;
        return Err(Failure::unavailable(format!(
            "the gateway has {mib} MiB of requests under way"
        )));
    };
    let body = read_whole(request).await?;
    _ = share.held.set(room.split(body.len()).expect("a body is no longer than it may be"));
    Ok(body)
}

async fn read_whole(request: Request) -> Result<Bytes, Failure> {
    timeout(BODY_TIME_MAX, Bytes::from_request(request, &()))
        .await
        .map_err(|_| Failure::refused(StatusCode::REQUEST_TIMEOUT, "the body took too long"))?
        .map_err(|error| Failure::refused(error.status(), error.body_text()))
}
