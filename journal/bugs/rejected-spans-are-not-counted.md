---
state: fixed
---
# Spans that a collector rejected were not counted as dropped

Found by an independent check.

## How it showed
An OTLP collector answered 200 with `partialSuccess`, and `amalgam_spans_dropped_total` stayed at 0.

## The cause
The response's body was discarded.

## The fix
`rejectedSpans` is counted, and `errorMessage` is logged.

## Tests
`spans_that_a_collector_rejects_count_as_dropped`.
