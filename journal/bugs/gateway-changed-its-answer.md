---
state: fixed
---
# The gateway changed its answer to a repeated commit, and its example clients changed values

Found by an independent check of the gateway.

The daemon keeps no record of a transaction that changed nothing. So a reader's second `commit` said `aborted` after the first had succeeded. A veto came back as a failure that was worth a retry.
Logging each reader would cost it a force. The gateway now remembers its recent endings, also if the client has hung up, and a repeated commit waits for the first.
After a restart a reader can still be called aborted, as by every SDK. Test: `repeated_commit_of_a_reader_or_after_a_veto_gives_the_same_answer`.

The example clients left values to their language's JSON library. Node's rounded a `delta` of 2^60 and turned a bound of `NaN` into no bound. Go's stored a `[]byte` as its base64, and replaced a string's invalid UTF-8.
Both now send exact values or refuse, and `add` takes its numbers as strings too. Test: `example_clients_send_bytes_and_large_integers_exactly`.
