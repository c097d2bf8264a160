---
state: fixed
---
# During a slow start, a cycle beside cut links could stand for over 3 s

New.
Found by the independent check of [another fix](storm-of-handshakes.md).

## How it showed
While hosts recovered from a full network, or a wide fleet was far behind, a cycle could be broken late if links were also cut and letters lost. In the detectors' simulator one stood for 5.9 s.

## The cause
[The fix for a full network](full-network.md) had a sweep repeat a question only after 500 ms, and by one detour. So each question that met a cut link, or was lost, cost half a second, even if it was the only one.

## The fix
The lull bounds a sweep's repeats as a whole. It waits for all of the lull if it awaits 16 hosts or more, and otherwise for their share of it. With four or fewer left it uses all its detours.

With the lull forced on, the longest deadlock in 1,200 races stood for 1.95 s. Without the rule for the last four it was 3.1 s, and with a detour on every first question instead, 2.85 s.

## What it costs
During a lull a sweep may repeat up to 32 questions a second, where one that awaited few hosts repeated fewer. It still waits for two round trips. A sweep with a crowd of silent hosts is as slow as before.

## Tests
`detours_are_in_time_during_a_lull_too` and `a_lull_makes_no_race_beside_cuts_late`.

## An independent check
By reading only: the changed test keeps its seed and its judges, and adds three seeds. Nothing was found.
