---
state: fixed
id: H21
---
# A cycle with a root on a host that was 800 ms slower than the rest was never broken

H21.
Found while H21, which an independent review had reported, was being fixed and checked.

## How it showed
In the detectors' simulator, two of eight hosts took 800 ms longer to be heard. Of 70 cycles, 25 to 41 still stood after a minute.

## The cause
Among quick hosts a confirmation is given up after 775 ms. It [lingered for late servers](late-checks-counted-for-nothing.md), but not for late roots, so every answer of those came to one that was gone.

## The fix
A confirmation now lingers whoever is late, and afterwards asks again only the roots that had been prompt. No victim can be false, since every question must still be answered with yes after the first was asked.
Such cycles are [still broken late](slow-hosts-delay-their-cycles.md).

## What it costs
A confirmation that awaits a dead host is kept for 2 s longer. It sends nothing meanwhile, and holds up no other.

## Tests
`cycles_are_broken_although_their_roots_answer_after_the_last_repeat`.

## An independent check
By reading only: every fact is still vouched for after the confirmation began, and each new round asks fewer roots, so it ends. A late root is not asked again, so a cycle may lose a second member, though never a false one.
