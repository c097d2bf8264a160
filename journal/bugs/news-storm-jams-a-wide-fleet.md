---
state: fixed
---
# In a fleet of hundreds, the news of one silent host's callers could jam every host

Found on 400 virtual machines. Nothing was lost, but 91 decisions were late, and 13 stranded locks.

## How it showed
One host was deposed, or four were cut off. Each host then sent 13 MB a second in place of 0.9, the median daemon was 95% busy, and the fleet did not recover.

## The cause
A transaction that gives a call up is declared dead, and every host passes that on to every other. Each message carried whole rows, with all earlier deaths of their terms. Busy hosts were deposed in turn, which made more deaths.

## The fix
Only new deaths are sent and logged, and a wide fleet stops calling a host as soon as it is known to be deposed. [The journal](../stragglers.md#news) has the figures.
Later we found that most deaths came from calls that a closed host refused. [Such a host is now pinged and not called](../news-storms.md), and news travels packed. Each death still crosses every link once.
On 400 machines the fleet then outlasted 44 and 63 depositions in two minutes. With the defaults and more faults, [it can still jam](deaths-still-swamp-a-wide-fleet.md).

## Tests
`a_death_is_sent_without_the_earlier_ones`, `a_host_that_stays_closed_makes_few_deaths_and_those_travel_packed` and `a_wide_fleet_soon_stops_calling_a_deposed_host_and_so_makes_little_news`.
