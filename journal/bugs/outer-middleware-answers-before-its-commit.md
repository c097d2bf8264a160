---
state: fixed
---
# A middleware that owns a transaction sends 200 before its commit, if it belongs to a route or a mount, or wraps the whole application

Found by an independent check of [the held response](owning-dependency-answers-before-its-commit.md). With `app = Own(app)` under uvicorn, a store died after the endpoint's call. The web client had its 200, and the order was not there.

**Cause.** The package saw only the middleware in an application's own list. That of a route or a mount lies further in, and a wrapper lies outside all that it had hooked.

**Fix.** It also looks for open transactions at each route and at each mounted application, and it holds a response within uvicorn too. [Other servers](unhooked-server-answers-before-its-commit.md) are not hooked.

**Cost.** Each request under uvicorn passes one more holder, which was not timed. The hooked class is private to uvicorn, and a release without it is left alone.

**Tests.** `test_a_response_waits_for_the_middleware_of_a_route_or_a_mount` and `test_under_uvicorn_a_response_waits_for_a_middleware_around_its_application`.
