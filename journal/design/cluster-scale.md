# A cluster on many machines

## The question

How do capacity and ingest grow from 4 to 14 members, and where does the time go when a member is lost at 400,000 keys/s? No cluster has run on more than one machine, and 14 members
with their peers need 120 cores. On 4 shared cores a rehearsal at 5,000 keys/s only measured its own lack of CPU: calls waited 79 s for a failover.

The targets are three times the rates of 4 members, 400,000 keys/s with a p99 under 1 s for calls of 100 keys, writes within 20 s of a loss, and at most 1.25 times the mean keys on one member.
