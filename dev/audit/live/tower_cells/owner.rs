//! Owners whose work ends with an error of its own, so that Rust's `transact` has one to pass on.
//!
//! A connection to `ROOT/owners` brings one plan, and takes back what each run of it was told.

use std::{
    sync::Mutex,
    time::{Duration, SystemTime},
};

use amalgam::{Error, Host};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
};
use tower::BoxError;

use crate::steps::{Steps, World};

const QUIT: &str = "the work gives up";

pub fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

pub async fn serve(world: &'static World) -> Result<(), BoxError> {
    let listener = UnixListener::bind(format!("{}/owners", world.root))?;
    loop {
        tokio::spawn(reject(world, listener.accept().await?.0));
    }
}

async fn reject(world: &'static World, mut stream: UnixStream) -> Result<(), BoxError> {
    let mut plan = String::new();
    stream.read_to_string(&mut plan).await?;
    let (plan, events): (Value, _) = (serde_json::from_str(&plan)?, Mutex::new(Vec::new()));
    let note = |what: &str, about: Value| events.lock().unwrap().push(json!([now(), what, about]));
    if let Ok(host) = Host::connect(plan["socket"].as_str().unwrap_or_default()).await {
        let host =
            host.with_patience(Duration::from_secs_f64(plan["rejects"].as_f64().unwrap_or(0.)));
        let (plan, note) = (&plan, &note);
        let ended = host.transact(|txn| async move {
            note("begin", txn.proved_id().await?.to_string().into());
            let steps = Steps { world, txn: &txn, writer: &Value::Null };
            for step in plan["steps"].as_array().into_iter().flatten() {
                note("send", step.clone());
                let sights = steps.step(step).await;
                note("hear", sights.inspect_err(|_| note("fail", Value::Null))?.into());
            }
            note("quit", Value::Null);
            Err::<(), _>(Error::rejected(QUIT))
        });
        if ended.await.is_err_and(|error| error.to_string().contains(QUIT)) {
            note("passed on", Value::Null);
        }
    }
    let events = Value::from(events.into_inner()?);
    Ok(stream.write_all(events.to_string().as_bytes()).await?)
}
