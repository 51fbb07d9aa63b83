# Virtual time, with the reference RTT and the default settings of a node.
mode: virtual
network:
  peers: 60_000
  rtt: {median: 100ms}
nodes: {max_dial_rate: 200, dial_timeout: 10s, rpc_timeout: 10s}
oracle: {sample_keys: 10_000}
