---
state: fixed
---
# A joined connection lacked the options and listeners of the others, and wrote to another schema

Found by two independent checks. One set the search path in a service file, and the other in a listener of `database.engine`. The same view then wrote to one table with a token, and to another without.

**Cause.** The helpers always gave libpq `options`, which replace those of a service file and of `PGOPTIONS`. SQLAlchemy's helper also had a second, private engine.

**Fix.** `joining_options` begins with what libpq would have used, and lets libpq itself read the service file. `Database` has one engine, whose two pools share their listeners. A joined Django connection also takes over the alias's `execute_wrappers`.

**Cost.** With a service file, each joined login reads it twice.

**Tests.** `test_a_joined_connection_has_the_options_that_libpq_would_have_given_it` and `test_a_joined_session_has_the_listeners_and_options_of_its_engine`.
