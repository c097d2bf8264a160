# Four hundred hosts, the third try

## The questions
[The second try](four-hundred-hosts-again.md) had a p99 of 1.6 s with cool keys, and jammed when nine machines failed. The storm of news behind that jam does not show on 56 machines, and neither do ten slow machines at once.

1. With the defaults and cool keys, is p99 under 300 ms for two minutes at 60,000 a second?
2. While nine machines fail, do all transactions commit, are stranded locks free in 0.5 s, and is all decided in 5?
3. If time is left: does the standard mix spare the cool keys, and what does the word on rollbacks give?

## The rules, fixed beforehand
One survey leaves out the worst 12 of 412 machines. The nine that are to fail play in that run whatever their figures. Owners try up to 101 times. The runs come in the order of the questions, none is repeated, and every one is reported.
