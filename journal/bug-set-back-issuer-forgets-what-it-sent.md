# A machine that is set back can forget a local read that it has sent on with a token, and the bearer is then shown a mix

New. Open.

## How it showed
An issuer reads on its own host after it has got its token, and puts what it read into the request. If its machine is then reverted with its memory to between the two, and that request is still under way, its bearer may be shown a mix.
No owner is shown it. A request that is complete before its token is issued is safe, unless the second history draws the very same secret.

## The cause
The lock goes back with the machine, and nothing gives that away, since the value has left by the application's own transport without [a pledge](bug-set-back-forgets-what-was-not-logged.md).

## The fix
No daemon can mend it in full. If the issuer is a handler, it takes the lock and sends the value without a word to its host. So every daemon holds the same bits as if it had not yet read, and must let a writer in.
A pledge for each local reply while a token is out would cover the story below, but not a handler. It was not built. The rest would take a force by the SDK before each write to such a transport.

## Tests
`an_issuer_that_is_set_back_leaves_no_request_under_way_that_shows_a_mix` is expected to fail.
