---
state: open
kind: wrong answer
note: >
  So can the clients of one Python task or job that works for several. Order such threads yourself, or read and write within one call.
---
# Threads that share a gateway's handle lose an update if each reads by one call and writes by another

Found by an independent check.

**Cause.** A handle is one [flow](../flows.md). The store catches such threads only if their reads overlap.

**What was tried.** We marked every call of a handle as one that may come from any thread. The store then vetoes two overwrites that follow two reads, and the case passed.
But `one_thread_may_read_a_key_twice_and_then_write_it_twice` failed, with a veto that no retry cures. And that rule sees only one interleaving: it passes if one thread reads, the other reads and writes in a single call, and the first writes.

**Why no fix exists.** Take any requests by two threads of which no two overlap. One thread can send the same bytes in the same order, at the same times and on the same connections, and mean it.
Its calls are made in turn, so it must commit. The gateway sees nothing else, so it must commit both or neither. A header that names the flow would help only a client that already knows of the danger, and that one can order its threads.

An independent check tried to break this argument, and could not. A client with a pool of connections sends one thread's requests on several, so connections tell nothing either. To veto every second overwrite of a key would refuse calls that are made in turn, and would still miss a thread that reads and writes in one call.

A second try looked for something outside the requests. On a Unix socket the kernel names the sender's process, but not its thread. And the thread would not do: Go and Node run one flow on several threads, or several on one. To tell the client in each reply that it has read a key twice changes nothing for a client that does not look. The argument stands.

A Python task or job that makes calls for others, and ends before the commit, is in the same position. It gets [the rule that was tried here](own-worker-thread-loses-an-update.md), since it can be seen to loop, and `shared()` is a way out.

**Expected failure.** `two_threads_that_share_a_handle_lose_no_update`.
