# Speed on 56 machines

## The questions
One machine cannot show the jam of the standard mix or the tail of a slow host: its hosts share cores, and its packets are cheap. 56 machines show both, at a seventh of the cost of 400.

1. Where does the time go today, and what does a profile of a real machine show?
2. Is the work that commits nothing the cause of the jam? We take each part away.
3. What does each change gain by itself, against the same build without it?
