//! Records that grow with the number of open transactions.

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
