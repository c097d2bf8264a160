# A store now vetoes parallel calls that read a key and then `add` or `append` to it, although they lose no update.

Found by an independent check. Open.

**Kind.** Other.

**Promise.** Adds do not wait for each other and keep their bounds, and the gateway's manual advises `add` for parallel calls. Programs that follow the earlier manual should still work.

**Steps.** Two parallel calls of one transaction each `get` an item, call another server, and then `add(item, -1, floor=0)`, or `append` to it. The transaction is vetoed.

**Repeats.** 2 of 2 runs, with both operations.

**Control.** One after the other, the calls commit. So they do in parallel with the SDK from before the fix.

**Cause.** `note_change` treats `add` and `append` as it does `put`. That does stop an unbounded `add` that rests on a stale check, but also a bounded one, which checks for itself, and an `append`.
