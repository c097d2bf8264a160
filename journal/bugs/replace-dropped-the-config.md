---
state: fixed
---
# `fleet replace` silently dropped `[access]`, `[limits]`, settings and metrics

New.
Found by an independent check, which followed the installation guide.

## How it showed
The guide deletes the hosts' directories from the operator's machine. `replace` and `add` took `[settings]` from any directory that was still there, and nothing else from anywhere.
So a new machine admitted no service's user, served no metrics, and ran with other settings than its peers. Nothing said so.

## The fix
The dead machine cannot be asked, so there were three ways.

| way | verdict |
| --- | --- |
| Always ask for `--config` | It breaks every script, also where all configs are the same |
| Guardians keep their ward's config | Exact, but a new message between peers for one rare command |
| The operator keeps copies, and the running hosts are a check | **Chosen.** Daemons only answer one more order |

A copy can be out of date. So can the directory that `init` made, if it was copied to its machine and edited there. The old code trusted that directory.
Now only a directory in which the host has run is trusted. Any other copy is compared with the running hosts, and `replace` stops if they all have something else.
What is left is an edit to that one host since the last `fleet` command. The command lists every key that it wrote, and its source.

`fleet show` lists the settings that differ between hosts. It still exits with 0, since a change of settings is rolled host by host with `show --wait`.

## Tests
`crates/cli/tests/daemon/configs.rs`.
