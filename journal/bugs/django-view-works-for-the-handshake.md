---
state: fixed
---
# Without the middleware, a `@joined` Django view does its work for the handshake, and keeps it

Found by an independent check, with the manual's own view in a project whose `MIDDLEWARE` lacked `Join`. The caller was vetoed, and was told that the request had not been sent. Yet the customer was charged, and the hook ran.

**Cause.** A function view runs for every method, and Django's CSRF check lets `OPTIONS` pass. `@joined` took a request that had not joined for one without a transaction.

**Fix.** `@joined` raises `ImproperlyConfigured` for a request that has a token and has not joined. The manual's view now demands `POST`. It is also exempt from the CSRF check, which answered it with 403 in a new project.

**Test.** `test_a_joined_view_without_the_middleware_does_no_work_for_a_transaction`.
