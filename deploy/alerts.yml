# Prometheus rules for a cluster whose daemons are scraped as the job "amalgam".
# docs/runbook.md says what to do, under each alert's name.
groups:
  - name: amalgam
    rules:
      # How many replicas a force needs. The previous release does not say.
      - record: group:amalgam_quorum:max
        expr: >
          max by (job, group) (amalgam_group_quorum)
          or floor(max by (job, group) (amalgam_group_size) / 2) + 1
      # How many more replicas a group can lose, by those that are scraped. If all its hosts are down, only
      # their last samples tell of it.
      - record: group:amalgam_spare_replicas:count
        expr: >
          sum by (job, group) (amalgam_replica_caught_up) - group:amalgam_quorum:max
          or -max by (job, group) (last_over_time(amalgam_group_quorum[1d]) and on (job, instance) up == 0)
      # The same, or fewer if its leader misses some of them.
      - record: group:amalgam_spare_replicas:min
        expr: >
          (max by (job, group) (amalgam_group_size) - sum by (job, group) (amalgam_follower_silent)
            - group:amalgam_quorum:max)
          < group:amalgam_spare_replicas:count
          or group:amalgam_spare_replicas:count

      - alert: AmalgamHostDown
        expr: up{job="amalgam"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The daemon at {{ $labels.instance }} does not answer."

      - alert: AmalgamAllHostsDown
        expr: sum by (job) (up{job="amalgam"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No daemon of the cluster answers."

      - alert: AmalgamHostClosed
        expr: amalgam_open == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} runs, but takes no transactions."

      - alert: AmalgamGateWaits
        expr: max by (job, group, awaited) (amalgam_replica_waits) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The log of host {{ $labels.group }} waits for {{ $labels.awaited }}. See `amalgam fleet vouch`."

      - alert: AmalgamRestartWaits
        expr: amalgam_awaited_groups > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has restarted, and keeps its stores closed until other groups answer."

      - alert: AmalgamServerKeptClosed
        expr: amalgam_servers_closed > 0 and amalgam_awaited_groups == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} keeps a server closed until a transaction ends."

      # A service with standbys needs to run on only one of its hosts.
      - alert: AmalgamServiceDown
        expr: >
          amalgam_server_up{service=""} == 0
          or max by (job, server, service) (amalgam_server_up{service!=""}) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The server {{ $labels.server }} takes no calls. See `amalgam services`."

      - alert: AmalgamGroupAtRisk
        expr: >
          group:amalgam_spare_replicas:min == 0
          and on (job, group) max by (job, group) (amalgam_group_size) > 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The log of host {{ $labels.group }} is one failure from losing its majority."

      - alert: AmalgamMajorityLost
        expr: group:amalgam_spare_replicas:min < 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The log of host {{ $labels.group }} has no majority."

      - alert: AmalgamCommitsMayBeLost
        expr: amalgam_copies_with_excess > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} keeps a copy of a log aside that holds more than its group does."

      - alert: AmalgamStuckInDoubt
        expr: amalgam_longest_doubt_seconds > 5
        labels: { severity: critical }
        annotations:
          summary: "A transaction is in doubt at {{ $labels.instance }}, and keeps its locks."

      - alert: AmalgamLongLockWait
        expr: amalgam_longest_lock_wait_seconds > 10
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Waits for locks at {{ $labels.instance }} last over 10 s."

      - alert: AmalgamManyAborts
        expr: >
          sum by (job, reason) (rate(amalgam_aborts_total{reason=~"deadlock|failure|overload|timeout"}[5m]))
          > on (job) group_left 0.05 * sum by (job) (rate(amalgam_commits_total[5m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "There is more than one abort for {{ $labels.reason }} to 20 commits."

      - alert: AmalgamSlowCommits
        expr: >
          histogram_quantile(0.99, sum by (job, le) (rate(amalgam_commit_duration_seconds_bucket[5m])))
          > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One commit in a hundred takes over 250 ms."

      - alert: AmalgamDiskFull
        expr: amalgam_disk_full == 1
        labels: { severity: critical }
        annotations:
          summary: "The log at {{ $labels.instance }} lives on its reserve, and the host refuses new work."

      - alert: AmalgamDiskHangs
        expr: amalgam_disk_wait_seconds > 5
        labels: { severity: critical }
        annotations:
          summary: "The disk at {{ $labels.instance }} does not finish a write, so its replicas do not count."

      - alert: AmalgamLogPinned
        expr: amalgam_server_log_bytes > 4 * amalgam_server_checkpoint_bytes + 64e6
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.server }} at {{ $labels.instance }} does not checkpoint."

      - alert: AmalgamHostUnsettled
        expr: max by (job) (amalgam_knows_unsettled_host) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "A removed host is unsettled, and may have left transactions prepared. See `amalgam fleet show`."

      - alert: AmalgamCertificateExpiring
        expr: amalgam_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} has less than 30 days left."
