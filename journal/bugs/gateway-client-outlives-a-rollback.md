---
state: fixed
---
# After a rollback, the gateway gave wrong outcomes to clients on other machines


## How it showed
In a run with six reverts, two owners heard "committed" although their writes were lost. In another, two heard "aborted" although they had committed.

## The cause
A program that uses an SDK is reverted with its daemon. A client of `--allow-remote` is not, and its handle is valid again in the reverted gateway.

- If the snapshot came before the first call, `commit` committed an empty transaction. That needs no proof, so the daemon did not notice its rollback.
- If the transaction had committed after the snapshot, `abort` found it open, and a repeated `commit` found its link closed. Both answered from memory.
- By reading: a handler's `reply` would commit without the writes that it had made since the snapshot.

## The options
| option | verdict |
| --- | --- |
| Prove the commit of an empty transaction | It does nothing for handlers |
| Prove each request before it is answered | It costs a round trip for each. And the next request after the rollback would repeat the lost one's pledge, so an idle host would not notice |
| **The client says how many answers it has had** | **Chosen.** Only the client has survived, so only it can know |

A gateway that remembers fewer answers aborts. It also asks the replicas before it reports an abort.

## Tests
`gateways_beside_reverts` fails without the fix. `nothing_commits_if_a_client_has_had_answers_that_the_gateway_does_not_remember` covers owners and handlers.

## An independent check
The header `amalgam-answered` was optional at first, so a client that left it out still got both wrong answers. Now every request with a handle is refused without it
(`a_request_that_does_not_count_its_answers_is_refused_and_does_nothing`). Two milder rules were rejected:

- Insist only with `--allow-remote`. A proxy that adds TLS, or a tunnel, brings remote clients in over loopback.
- Insist only on `commit` and `reply`. A request without the header could raise the gateway's count to that of a `commit` that is sent beside it.

By reading, `checkpoint` still reported an abort from memory. It now asks the replicas too. No test reverts a machine under it.
