# Summarizes a simulator report between two simulated hours.
# Usage: jq --argjson start 3 --argjson stop 5 -f scripts/steady-state.jq report.json
# Counts are scaled to a 22 h interval. Rates and cores are per real second.
def get_traffic($name): last.traffic[$name] - first.traffic[$name];
def sum_cpu_seconds: [.nodes[].cpu_seconds] | add;

. as $report
| [.series[] | select(.time >= $start * 3600 and .time <= $stop * 3600)]
| (last.time - first.time) as $simulated_seconds
| ($simulated_seconds / $report.setup.compression) as $real_seconds
| ($simulated_seconds / (22 * 3600)) as $interval_count
| (last.nodes | length) as $node_count
| {
    passed: $report.passed,
    records_per_key: (get_traffic("records") / $interval_count / $report.saved_keys),
    bytes_per_key: (get_traffic("bytes") / $interval_count / $report.saved_keys),
    dials_per_peer: (get_traffic("dials") / $interval_count / last.live_peers / $node_count),
    cores_per_node: (((last | sum_cpu_seconds) - (first | sum_cpu_seconds)) / $real_seconds / $node_count),
    peak_rss_mib: ([.[].nodes[].rss_bytes] | max / 1048576),
    peer_peak_record_rate: (map(.peer_record_rate.max) | max),
    peer_peak_connections: (map(.peer_connections.max) | max),
    swarm_cpu_utilization: (map(.swarm_cpu_utilization) | add / length)
  }
