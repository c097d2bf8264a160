# The gateway

## The problem
Only Rust and Python could own a transaction or keep a store. The local protocol is public, but a correct client of it is large: the Python package
has over 3,000 lines, even with the store borrowed from Rust. We wanted `curl` to be enough, with the logic staying in the Rust SDK.

None of the choices below was timed. The gateway is not on the critical path, and each choice was made for its behaviour under faults.

## What ties a transaction to its owner
| option | verdict |
| --- | --- |
| the connection, as at the daemon's socket | Not built. `curl` makes a connection for each request, and client pools use any of theirs |
| a WebSocket or a held response | Not built. It notices a dead owner at once, but a shell cannot use it, and OpenAPI cannot describe it |
| the transaction's id | Not built. Ids are public, so any client could commit another's half-done work |
| a secret handle and an idle timer | Chosen. A dead owner keeps its locks for up to 5 s, where one with an SDK loses them at once |

A request that waits for a lock stops the timer, or every waiter would be taken for dead. A client that hangs up during a call aborts its transaction,
since it cannot know whether the call took effect.

## A handle that the gateway does not know
The obvious answer is "aborted", and it is wrong. A client whose response to `commit` was lost asks again, hears "aborted", retries, and bills twice.
A table of recent outcomes would be lost in a restart, which is the likeliest cause of a lost response. So an owner's handle begins with the transaction's id, and the gateway
asks the daemon for the outcome. It remembers only its own last 1,024 aborts, and only so that it can give their reason.

## How a call reaches a server
| option | verdict |
| --- | --- |
| the gateway posts to the application's URL | Not built. It saves one request for each call. But the application needs a port and a way to recognise the gateway, and the gateway needs an HTTP client |
| the application polls for calls | Chosen. One password and one OpenAPI file cover both directions, and a joined token ends with the same `reply` |
| votes, the log and waits over HTTP | Not built. Each application would write its own recovery, which is what the gateway is there to avoid |

Services are named on the command line. So a client cannot claim a name, and a store recovers its in-doubt transactions even while its handlers are down.

## Who gets in
The daemon's policy rests on the user of each connection, which TCP does not tell. An open loopback port would give every local user, and every web page, the gateway's rights.
So a port always needs a password. Browsers do not send a bearer token by themselves, which also defeats DNS rebinding. `--allow-remote` is off because there is no TLS.

The first version counted every connection against the limit of 4,096. A local user without the password could then have kept all clients out.
Now only connections that were let in count, and the oldest of the others are closed.

## The OpenAPI file
`utoipa` derives it from the routes' own types. A test compares the committed file with the served one, runs every operation, and checks each exchange against the file's schemas.

## The conformance suite
A file of cases with an interpreter in each language would repeat the cluster, the kills and the assertions in each. So the cases are written once, in Rust,
and each SDK has a driver of about 90 lines that obeys commands on its standard input.
