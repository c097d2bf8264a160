//! What HTTP's own framing does to a request and its response.

use amalgam::{Reason, TOKEN_HEADER};
use amalgam_tower::Carry;
use axum::http::Request;
use http_body_util::BodyExt;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tonic::transport::Channel;
use tower::{ServiceExt, service_fn};

use super::{Site, balance, web::client};
use crate::fleet::Fleet;

/// Relays HTTP/2, and resets a response's stream in place of its body.
async fn reset_bodies(listener: TcpListener, server: String, code: u8) -> io::Result<()> {
    let (mut asks, mut hears) = listener.accept().await?.0.into_split();
    let (mut says, mut takes) = TcpStream::connect(server).await?.into_split();
    tokio::spawn(async move { io::copy(&mut asks, &mut takes).await });
    loop {
        let mut frame = vec![0; 9];
        says.read_exact(&mut frame).await?;
        frame.resize(9 + u32::from_be_bytes([0, frame[0], frame[1], frame[2]]) as usize, 0);
        says.read_exact(&mut frame[9..]).await?;
        let is_data = frame[3] == 0;
        if is_data {
            frame = [&[0, 0, 4, 3, 0], &frame[5..9], &[0, 0, 0, code]].concat();
        }
        hears.write_all(&frame).await?;
    }
}

#[tokio::test]
async fn a_body_whose_stream_is_reset_does_not_pass_for_whole() {
    let fleet = Fleet::start(&[]).await;
    let accounts = Site::accounts(&fleet, 1).await;
    let (no_error, internal_error, cancel) = (0, 2, 8);
    for code in [no_error, internal_error, cancel] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/acme", listener.local_addr().unwrap());
        tokio::spawn(reset_bodies(listener, accounts.url.replace("http://", ""), code));
        let channel = Channel::from_shared(url.clone()).unwrap().connect_lazy();
        let txn = fleet.hosts[0].begin().await.unwrap();
        let request = Request::post(url).body(tonic::body::Body::new("5".to_owned())).unwrap();
        assert!(Carry::new(channel, txn.shared()).oneshot(request).await.is_err(), "code {code}");
        assert_eq!(txn.commit().await.unwrap_err().reason(), Some(Reason::Failure));
    }
    assert_eq!(balance(&fleet, 1, "acme").await, 0);
}

/// Without it, the end of the connection would end the body.
#[tokio::test]
async fn a_response_in_http_1_0_states_its_length() {
    let fleet = Fleet::start(&[]).await;
    let site = super::streams::transfers(&fleet).await;
    let send = async |token: String| {
        let mut stream = TcpStream::connect(site.url.replace("http://", "")).await.unwrap();
        let request = format!("POST /finishes HTTP/1.0\r\n{TOKEN_HEADER}: {token}\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        response
    };
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    let response = txn.carry(send, |response, token| response.contains(token)).await.unwrap();
    assert!(response.contains("content-length: 4\r\n") && response.ends_with("done"), "{response}");
}

#[tokio::test]
async fn a_repeated_header_keeps_its_values_and_a_head_needs_no_body() {
    let fleet = Fleet::start(&[]).await;
    let accounts = Site::accounts(&fleet, 1).await;
    let proxy = service_fn(async |mut request: Request<axum::body::Body>| {
        assert_eq!(Vec::from_iter(request.headers().get_all("accept")), ["a/a", "b/b"]);
        *request.method_mut() = "POST".parse().unwrap();
        client().request(request).await.map(|it| it.map(|_| String::new()))
    });
    let request =
        Request::head(accounts.at("acme")).header("accept", "a/a").header("accept", "b/b");
    let txn = fleet.hosts[0].begin().await.unwrap();
    let response =
        Carry::new(proxy, txn.shared()).oneshot(request.body("5".into()).unwrap()).await.unwrap();
    assert_eq!(response.headers()["content-length"], "1");
    assert_eq!(response.collect().await.unwrap().to_bytes(), "");
    txn.commit().await.unwrap();
}
