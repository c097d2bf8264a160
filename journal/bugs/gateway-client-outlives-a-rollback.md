# After a rollback, the gateway gave wrong outcomes to clients on other machines

Fixed, for clients that send `amalgam-answered`.
Found by the audit's `gateways_beside_reverts`, whose owners are outside the machine that it reverts.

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

A gateway that remembers fewer answers aborts. For such a client it also asks the replicas before `commit` or `abort` reports an abort.
It does not insist on the header, since a container on its own machine looks just like another machine.

## Tests
`gateways_beside_reverts` fails without the fix. `nothing_commits_if_a_client_has_had_answers_that_the_gateway_does_not_remember` covers owners and handlers.

## An independent check
None yet: whoever found it has also fixed it.
