# promtool test rules alerts-test.yml
# Each alert has a case that must raise it, beside a similar one that must not.
rule_files: [alerts.yml]

tests:
  - name: hosts
    interval: 1m
    input_series:
      - { series: 'up{job="amalgam", instance="dead"}', values: 1 0 0 0 }
      - { series: 'up{job="amalgam", instance="restarted"}', values: 1 1 1 0 }
      - { series: 'up{job="other", instance="foreign"}', values: 0 0 0 0 }
      - { series: 'amalgam_open{instance="closed"}', values: 1 0 0 0 }
      - { series: 'amalgam_open{instance="starting"}', values: 1 0 1 0 }
      - { series: 'amalgam_disk_full{instance="full"}', values: 0 0 0 1 }
      - { series: 'amalgam_disk_full{instance="cleaned"}', values: 1 1 1 0 }
      - { series: 'amalgam_disk_wait_seconds{instance="hung"}', values: 0 0 0 40 }
      - { series: 'amalgam_disk_wait_seconds{instance="slow"}', values: 1 1 1 1 }
      - { series: 'amalgam_certificate_expiry_timestamp_seconds{instance="old"}', values: 2500000x3 }
      - { series: 'amalgam_certificate_expiry_timestamp_seconds{instance="rotated"}', values: 2500000x2 2700000 }
    alert_rule_test:
      - alertname: AmalgamCertificateExpiring
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: warning, instance: old }
            exp_annotations: { summary: The certificate of old has less than 30 days left. }
      - alertname: AmalgamHostDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: warning, job: amalgam, instance: dead }
            exp_annotations: { summary: The daemon at dead does not answer. }
      - alertname: AmalgamHostClosed
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, instance: closed }
            exp_annotations: { summary: "closed runs, but takes no transactions." }
      - alertname: AmalgamDiskHangs
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, instance: hung }
            exp_annotations:
              summary: "The disk at hung does not finish a write, so its replicas do not count."
      - alertname: AmalgamDiskFull
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, instance: full }
            exp_annotations:
              summary: "The log at full lives on its reserve, and the host refuses new work."

  - name: services
    interval: 1m
    input_series:
      - { series: 'amalgam_server_up{instance="a", server="dead"}', values: 1 0 0 0 }
      - { series: 'amalgam_server_up{instance="b", server="dead"}', values: 1 1 1 1 }
      - { series: 'amalgam_server_up{instance="a", server="deployed"}', values: 1 0 1 0 }
      - { series: 'amalgam_server_up{instance="a", server="moved", service="stock"}', values: 1 0 0 0 }
      - { series: 'amalgam_server_up{instance="b", server="moved", service="stock"}', values: 0 1 1 1 }
      - { series: 'amalgam_server_up{instance="a", server="lost", service="books"}', values: 1 0 0 0 }
      - { series: 'amalgam_server_up{instance="b", server="lost", service="books"}', values: 0 0 0 0 }
    alert_rule_test:
      - alertname: AmalgamServiceDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a, server: dead }
            exp_annotations: { summary: The server dead takes no calls. See `amalgam services`. }
          - exp_labels: { severity: critical, server: lost, service: books }
            exp_annotations: { summary: The server lost takes no calls. See `amalgam services`. }

  # Host a waits for a group, and b has just restarted. Host c waits for a transaction, and d did briefly.
  - name: restarts
    interval: 1m
    input_series:
      - { series: 'amalgam_awaited_groups{instance="b"}', values: 0 0 0 7 }
      - { series: 'amalgam_awaited_groups{instance="a"}', values: 1x3 }
      - { series: 'amalgam_servers_closed{instance="a"}', values: 2x3 }
      - { series: 'amalgam_awaited_groups{instance="c"}', values: 0x3 }
      - { series: 'amalgam_servers_closed{instance="c"}', values: 0 1 1 1 }
      - { series: 'amalgam_awaited_groups{instance="d"}', values: 0x3 }
      - { series: 'amalgam_servers_closed{instance="d"}', values: 0 1 0 1 }
      - { series: 'amalgam_replica_waits{instance="a", group="0", awaited="host 3"}', values: 1x3 }
      - { series: 'amalgam_replica_waits{instance="b", group="0", awaited="host 3"}', values: 1x3 }
      - { series: 'amalgam_replica_waits{instance="c", group="1", awaited="host 2"}', values: _ _ _ 1 }
      - { series: 'amalgam_replica_waits{instance="d", group="2"}', values: 0x3 }
    alert_rule_test:
      - alertname: AmalgamGateWaits
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, group: "0", awaited: host 3 }
            exp_annotations:
              summary: "The log of host 0 waits for host 3. See `amalgam fleet vouch`."
      - alertname: AmalgamRestartWaits
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: "a has restarted, and keeps its stores closed until other groups answer."
      - alertname: AmalgamServerKeptClosed
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, instance: c }
            exp_annotations: { summary: c keeps a server closed until a transaction ends. }

  # Group 0 is whole, 1 has lost a host, 2 has one dead and one at the gate, and 3 has two that are
  # scraped but cut off. Group 4 has a single replica by design.
  - name: groups
    interval: 1m
    input_series:
      - { series: 'amalgam_group_size{group="0"}', values: 4x6 }
      - { series: 'amalgam_group_size{group="1"}', values: 4x6 }
      - { series: 'amalgam_group_size{group="2"}', values: 4x6 }
      - { series: 'amalgam_group_size{group="3"}', values: 4x6 }
      - { series: 'amalgam_group_size{group="4"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="0", instance="a"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="0", instance="b"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="0", instance="c"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="0", instance="d"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="1", instance="a"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="1", instance="b"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="1", instance="c"}', values: 1x6 }
      - { series: 'amalgam_follower_silent{group="1", follower="9"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="2", instance="a"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="2", instance="b"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="2", instance="c"}', values: 0x6 }
      - { series: 'amalgam_replica_caught_up{group="3", instance="a"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="3", instance="b"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="3", instance="c"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="3", instance="d"}', values: 1x6 }
      - { series: 'amalgam_follower_silent{group="3", follower="7"}', values: 1x6 }
      - { series: 'amalgam_follower_silent{group="3", follower="8"}', values: 1x6 }
      - { series: 'amalgam_replica_caught_up{group="4", instance="a"}', values: 1x6 }
    alert_rule_test:
      - alertname: AmalgamGroupAtRisk
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, group: "1" }
            exp_annotations: { summary: The log of host 1 is one failure from losing its majority. }
      - alertname: AmalgamMajorityLost
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical, group: "2" }
            exp_annotations: { summary: The log of host 2 has no majority. }
          - exp_labels: { severity: critical, group: "3" }
            exp_annotations: { summary: The log of host 3 has no majority. }

  - name: waits
    interval: 1m
    input_series:
      - { series: 'amalgam_longest_doubt_seconds{instance="stuck"}', values: 0 0 6 }
      - { series: 'amalgam_longest_doubt_seconds{instance="takeover"}', values: 0 0 1.5 }
      - { series: 'amalgam_longest_lock_wait_seconds{instance="stuck"}', values: 0 20 80 }
      - { series: 'amalgam_longest_lock_wait_seconds{instance="once"}', values: 0 0 20 }
    alert_rule_test:
      - alertname: AmalgamStuckInDoubt
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, instance: stuck }
            exp_annotations: { summary: "A transaction is in doubt at stuck, and keeps its locks." }
      - alertname: AmalgamLongLockWait
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: warning, instance: stuck }
            exp_annotations: { summary: Waits for locks at stuck last over 10 s. }

  - name: work
    interval: 1m
    input_series:
      - { series: 'amalgam_commits_total{job="slow"}', values: 0+1000x20 }
      - { series: 'amalgam_aborts_total{job="slow", reason="overload"}', values: 0+100x20 }
      - { series: 'amalgam_aborts_total{job="slow", reason="deadlock"}', values: 0+10x20 }
      - { series: 'amalgam_aborts_total{job="slow", reason="requested"}', values: 0+900x20 }
      - { series: 'amalgam_commit_duration_seconds_bucket{job="slow", le="0.25"}', values: 0+950x20 }
      - { series: 'amalgam_commit_duration_seconds_bucket{job="slow", le="0.5"}', values: 0+1000x20 }
      - { series: 'amalgam_commit_duration_seconds_bucket{job="slow", le="+Inf"}', values: 0+1000x20 }
      - { series: 'amalgam_commit_duration_seconds_bucket{job="fast", le="0.25"}', values: 0+995x20 }
      - { series: 'amalgam_commit_duration_seconds_bucket{job="fast", le="0.5"}', values: 0+1000x20 }
      - { series: 'amalgam_commit_duration_seconds_bucket{job="fast", le="+Inf"}', values: 0+1000x20 }
      - { series: 'amalgam_server_log_bytes{instance="a", server="hoarder"}', values: 500000000x20 }
      - { series: 'amalgam_server_checkpoint_bytes{instance="a", server="hoarder"}', values: 1000x20 }
      - { series: 'amalgam_server_log_bytes{instance="a", server="large"}', values: 500000000x20 }
      - { series: 'amalgam_server_checkpoint_bytes{instance="a", server="large"}', values: 300000000x20 }
    alert_rule_test:
      - alertname: AmalgamManyAborts
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, job: slow, reason: overload }
            exp_annotations: { summary: There is more than one abort for overload to 20 commits. }
      - alertname: AmalgamSlowCommits
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, job: slow }
            exp_annotations: { summary: One commit in a hundred takes over 250 ms. }
      - alertname: AmalgamLogPinned
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, server: hoarder }
            exp_annotations: { summary: hoarder at a does not checkpoint. }

  - name: copies aside
    interval: 1m
    input_series:
      - { series: 'amalgam_copies_with_excess{instance="returned"}', values: 0 0 0 1 }
      - { series: 'amalgam_copies_with_excess{instance="discarded"}', values: 1 1 1 0 }
    alert_rule_test:
      - alertname: AmalgamCommitsMayBeLost
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, instance: returned }
            exp_annotations:
              summary: returned keeps a copy of a log aside that holds more than its group does.

  - name: An unsettled host raises one alert for the fleet, after an hour
    interval: 1m
    input_series:
      - { series: 'amalgam_knows_unsettled_host{job="one", instance="a"}', values: 1x70 }
      - { series: 'amalgam_knows_unsettled_host{job="one", instance="b"}', values: 1x70 }
      - { series: 'amalgam_knows_unsettled_host{job="other", instance="c"}', values: 0x30 1x40 }
    alert_rule_test:
      - alertname: AmalgamHostUnsettled
        eval_time: 65m
        exp_alerts:
          - exp_labels: { severity: warning, job: one }
            exp_annotations:
              summary: "A removed host is unsettled, and may have left transactions prepared. See `amalgam fleet show`."

  - name: a total outage
    interval: 1m
    input_series:
      - { series: 'up{job="amalgam", instance="a"}', values: 1 0 0 0 0 }
      - { series: 'up{job="amalgam", instance="b"}', values: 1 1 1 0 0 }
      - { series: 'amalgam_group_quorum{job="amalgam", instance="a", group="0"}', values: 1 stale }
    alert_rule_test:
      - { alertname: AmalgamAllHostsDown, eval_time: 2m, exp_alerts: [] }
      - alertname: AmalgamMajorityLost
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, job: amalgam, group: "0" }
            exp_annotations: { summary: The log of host 0 has no majority. }
      - alertname: AmalgamAllHostsDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: critical, job: amalgam }
            exp_annotations: { summary: No daemon of the cluster answers. }

  - name: five replicas need four
    interval: 1m
    input_series:
      - { series: 'amalgam_group_size{job="amalgam", group="0"}', values: 5x2 }
      - { series: 'amalgam_group_quorum{job="amalgam", group="0"}', values: 4x2 }
      - { series: 'amalgam_replica_caught_up{job="amalgam", group="0"}', values: 3x2 }
    alert_rule_test:
      - alertname: AmalgamMajorityLost
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, job: amalgam, group: "0" }
            exp_annotations: { summary: The log of host 0 has no majority. }
