description: The records per key, the dials per peer and the risk with 19 holders, at 5% uniform hourly churn
extends: [record-cost.yaml]
duration: 66h
network: {peers: 400}
nodes: {holders: 19}
traffic:
  - {name: archive, keys: 4000}
# The departures among 400 peers vary, which moves the records by about 3%. With 1,000 peers they are 34.1.
windows:
  - {start: 22h, end: 66h, expect: {records_per_key: {min: 32, max: 37}, dials_per_peer: {min: 139, max: 160}}}
expect: {share_at_most_17_holders: {max: 0.003}}
