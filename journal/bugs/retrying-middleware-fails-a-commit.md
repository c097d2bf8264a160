---
state: fixed
---
# An ASGI middleware that uses `transact` answers 500 for a transaction that has committed at its second try

Found by an independent check of [the held response](owning-dependency-answers-before-its-commit.md), which caused it. No release had it. Two requests deadlocked under uvicorn. Both then committed, and the victim's client got 500.

**Cause.** The response waited for every transaction that had been around the endpoint. So the first try's abort was raised in place of the second try's response. And if the first try had sent an error, the second one's response was held, so that the server refused it only after the commit.

**Fix.** A response waits only for the transactions that are open as it begins. Once one response has gone out, no other is held, and the server's refusal aborts its transaction.

**Cost.** None.

**Test.** `test_a_middleware_that_retries_answers_as_it_has_ended`.
