//! Records that grow with the number of open transactions, or of their servers.

use amalgam_wire::Reason;

use crate::stage::Stage;

#[test]
fn a_host_that_has_missed_the_deaths_of_a_crowd_logs_more_news_than_a_segment_holds() {
    let mut stage = Stage::with(4, |config| config.segment_bytes = 2048);
    let (owner, server) = (stage.owner(0), stage.server(1, "s"));
    stage.warm_up(owner, &[server]);
    // Every other one stays open, so the dead are no single range.
    for _ in 0..700 {
        let [txn, _] = [stage.begin(owner), stage.begin(owner)];
        stage.call(txn, &[owner, server]);
    }
    stage.crash(3);
    stage.kill(server);
    assert_eq!(stage.counter(1, "declared_dead"), 700);

    stage.restart(3);
    stage.pass_ms(1000);
    let (owner, server) = (stage.owner(1), stage.server(3, "s"));
    stage.transact(owner, &[server]);
}

#[test]
fn a_transaction_whose_decision_would_not_fit_a_segment_aborts_as_overload() {
    let mut stage = Stage::with(16, |config| config.segment_bytes = 2048);
    let (owner, name) = (stage.owner(0), &*"s".repeat(128).leak());
    let servers = Vec::from_iter((1..16).map(|host| stage.server(host, name)));
    // That is too much to ride a ballot, so each host forces it, and the decision names its server.
    stage.redo_bytes = 300;
    stage.transact(owner, &servers[..6]);

    let txn = stage.begin(owner);
    for &server in &servers {
        stage.write_in(txn, owner, server);
        if stage.returned(owner).is_err() {
            break;
        }
    }
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Err(Reason::Overload));
    assert!(!stage.ended(servers[0]));
}
