---
state: open
kind: stall
---
# A group of five decides nothing while two of its hosts are down

Found in the course of the other fixes. By whom was not recorded.

## How it showed
In a fleet that was made with `--replicas 5`, a group that has lost two members waits, although a majority runs. So does one of seven that has lost three. Nothing is lost, and four or six replicas are not affected.

## The cause
[Such a group takes one replica more than a majority](set-back-with-five-replicas.md), so that a machine which is set back can replace no commit.

## The fix
None exists without a generation. Three replicas whose two others are dead hold the same bits as a reverted ward and two laggards, whose two others have a commit. Data comes first.
The wait ends when a host returns, or with `amalgam fleet reopen`. A setting once let five go by a majority, at the risk of a lost commit. It is gone.

## Why it is open
A majority runs and does not decide, which breaks the second promise. The wait guards against a loss, and data comes first.

## Tests
`three_replicas_of_five_decide` is expected to fail. `a_group_of_five_is_reopened_from_three` passes.
