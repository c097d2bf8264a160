//! Runs a trace's steps, as `../steps.py` does. One with `http` goes to a Rust service by gRPC.

use std::{collections::HashMap, sync::Mutex, time::Duration};

use amalgam::{Abort, Bytes, Caller, Error, Reason, Result};
use amalgam_tower::{Carry, cause};
use axum::http;
use futures::future::{BoxFuture, try_join_all};
use serde_json::{Value, json};
use tokio::time::sleep;
use tonic::{
    Request,
    body::Body,
    client::Grpc,
    transport::{Channel, Endpoint},
};
use tonic_prost::ProstCodec;
use tower::{BoxError, ServiceExt, service_fn};

pub struct World {
    pub root: String,
    pub services: Vec<Value>,
    channels: Mutex<HashMap<String, Channel>>,
}

impl World {
    pub fn leak(root: &str, services: &str) -> Result<&'static Self, BoxError> {
        let (root, services) = (root.to_owned(), serde_json::from_str(services)?);
        Ok(Box::leak(Box::new(Self { root, services, channels: Mutex::default() })))
    }

    fn channel(&self, host: u64, name: &str) -> Result<Channel> {
        let address = format!("unix://{}/{host}.{name}.grpc", self.root);
        let endpoint = Endpoint::from_shared(address.clone()).map_err(Error::veto)?;
        let mut channels = self.channels.lock().unwrap();
        Ok(channels.entry(address).or_insert_with(|| endpoint.connect_lazy()).clone())
    }
}

pub struct Steps<'a> {
    pub world: &'a World,
    pub txn: &'a Caller,
    pub writer: &'a Value,
}

impl Steps<'_> {
    pub async fn run(&self, steps: &Value) -> Result<Vec<Value>> {
        let mut sights = Vec::new();
        for step in steps.as_array().into_iter().flatten() {
            sights.extend(self.step(step).await?);
        }
        Ok(sights)
    }

    pub fn step<'a>(&'a self, step: &'a Value) -> BoxFuture<'a, Result<Vec<Value>>> {
        Box::pin(async move {
            if let Some(us) = step["us"].as_u64() {
                sleep(Duration::from_micros(us)).await;
                Ok(Vec::new())
            } else if let Some(steps) = step["steps"].as_array() {
                Ok(try_join_all(steps.iter().map(|step| self.step(step))).await?.concat())
            } else {
                serde_json::from_slice(&self.call(step).await?).map_err(Error::veto)
            }
        })
    }

    async fn call(&self, step: &Value) -> Result<Bytes> {
        let body = json!({"writer": self.writer, "step": step}).to_string();
        let number = |field: &str| step[field].as_u64().unwrap_or_default();
        let (host, service) = (number("host"), &self.world.services[number("service") as usize]);
        let name = service["name"].as_str().unwrap_or_default();
        let Some(mishap) = step.get("http").filter(|_| service["tower"] == true) else {
            return self.txn.shared().call(host as u32, name, body).await;
        };
        let channel = self.world.channel(host, name)?;
        let mishap = mishap.as_str().map(str::to_owned);
        match self.by_grpc(channel.clone(), &body, mishap.clone()).await {
            // Without an abort, a retry is said to be safe.
            Err(None) if mishap.is_some() => self.by_grpc(channel, &body, None).await,
            result => result,
        }
        .map_err(|error| error.unwrap_or_else(|| Abort::new(Reason::Failure, "gRPC failed").into()))
    }

    /// The error is the transaction's own, if it has one.
    async fn by_grpc(
        &self,
        channel: Channel,
        body: &str,
        mishap: Option<String>,
    ) -> Result<Bytes, Option<Error>> {
        let network = service_fn(move |request| send(channel.clone(), request, mishap.clone()));
        let mut client = Grpc::new(Carry::new(network, self.txn.shared()));
        let (request, path) = (Request::new(Vec::from(body)), "/Cells/Step".parse().unwrap());
        client.ready().await.map_err(|error| cause(&*BoxError::from(error)))?;
        match client.unary(request, path, ProstCodec::<_, Vec<u8>>::default()).await {
            Ok(response) => Ok(response.into_inner().into()),
            Err(status) => Err(cause(&status)),
        }
    }
}

/// A network that misbehaves, once the handshake is over.
async fn send(
    channel: Channel,
    request: http::Request<Body>,
    mishap: Option<String>,
) -> Result<http::Response<Body>, BoxError> {
    let mishap = mishap.filter(|_| !request.uri().path().ends_with("/AmalgamHello"));
    let response = tokio::spawn(channel.oneshot(request));
    match mishap.as_deref() {
        Some("delayed") => Err("the caller gave up".into()),
        Some("unanswered") => {
            response.await?.map_err(Into::into).and(Err("the response was lost".into()))
        }
        Some("cut after the head") => {
            let cut = futures::stream::iter([Err::<Bytes, _>("the body was lost")]);
            Ok(response.await??.map(|_| Body::new(axum::body::Body::from_stream(cut))))
        }
        _ => Ok(response.await??),
    }
}
