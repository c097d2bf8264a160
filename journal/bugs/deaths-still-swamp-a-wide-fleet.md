---
state: open
kind: delay
note: >
  Seen with 0.4.0 at 400 hosts and 60,000 a second. One later run did not jam, but could not be checked.
---
# A fleet of hundreds can jam under full load when many hosts fail or starve at once

Found on [400 machines](../four-hundred-hosts-again.md#2-with-the-defaults-deaths-can-still-swamp-the-fleet). Nothing was lost.

## How it shows
In two runs with the defaults, 20 and 22 hosts were deposed within 35 s. The median machine's traffic rose from under 2 MB a second to 17 or more, and its daemon was 75 and 84% busy. 3% and 1% of the transactions never committed.
The same runs with `machines_are_never_rolled_back` held, though with a cut that was half as long. So did two minutes with the defaults and no faults.

## The cause
Probably what is left of [the storms of news](news-storm-jams-a-wide-fleet.md): the runs had 101,000 and 38,000 deaths, and each death still crosses every link. No profile was taken.

## What has been done
[Calls now name terms](../calls-name-terms.md), so a failed host makes one piece of news, and most other deaths are rationed. News also no longer costs each reply a second proof.
Among 400 simulated hosts that left under a quarter of the deaths. On [384 machines](../four-hundred-hosts-third.md#while-nine-machines-fail), nine failures then made 875 deaths and no jam.
The bug stays open until such a run has been checked, and one with 20,000 waits too.

## Tests
`named_terms.rs` counts the deaths. None shows the jam: it needs hundreds of hosts at full load, of which a simulated second takes over two minutes.
