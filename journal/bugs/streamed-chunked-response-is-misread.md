# With requests and `stream=True`, `tx.request` garbles a chunked response, so the owner reads an empty body or gets an error.

Found by an independent check. Open.

**Kind:** wrong answer.

**Promise:** An owner gets its handler's response. The manual says that `tx.request` receives the whole response even if requests or urllib3 would stream it.

**Steps:** A Node service joins through the gateway, and answers with `writeHead` and `end`, which is chunked. The owner reads `tx.request(session.post, url, stream=True).text`. The body `0` is read as an empty string, and the transaction commits. The body `97` raises `ChunkedEncodingError`, with no fault, and after the request has counted as answered. So, by reading, an owner that sends it again would commit it twice.

**Repeats:** 3 of 3.

**Control:** Without `stream=True` both bodies are right.

**Cause:** `_buffer` in `clients/python/src/amalgam/_responses.py` puts the body back without its chunk framing, and clears `chunked` only on the standard library's response. urllib3 has a `chunked` of its own, and its `read_chunked` parses the bare body as chunks.
