# A veto can be reported as a rollback if further calls reach the vetoing host

New. Open.
Found by the simulator, in seed 1099821720803 at `6dc011f6`. It was one of some 39,000 fresh seeds.

## How it showed
All hosts were well, and a server vetoed. Its owner heard `failure`: "one of its hosts was rolled back, and has forgotten a call". The transaction aborted, as it should, and nothing was lost. But an owner retries a failure, and not a veto.

## The cause
The root reports a veto only once every caller has confirmed the calls that its callees took (`advance_abort_at_root`). Here the vetoing host's branch ended at once.
Within 0.3 ms it took two more calls of that transaction, from a third host and by a token, and their handlers called on. It seems that the accounts then never matched. The order of events is from the trace, and the last step only from reading.

## Tests
None yet, and no fix was tried.
