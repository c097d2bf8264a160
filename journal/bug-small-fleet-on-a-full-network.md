# A fleet of six hosts or fewer whose network was full stays down under its usual load

H1. Open.

## How it showed
If a small fleet's load takes a third of its network or more, a cut of a few seconds can leave it committing next to nothing for as long as the load lasts. Decisions then took up to 6.6 s.

That is from `sim-load --hosts 6 --services 2 --hottest-rate 5 --rate 100 --seconds 41 --packets 7000 --fault cut@3s+4s:0-2`. Four hosts stayed down too. Seven, eight and sixteen recovered, and so did six on a network with ten times what their load takes.

## The cause
[A slow start](bug-full-network.md) needs six late peers, and these hosts have five at most. So nothing holds back the retries. A larger fleet with only six hosts alive must fare the same.

## The fix
With five late peers as the rule, the six hosts recovered. Four hosts need a rule of three, and then one busy machine can look like a full network. That has not been measured on real daemons, so the rule is unchanged.
Left to try: ask for all the peers that answer at all, where those are fewer than six.

## Tests
`a_fleet_of_six_whose_network_was_full_gets_back_to_its_load` is expected to fail.
