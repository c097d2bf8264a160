# Four hundred hosts, on a machine each

## The questions
One machine cannot say what a round trip, a tunnel and a hypervisor cost, and twelve cannot say what 400 do to each other.

1. On 24 machines with one host each: how few cores serve, where does their time go, and does every script work, faults and checks included?
2. On 400: do they carry 60,000 a second, also beside faults and 20,000 waits, and do 1,000 hosts? If not, what breaks first, and where does the time go?
