//! The driver for the Rust SDK. It runs as a task of the test.

use std::{path::PathBuf, time::Duration};

use amalgam::{Bytes, Error, Host, Once, Plan, Result, Transaction, store::Access};
use data_encoding::HEXLOWER;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, DuplexStream};

pub async fn own(socket: PathBuf, pipe: DuplexStream) {
    let (host, mut txn) = (Host::connect(socket).await.unwrap(), None);
    let mut lines = BufReader::new(pipe).lines();
    while let Some(line) = lines.next_line().await.unwrap() {
        let answer = match obey(&host, &mut txn, &line).await {
            Ok(text) => format!("ok {text}\n"),
            Err(Error::Aborted(abort)) => {
                let place = abort.plan_call.map(|it| it.to_string()).unwrap_or_default();
                format!("aborted {} {place}\n", abort.reason().word())
            }
            Err(Error::Rejected(why)) => format!("rejected {why}\n"),
            Err(Error::Refused(_)) => "refused\n".into(),
            Err(Error::Unknown(_)) => "unknown\n".into(),
            Err(other) => panic!("{other}"),
        };
        lines.get_mut().write_all(answer.as_bytes()).await.unwrap();
    }
    // As when a process is killed, the daemon sees only that the connection has closed.
    host.disconnect().await;
}

async fn obey(host: &Host, txn: &mut Option<Transaction>, line: &str) -> Result<String> {
    match line.split(' ').collect::<Vec<_>>()[..] {
        ["begin", ms] => {
            let host = host.with_timeout(Duration::from_millis(ms.parse().unwrap()));
            return Ok(txn.insert(host.begin().await?).proved_id().await?.to_string());
        }
        ["call", at, service, payload] => {
            let request = HEXLOWER.decode(payload.as_bytes()).unwrap();
            let reply =
                txn.as_ref().unwrap().shared().call(at.parse().unwrap(), service, request).await?;
            return Ok(HEXLOWER.encode(&reply));
        }
        ["plan", key, at, store, ref calls @ ..] => {
            let mut plan = Plan::new();
            for [at, service, payload] in calls.as_chunks().0 {
                plan.call(
                    at.parse().unwrap(),
                    service,
                    HEXLOWER.decode(payload.as_bytes()).unwrap(),
                );
            }
            let committed = match key {
                "-" => host.run_plan(&plan).await?,
                _ => {
                    host.run_plan_once(&Once::new(key, (at.parse().unwrap(), store)), &plan).await?
                }
            };
            let replies = committed.replies.unwrap();
            return Ok(Vec::from_iter(replies.iter().map(|it| HEXLOWER.encode(it))).join(","));
        }
        ["commit"] => txn.take().unwrap().commit().await?,
        ["abort"] => txn.take().unwrap().abort(),
        ["resolve", id] => {
            let has_committed = host.resolve(id.parse().unwrap()).await?;
            return Ok(if has_committed { "committed" } else { "aborted" }.into());
        }
        ["confirm"] => txn.as_ref().unwrap().confirm().await?,
        ["checkpoint"] => *txn = Some(txn.take().unwrap().checkpoint().await?),
        ["hand-over"] => return txn.take().unwrap().hand_over().await,
        ["take-over", token] => *txn = Some(host.take_over(token).await?),
        _ => panic!("{line} is not a command"),
    }
    Ok(String::new())
}

pub async fn handle(mut store: Access, request: Bytes) -> Result<Bytes> {
    let mut result = request.clone();
    if !matches!(request.first(), Some(b'=' | 0xff)) {
        for each in str::from_utf8(&request).unwrap().split("; ") {
            result = step(&mut store, &each.split(' ').collect::<Vec<_>>()).await?;
        }
    }
    Ok(result)
}

async fn step(store: &mut Access, words: &[&str]) -> Result<Bytes> {
    match words {
        ["put", key, value] => store.put(key, value).await.map(|()| Bytes::new()),
        ["append", key, value] => store.append(key, value).await.map(|()| Bytes::new()),
        ["delete", key] => store.delete(key).await.map(|()| Bytes::new()),
        ["get", key] => Ok(store.get(key).await?.unwrap_or("none".into())),
        ["add", key, delta] => {
            Ok(store.add(key, delta.parse().unwrap(), 0..).await?.to_string().into())
        }
        ["scan", prefix] => {
            let (mut scan, mut found) = (store.scan_prefix(prefix), Vec::new());
            while let Some((key, value)) = scan.next().await? {
                found.extend([&key[..], b"=", &value, b","].concat());
            }
            Ok(found.into())
        }
        ["call", at, service, rest @ ..] => {
            store.call(at.parse().unwrap(), service, rest.join(" ")).await
        }
        ["both", at, service, rest @ ..] => {
            let requests = rest.join(" ").replace(", ", "; ");
            let call = |it: &str| store.call(at.parse().unwrap(), service, it.to_owned());
            let calls = Vec::from_iter(requests.split(" & ").map(call));
            Ok(futures::future::try_join_all(calls).await?.concat().into())
        }
        ["reject"] => Err(Error::rejected("no")),
        _ => panic!("the handler was told to fail"),
    }
}
