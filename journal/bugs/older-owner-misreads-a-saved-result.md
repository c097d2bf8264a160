# During a rolling upgrade, an owner of the earlier release gets another result than the first for an idempotent request, or is told that it was rejected.

Found by an independent check. Open.

**Kind.** Wrong answer.

**Promise.** A repeat of an idempotent request, from any host, gets the first result. An upgrade goes host by host, and a client works with every later daemon. If the gateway's `transact` is rejected, nothing has committed.

**Steps.** An owner with the new Python SDK runs `transact(key=...)` against a store with the new SDK. An owner of `f5844a5e`, on a host that is not upgraded yet, gets the repeat. It returns `42` for `b"42"`, `1.1` for `"1.10"` and a dict for JSON bytes, and raises `ValueError` or `UnicodeDecodeError` for other text, a dict or `None`. Likewise, after a new gateway has committed a `transact` with `once`, a gateway of `f5844a5e` answers the repeat with 422 `rejected`, `retry: false`, so its client takes a committed order for refused.

A new owner gets the same `42` and `1.1` if the store goes back to the SDK of `f5844a5e`, which names no encoding.

**Repeats.** 2 of 2 runs, with all eight requests in each.

**Control.** With the earlier owner first, every repeat gets the first result.

**Cause.** The fixes changed the saved formats at once, and the earlier readers cannot tell. `_once.py` saves raw bytes, text or a pickle whenever the store keeps encodings, and the earlier SDK gives any of them to `literal_eval`. The gateway's `pack` saves frames, and the earlier gateway turns its JSON error into a rejection. `FindResult` does not say which encodings its asker can read.
