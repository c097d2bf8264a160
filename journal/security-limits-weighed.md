# The limits of security, weighed one by one

The manual names limits that nobody had judged. The question for each: can somebody who is trusted with nothing use it under default settings? By default a host admits only root and the daemon's user, has no lists, no successors, no metrics and no spans.

| limit | verdict | why | shown by |
| --- | --- | --- | --- |
| Removed keys that answer a stale host first | **fixed** | [A host now waits for its whole group](bugs/removed-keys-need-only-answer-first.md) | its test |
| Users that share a number, and a standby's wider list | **fixed** | [The first](bugs/one-number-is-taken-for-one-user.md) and [the second](bugs/standby-with-another-list-looks-ready.md) | their tests |
| Root and the daemon's user are one user | stays | Both can read the host's key and log, so no rule could keep them apart | |
| A host that was down during `rotate --authority` believes the old key | stays | It takes the stolen `authority.key`, or the keys of all the host's guardians. The host then sees what it would see if nothing had changed, as in [the bound](bugs/stale-host-believes-removed-keys.md). Every host that has heard refuses those forgeries. A thief who can pose as the whole group need not cut the host off, only be quicker | `the_old_key_makes_no_good_certificate_while_a_host_is_down` |
| A removal with much of the fleet away leaves no seal | stays | It takes several stolen keys and a stale host. A seal from a minority could void a true roster, and so lose commits. The command says that it has sealed nothing, and what to run | `half_of_a_group_is_not_sealed_while_most_of_the_fleet_is_out_of_reach` |
| A web service without a name has no list | stays | It keeps no state in Amalgam. It needs a token of an admitted client, and its own calls pass the lists of the services that do keep state. One that needs a list takes a name | `a_token_has_the_rights_of_its_issuer` |
| A stateless server runs as usual in a read-only call | stays | All its calls are read-only, so it changes nothing that a transaction covers. No daemon can see what a process does outside | `a_handler_knows_its_caller_and_the_owner_and_one_with_state_must_heed_readers` |
| Admitted clients can overload a service, or hold its locks | stays | That takes an entry in `[access]`, and costs time, never data. A list of callers keeps them from a service | the tests in `greed.rs` |
| A stranger's loop of connects costs processor time | stays | Any local user can use up a processor without Amalgam. It is turned away before it holds anything | `a_flood_of_connections_from_one_process_leaves_room_for_another`, for an admitted user |
| A successor can mark another service's log | stays | The list is empty by default. A mark stops a service, and changes no data | `only_a_server_whose_user_is_named_for_that_may_have_anothers_log_marked` |
| A thief can use a token first | stays | Amalgam sends tokens only over its own TLS. The application chooses how to carry them. The thief must also be a process that a daemon admits, or a client of one | |
| The gateway does not slow guesses | stays | It refuses a port without a password, and any address but loopback without TLS or `--allow-remote`. A delay would not save a weak password from parallel guesses, and a limit for all would let a stranger lock the clients out | |
| Metrics and spans are plain HTTP | stays | Both are off by default | |
| Logs and backups are neither encrypted nor signed | stays | Only their owner can read their files. Encryption at rest is a feature | |
| The adapter's default `sslmode=prefer` verifies nothing | was a hole, and [has since been closed](bugs/postgres-default-tls-verifies-nothing.md) | The operator writes that address, and it means what it means to every other client of PostgreSQL. To refuse it would stop each service that reaches its database without TLS. That was not done, and the manual names it | |

Where the last column is empty, the verdict comes from reading the code.

## A second reader's verdict
An independent check read each argument, but for that about `sslmode`, and found no way around one under default settings.
It also played the stale host on real processes, with two guardians removed and only the third out of reach. The host lost no commit in either of two runs.
One case is wider than [the bound's proof](bugs/stale-host-believes-removed-keys.md): if all of a host's guardians were removed, their keys need only answer first, although true peers are in reach. That was not played.
