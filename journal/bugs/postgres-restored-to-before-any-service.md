---
state: fixed
---
# A database that went back to before any service was taken as it was by a new one

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A database was restored to a time before any service had started on it, and a service on another host was then given it. Reads missed acknowledged commits.

## The cause
Such a database is, byte for byte, one that has never had a service. Only the last service's log knows better, and nothing leads to it.

## The fix
A service with a new log takes a database that shows no name only on the operator's word, `Database::adopted_by("billing@3")`. That names the service and its host, so it may stay in the settings, and lets nobody in who is started
with them elsewhere. After `amalgam retire` the refusal asks for another name. A newcomer that is refused writes nothing to its log, so it is still a newcomer at its next start.

To ask the other hosts would miss a log that was dissolved, and would take every clone of one image for the same database. An empty database is no exception, since a service may make its tables as it starts.
[A former service that comes back with its log](postgres-predecessor-on-an-old-disk.md) has a fix of its own.

## What it costs
Every new service needs that word at its first start, so a program that is deployed anew must add it. One that has run before does not.

## Tests
`nor_if_the_disk_is_from_before_any_service` was the expected failure, and passes unchanged. `a_database_without_a_name_takes_only_the_service_that_the_operator_names` is new.
The tests' first services, the example's and the audit's now give the word.

## An independent check
Its tests and `amalgam orders` passed again, and the guide shows that example's code. The steps for Debian use no PostgreSQL. By reading, a name such as `order_db` must be given as `order-db`, as the refusal spells it.
