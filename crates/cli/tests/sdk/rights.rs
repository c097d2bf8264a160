//! Who may call a server, and who may only read. All here are one user, whom each host shows as `root`, and who needs no
//! entry only on a server's own host.

use std::time::Duration;

use amalgam::{
    Bytes, Caller, Door, Error, HostId, Identity, Once, Plan, Reason, Result, Style,
    server::{self, Server},
    store::{self, Access, Durability::Recoverable, Topic},
};
use amalgam_lab::faults::Fault;

use crate::{
    fleet::{Fleet, eventually, obey},
    policy::set_policy,
};

const READS: &str = "[access.calls.kv]\nreaders = [\"root\"]";
const CLOSED: &str = "[access.calls.kv]\ncallers = [\"web\"]";
const WRITE: &str = "may only read";
const CALL: &str = "may not call \"kv\"";

impl Fleet {
    async fn try_call(&self, from: HostId, to: (HostId, &str), request: &str) -> Result<Bytes> {
        let call = |mut txn: Caller| txn.call(to.0, to.1, request.to_owned());
        self.hosts[from as usize].transact(call).await
    }

    fn allow(&self, host: HostId, tables: &str) {
        let said = set_policy(&self.cluster, host, tables);
        assert!(said.starts_with("Reloaded") && !said.contains("Warning"), "{said}");
    }
}

#[track_caller]
fn assert_vetoed<T>(result: Result<T>, words: &str) {
    let error = result.err().expect("it was let pass");
    assert!(error.reason() == Some(Reason::Vetoed) && error.to_string().contains(words), "{error}");
}

/// Host 1 has the store "kv", and host 2 the store "front".
async fn start() -> Fleet {
    let fleet = Fleet::start(&[]).await;
    fleet.add_store(1, "kv", Recoverable).await;
    fleet.add_store(2, "front", Recoverable).await;
    fleet.call(1, "kv", "put k 1").await;
    fleet
}

#[tokio::test]
async fn a_reload_closes_a_server_to_calls_and_plans_and_a_restart_keeps_it_closed() {
    let fleet = start().await;
    let mut running = fleet.hosts[0].begin().await.unwrap();
    running.call(1, "kv", "put k 2").await.unwrap();
    fleet.allow(1, CLOSED);
    assert_vetoed(running.call(1, "kv", "get k").await, CALL);
    drop(running);
    assert_vetoed(fleet.try_call(0, (2, "front"), "put f 1 via 1 kv get k").await, CALL);
    assert_vetoed(fleet.hosts[0].run_plan(Plan::new().call(1, "kv", "put k 3")).await, CALL);
    let once = Once::new("order 7", (1, "kv"));
    assert_vetoed(
        fleet.hosts[0].run_plan_once(&once, Plan::new().call(2, "front", "")).await,
        CALL,
    );
    assert_eq!(fleet.try_call(1, (1, "kv"), "get k").await.unwrap(), "1", "its own user");
    let topic = &Topic { host: 1, store: "kv".into(), name: "news".into() };
    let by_admin = fleet.hosts[0].transact(|txn| async move { topic.fetch(&txn).await }).await;
    assert!(by_admin.unwrap().is_empty());

    fleet.bounce(Fault::KillManager, &[1]);
    assert_vetoed(fleet.try_call(0, (1, "kv"), "get k").await, CALL);
    fleet.allow(1, "[access.calls.kv]\ncallers = [\"root\"]\nreaders = [\"*\"]");
    assert_eq!(fleet.call(1, "kv", "put j 1 get k").await, "1");
    assert_eq!(fleet.call(2, "front", "get f").await, "");
    fleet.settle().await;
}

#[tokio::test]
async fn a_reader_writes_nothing_there_nor_through_that_server_but_may_write_elsewhere() {
    let fleet = start().await;
    fleet.allow(1, READS);
    assert_vetoed(fleet.try_call(0, (1, "kv"), "put k 2").await, WRITE);
    assert_vetoed(fleet.try_call(0, (1, "kv"), "via 2 front put f 2").await, WRITE);
    assert_vetoed(fleet.try_call(0, (1, "kv"), "via 1 kv put k 2").await, WRITE);
    assert_vetoed(fleet.hosts[0].run_plan(Plan::new().call(1, "kv", "put k 3")).await, WRITE);
    let mixed = |mut txn: Caller| async move {
        txn.call(1, "kv", "via 2 front get f").await?;
        txn.call(2, "front", "put f 1 via 1 kv get k").await
    };
    assert_eq!(fleet.hosts[0].transact(mixed).await.unwrap(), "1");
    assert_eq!(fleet.call(2, "front", "get f").await, "1");

    fleet.allow(1, "");
    fleet.allow(0, &format!("[access]\nreaders = [\"{}\"]", nix::unistd::geteuid()));
    assert_vetoed(fleet.try_call(0, (2, "front"), "put f 2").await, WRITE);
    assert_vetoed(fleet.try_call(0, (2, "front"), "via 1 kv put k 2").await, WRITE);
    assert_eq!(fleet.call(2, "front", "via 1 kv get k").await, "1");
    let report = fleet.hosts[0].with_snapshot([(1, "kv"), (2, "front")]);
    assert_eq!(report.transact(|mut txn| txn.call(1, "kv", "get k")).await.unwrap(), "1");
    fleet.allow(1, CLOSED);
    assert_vetoed(report.transact(|mut txn| txn.call(1, "kv", "get k")).await, CALL);
    fleet.settle().await;
}

#[tokio::test]
async fn an_owner_gains_no_right_by_naming_a_birth_host() {
    let fleet = start().await;
    let (edge, call) =
        (fleet.hosts[0].with_birth_host(1), |mut txn: Caller| txn.call(1, "kv", "put k 2"));
    fleet.allow(1, CLOSED);
    assert_vetoed(edge.transact(call).await, CALL);
    assert_vetoed(edge.run_plan(Plan::new().call(1, "kv", "get k")).await, CALL);
    fleet.allow(1, "");
    edge.transact(call).await.unwrap();
    fleet.allow(0, &format!("[access]\nreaders = [\"{}\"]", nix::unistd::geteuid()));
    assert_vetoed(edge.transact(call).await, WRITE);
    let report = edge.with_snapshot([(1, "kv")]);
    assert_eq!(report.transact(|mut txn| txn.call(1, "kv", "get k")).await.unwrap(), "2");
    fleet.settle().await;
}

#[tokio::test]
async fn a_user_who_becomes_a_reader_writes_no_more_in_a_transaction_born_elsewhere() {
    let fleet = start().await;
    let mut running = fleet.hosts[0].with_birth_host(2).begin().await.unwrap();
    running.call(1, "kv", "get k").await.unwrap();
    fleet.allow(0, &format!("[access]\nreaders = [\"{}\"]", nix::unistd::geteuid()));
    assert!(running.call(1, "kv", "put k 2").await.is_err(), "it has written");
    assert_eq!(fleet.try_call(1, (1, "kv"), "get k").await.unwrap(), "1");
}

#[tokio::test]
async fn a_request_that_has_joined_writes_no_more_once_its_caller_is_off_the_list() {
    let (fleet, door) = (Fleet::start(&[]).await, Door::<Access>::new());
    let (behind, socket) = (door.clone(), fleet.cluster.socket(1));
    tokio::spawn(async move { behind.serve(socket, "kv", Recoverable, obey).await });
    eventually(async || door.is_open()).await;
    let fleet = std::sync::Arc::new(fleet);
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    let admin = fleet.clone();
    let work = move |txn| {
        admin.allow(1, CLOSED);
        obey(txn, "put k 2".into())
    };
    let send = async |token: String| door.enter(&token, work).await;
    _ = txn.carry(send, |reply, _| reply.is_ok()).await;
    assert!(txn.commit().await.is_err(), "it has committed");
}

#[tokio::test]
async fn no_write_of_a_store_passes_even_if_its_handler_swallows_the_error() {
    async fn swallow(mut txn: Access, way: Bytes) -> Result<Bytes> {
        _ = match &way[..] {
            b"put" => txn.put("k", "1").await,
            b"delete" => txn.delete("k").await,
            b"append" => txn.append("k", "1").await,
            b"add" => txn.add("k", 1, ..).await.map(drop),
            _ => txn.publish("news", "1").await,
        };
        Ok(Bytes::new())
    }
    let fleet = Fleet::start(&[]).await;
    tokio::spawn(store::serve(fleet.cluster.socket(1), "kv", Recoverable, swallow));
    fleet.wait_for_server(1, "kv").await;
    fleet.allow(1, READS);
    for way in ["put", "delete", "append", "add", "publish"] {
        assert_vetoed(fleet.try_call(0, (1, "kv"), way).await, WRITE);
    }
}

#[tokio::test]
async fn a_token_has_the_rights_of_its_issuer() {
    let (fleet, door) = (Fleet::start(&[]).await, Door::<Access>::new());
    let (behind, socket) = (door.clone(), fleet.cluster.socket(1));
    tokio::spawn(async move { behind.serve(socket, "kv", Recoverable, obey).await });
    eventually(async || door.is_open()).await;
    let visit = async |request: &'static str| {
        let mut txn = fleet.hosts[0].begin().await?;
        let send = async |token: String| door.enter(&token, |it| obey(it, request.into())).await;
        let reply = txn.carry(send, |reply, _| reply.is_ok()).await??;
        txn.commit().await.map(|()| reply)
    };
    visit("put k 1").await.unwrap();
    fleet.allow(1, CLOSED);
    assert_vetoed(visit("get k").await, CALL);
    fleet.allow(1, READS);
    assert_vetoed(visit("put k 2").await, WRITE);
    assert_eq!(visit("get k").await.unwrap(), "1");
}

/// Says who has called it.
struct Mirror;

impl Server for Mirror {
    async fn handle(&self, txn: Caller, _: Bytes) -> Result<Bytes> {
        let show = |it: Option<&Identity>| it.map(|it| (it.to_string(), it.server.clone()));
        let (caller, owner) = (show(txn.called_by()).unwrap(), show(txn.owned_by()).unwrap());
        Ok(format!("{caller:?} {owner:?} {}", txn.is_read_only()).into())
    }
}

#[tokio::test]
async fn a_handler_knows_its_caller_and_the_owner_and_one_with_state_must_heed_readers() {
    let fleet = start().await;
    for (name, style) in [("mirror", Style::Stateless), ("deaf", Style::Standard)] {
        tokio::spawn(server::serve(fleet.cluster.socket(3), name, style, |_| async { Ok(Mirror) }));
        fleet.wait_for_server(3, name).await;
    }
    let owner = r#"("user root of host 0", None)"#;
    assert_eq!(fleet.call(3, "deaf", "").await, format!("{owner} {owner} false"));
    fleet.allow(1, READS);
    let nested = format!(r#"("user root of host 1", Some("kv")) {owner} true"#);
    assert_eq!(fleet.call(2, "front", "via 1 kv via 3 mirror").await, nested);
    assert_vetoed(fleet.try_call(0, (1, "kv"), "via 3 deaf").await, "does not heed");
}

#[tokio::test]
async fn a_standby_without_the_list_takes_no_call() {
    let fleet = start().await;
    fleet.operate("service add stock --is kv@1 --standby 3").await.unwrap();
    tokio::spawn(store::serve(fleet.cluster.socket(3), "kv", Recoverable, obey));
    fleet.allow(1, "[access.calls.stock]\nreaders = [\"root\"]");
    let host = fleet.hosts[0].with_timeout(Duration::from_secs(5));
    let ask =
        |request: &'static str| host.transact(move |mut it| it.call_service("stock", request));
    assert_vetoed(ask("put k 2").await, WRITE);
    assert_eq!(ask("get k").await.unwrap(), "1");

    // The standby has heard nothing from the first host since its own start.
    let _lost = fleet.cluster.apply(Fault::Kill, &[1]).unwrap();
    fleet.bounce(Fault::KillManager, &[3]);
    assert_vetoed(ask("put k 2").await, "copy [access.calls.kv] there");
    fleet.allow(3, READS);
    assert_vetoed(ask("put k 2").await, WRITE);
    assert_eq!(ask("get k").await.unwrap(), "1");
}

#[tokio::test]
async fn a_list_with_a_mistake_is_refused_and_a_misspelt_name_draws_a_warning() {
    let fleet = start().await;
    for (table, words) in [
        ("kv]\ncallers = [\"*\"]", "only `readers`"),
        ("kv]\ncallers = [\"web, shop\"]", "is not one user"),
        ("kv]\nreaders = [\"@500\"]", "by its name"),
        ("kv]\nwriters = []", "unknown field `writers`"),
        ("kv]\nreaders = [\"@no-such-group\"]", "has no @no-such-group"),
        ("vk]", "no server \"vk\" has run"),
    ] {
        let said = set_policy(&fleet.cluster, 1, &format!("[access.calls.{table}"));
        assert!(said.contains(words), "{said}");
    }
    assert!(matches!(fleet.try_call(0, (1, "kv"), "reject").await, Err(Error::Rejected(_))));
}
