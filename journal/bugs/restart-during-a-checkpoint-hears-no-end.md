---
state: fixed
---
# A server that restarted during a checkpoint never heard its end

The simulator found it, in two of its standing seeds. Nothing was lost, but the locks stayed until the server's next start.

The server had voted, died, and was reading its records when the commit came. The heir was still waiting for its own abort, so the host told the server to leave its locks to that heir.
Only ends are kept for a server that is not ready, and this notice was dropped.

Now a server that has died leaves nothing to an heir, and gets a plain end. The story is `a_server_that_restarts_during_a_checkpoint_hears_its_end`.
