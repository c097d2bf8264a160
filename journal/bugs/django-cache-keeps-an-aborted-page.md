---
state: fixed
---
# Django's cache keeps a page that shows an aborted write

Found by an independent check. A client without a token was then shown a balance that never committed.

**Cause.** `Join` added `no-store` on the way out, after the cache inside it had kept the page.

**Fix.** A joined request neither reads nor fills the cache of pages and template fragments, wherever that lies: a header could not reach a `cache_page` inside `@joined`. For other caches, `@joined` also marks its response at once.

**Cost.** Joined requests render each page anew.

**Test.** `test_a_joined_request_neither_fills_nor_reads_the_cache_of_pages`.
