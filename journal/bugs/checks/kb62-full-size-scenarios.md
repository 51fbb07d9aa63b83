# KB62: the full-size scenarios have not finished on the current scheduler (never run)

**Found by** a review (by a model) of the project's records.

`churn`, `crashes`, `faulty-peers`, `overload`, `resize` and `real-time` each need 8 idle cores for 15 to 60 minutes, which were not available. CI runs their virtual versions with about 1,000 peers,
and small ones on sockets. Most figures for 60,000 peers predate the last changes to the planner.
