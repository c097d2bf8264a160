# One pager for all bulk copies

It changes the timers of [the backfill](backfill.md), and how [detours](detours-between-replicas.md) end.

## The problem
[Four copiers repeated on fixed timers](bugs/thin-link-fills-with-copies.md), so a slow link filled with duplicates.

## Options
| option | why, or why not |
| --- | --- |
| Ask again only after a broken link | A holder also drops requests: after a change of epoch or incarnation, or when its copy has expired. A paused holder breaks no link. So a timer is needed anyway |
| Put pages behind the link's window | That window is 1 MB, which is 0.4 s at 20 Mbit/s, and five senders each have one. Only the asker sees all that comes to its link |
| The holder drops a repeat of a page that it has just sent | The asker then turns to the next holder |
| **The asker measures its pages** | Chosen. It says how large a page may be, and the answer repeats when it was asked for |

The window halves when a page spends 100 ms longer on the link than the quickest did, and grows by each prompt page. Once it has had to shrink, a page of over 100 ms adds only an eighth of its size. The holder says how long its disk took, or a slow disk would shrink the pages for nothing.
The wait is twice the slowest recent page. A repeat asks for a page of the least size.

The groups of a host share the window. A pull never waits for room, since an election may be waiting for it, and nor does the ward's backfill.

## Wrong guesses
- **The pager would be enough.** It mended both restarts. Under a steady load the link stayed full, with a quarter of its bytes reaching the log. The rest were appends: repeated after each answer to an old poll, and doubled by detours.
- **A wait may be as long as any page has taken.** After a holder's pause, one lost request could then cost 40 s, and six seeds of the replicas' fuzzer did not catch up in time. The wait is now at most what the page takes at 1 Mbit/s.
- **A small request gets a small page.** A page has at least one record. Five groups each asked for 16 KiB and got 200 KB, which held a link of 5 Mbit/s up for 2.9 s. A backfill now waits until the window has room for a large record.
- **A silent follower needs no entries at all.** A leader that was deposed unawares learns that from its next append, so one more is let through.

## What is left
A leader may still have 64 appends under way to each follower. A burst of checkpoints therefore delays the answers to a thin host's own polls by some hundred milliseconds while it lasts.
