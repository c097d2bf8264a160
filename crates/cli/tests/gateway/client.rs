//! A client that checks every exchange against the OpenAPI file.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    fs,
    sync::LazyLock,
};

use amalgam::HostId;
use axum::{
    body::{Body, to_bytes},
    http::{Request, request::Builder},
};
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use serde_json::{Value, json};

use crate::{
    ROOT,
    fleet::{Fleet, eventually},
    process::{GatewayProcess, PASSWORD},
};

pub static OPENAPI: LazyLock<Value> = LazyLock::new(|| {
    serde_json::from_slice(&fs::read(format!("{ROOT}/docs/openapi.json")).unwrap()).unwrap()
});

pub struct Gateway {
    pub process: GatewayProcess,
    /// The paths, as the file spells them, of the requests that have succeeded.
    pub succeeded: RefCell<BTreeSet<String>>,
    /// For `amalgam-answered`, by the path of each handle.
    answered: RefCell<BTreeMap<String, u64>>,
}

/// Three hosts, of which host 1 has the Rust store "cells", and host 0 a gateway with these arguments.
pub async fn start(args: &[&str]) -> (Fleet, Gateway) {
    let fleet = Fleet::implicit(3, |_| {}).await;
    fleet.add_store(1, "cells", amalgam::store::Durability::Recoverable).await;
    let gateway = Gateway::start(&fleet, 0, args).await;
    (fleet, gateway)
}

pub fn cells(request: &str) -> Value {
    json!({"host": 1, "service": "cells", "request": request})
}

impl Gateway {
    pub async fn start(fleet: &Fleet, host: HostId, args: &[&str]) -> Self {
        let process = GatewayProcess::start(fleet, host, args).await;
        let gateway = Self { process, succeeded: RefCell::default(), answered: RefCell::default() };
        eventually(async || {
            let status = gateway.get("/v1/status").await;
            status["ready"] == true
                && status["services"].as_object().unwrap().values().all(|it| it == true)
        })
        .await;
        gateway
    }

    pub fn anonymous(&self, method: &str, path: &str) -> Builder {
        Request::builder().method(method).uri(format!("http://{}{path}", self.process.address))
    }

    pub fn request(&self, method: &str, path: &str) -> Builder {
        let answered = self.answered.borrow().get(path.rsplit_once('/').unwrap().0).copied();
        self.uncounted(method, path).header("amalgam-answered", answered.unwrap_or(0))
    }

    pub fn uncounted(&self, method: &str, path: &str) -> Builder {
        self.anonymous(method, path).header("authorization", format!("Bearer {PASSWORD}"))
    }

    pub async fn send(&self, request: Builder, body: impl Into<Body>) -> (u16, Value) {
        let request = request.body(body.into()).unwrap();
        let uri = request.uri().clone();
        let found = operation(request.method().as_str(), uri.path());
        let client = Client::builder(TokioExecutor::new()).build_http();
        let (head, body) = client.request(request).await.unwrap().into_parts();
        assert_eq!(head.headers["content-type"], "application/json");
        assert!(!head.headers.contains_key("access-control-allow-origin"));
        let body = to_bytes(Body::new(body), usize::MAX).await.unwrap();
        let (status, body) = (head.status.as_u16(), serde_json::from_slice(&body).unwrap());
        if let (200 | 422, Some((handle, verb))) = (status, uri.path().rsplit_once('/'))
            && verb != "keep-alive"
        {
            *self.answered.borrow_mut().entry(handle.into()).or_default() += 1;
        }
        if let Some((path, operation)) = found {
            assert_fits(
                &operation["responses"][if status == 200 { "200" } else { "default" }],
                &body,
            );
            self.succeeded.borrow_mut().extend((status == 200).then(|| path.clone()));
        }
        (status, body)
    }

    pub async fn get(&self, path: &str) -> Value {
        self.send(self.request("GET", path), ()).await.1
    }

    pub async fn post(&self, path: &str, body: Value) -> (u16, Value) {
        let answer = self.send(self.request("POST", path), body.to_string()).await;
        if answer.0 == 200 && body != json!({}) {
            assert_fits(&operation("POST", path).unwrap().1["requestBody"], &body);
        }
        answer
    }

    pub async fn ok(&self, path: &str, body: Value) -> Value {
        let (status, answer) = self.post(path, body).await;
        assert_eq!(status, 200, "{path}: {answer}");
        answer
    }

    pub async fn begin(&self, options: Value) -> Handle<'_> {
        self.handle(&self.ok("/v1/transactions", options).await)
    }

    pub async fn next_call(&self, service: &str) -> Handle<'_> {
        self.handle(&self.ok(&format!("/v1/services/{service}/next-call"), json!({})).await["call"])
    }

    pub fn handle(&self, opened: &Value) -> Handle<'_> {
        let path = format!("/v1/transactions/{}", opened["handle"].as_str().unwrap());
        Handle { gateway: self, path, opened: opened.clone() }
    }
}

pub struct Handle<'a> {
    gateway: &'a Gateway,
    pub path: String,
    pub opened: Value,
}

impl Handle<'_> {
    pub async fn ok(&self, operation: &str, body: Value) -> Value {
        self.gateway.ok(&format!("{}/{operation}", self.path), body).await
    }

    pub async fn post(&self, operation: &str, body: Value) -> (u16, Value) {
        self.gateway.post(&format!("{}/{operation}", self.path), body).await
    }

    /// Such as "409 aborted timeout".
    pub async fn fails(&self, operation: &str, body: Value) -> String {
        summary(&self.post(operation, body).await)
    }

    /// The same, from a client that says that it has had so many answers.
    pub async fn after(&self, answers: &str, operation: &str, body: Value) -> String {
        let request = self.gateway.uncounted("POST", &format!("{}/{operation}", self.path));
        let request = request.header("amalgam-answered", answers);
        summary(&self.gateway.send(request, body.to_string()).await)
    }

    pub async fn commit(&self) {
        self.ok("commit", json!({})).await;
    }
}

pub fn summary((status, body): &(u16, Value)) -> String {
    let word = |name: &str| body[name].as_str().unwrap_or_default();
    format!("{status} {} {}", word("error"), word("reason")).trim_end().to_owned()
}

fn operation(method: &str, path: &str) -> Option<(&'static String, &'static Value)> {
    let (template, item) = OPENAPI["paths"].as_object()?.iter().find(|(template, _)| {
        let (wanted, given) = (template.split('/'), path.split('/'));
        wanted.clone().count() == given.clone().count()
            && wanted.zip(given).all(|(wanted, given)| wanted == given || wanted.starts_with('{'))
    })?;
    Some((template, item.get(method.to_lowercase())?))
}

fn assert_fits(described: &Value, body: &Value) {
    let mut schema = described["content"]["application/json"]["schema"].clone();
    assert!(schema.is_object(), "the file describes no body like {body}");
    schema["components"] = OPENAPI["components"].clone();
    jsonschema::validate(&schema, body).unwrap_or_else(|error| panic!("{error}"));
}
