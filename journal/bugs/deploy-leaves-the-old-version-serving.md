---
state: fixed
---
# Deploying a large named service by a second process moves it to a standby that runs the old version

Found by an independent check, on real processes. No release had it.

## How it showed
A store of 120 MB had a standby. As the manual says, the new version was started on the serving host, and the old one was stopped. The standby took over, so the old version went on answering, and nothing said so.

## The cause
[A standby that has caught up takes over from a process that is still replaying](restarted-store-keeps-its-standby-waiting.md). That rule took a deploy for a crash.

## The fix
A process that has waited for the name while another held it keeps the service while it replays. The watchdog still notices if it hangs or keeps dying.

## What it costs
Such a deploy is away for its whole replay, as in 0.3.0. So is a service whose process crashes while a second one waits. A move to a standby with the new version avoids that.

## Tests
`a_second_process_that_has_waited_on_the_serving_host_keeps_the_service_while_it_replays`.
