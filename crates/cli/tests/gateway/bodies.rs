//! What the bodies of requests may cost the gateway.

use serde_json::json;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};

use crate::{
    client::{cells, start, summary},
    process::PASSWORD,
};

#[tokio::test]
async fn a_value_of_the_wrong_type_is_refused_at_its_first_byte() {
    let (_fleet, gateway) = start(&[]).await;
    // A parser that reads on finds that the array never ends.
    for start in [r#"{"calls": [{"request": [[0], "#, r#"{"calls": [{"request": {"base64": [[0], "#]
    {
        let (status, said) = gateway.send(gateway.request("POST", "/v1/transact"), start).await;
        assert!(status == 400 && said.to_string().contains("invalid type: sequence"), "{said}");
    }
}

#[tokio::test]
async fn large_bodies_share_a_bound_and_small_ones_pass_them() {
    let (_fleet, gateway) = start(&[]).await;
    let mut uploads = Vec::new();
    for _ in 0..16 {
        let head = format!(
            "POST /v1/transact HTTP/1.1\r\nauthorization: Bearer {PASSWORD}\r\n\
             expect: 100-continue\r\ncontent-length: {}\r\n\r\n",
            8 << 20
        );
        let mut upload =
            BufReader::new(TcpStream::connect(&gateway.process.address).await.unwrap());
        upload.write_all(head.as_bytes()).await.unwrap();
        // The gateway asks for the body once it has room for it.
        let mut answer = String::new();
        upload.read_line(&mut answer).await.unwrap();
        assert!(answer.contains("100 Continue"), "{answer}");
        uploads.push(upload);
    }
    let large = json!({"calls": [cells(&format!("put k {}", "x".repeat(100_000)))]});
    assert_eq!(summary(&gateway.post("/v1/transact", large.clone()).await), "503 unavailable");
    gateway.ok("/v1/transact", json!({"calls": [cells("get k")]})).await;
    uploads.pop();
    gateway.ok("/v1/transact", large).await;
}
