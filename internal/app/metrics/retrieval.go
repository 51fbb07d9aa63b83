package metrics

import "github.com/keysweep/keysweep/internal/node"

// addRetrieval adds the series that only the daemon has.
func (s metricSink) addRetrieval(retrieval *node.RetrievalStats) {
	if retrieval == nil {
		return
	}
	warningCounts := map[string]float64{}
	for _, warning := range retrieval.Warnings {
		warningCounts[warning.Code]++
	}
	for code, count := range warningCounts {
		s.addLabelledGauge("retrieval_warnings", count, "code", code, "Known reasons why clients cannot fetch the announced content. Absent without any.")
	}
	s.addLabelledGauge("dialable_info", 1, "state", retrieval.Dialable, "Whether peers can dial the node: yes, no or unknown.")
	if len(retrieval.Gateways) > 0 {
		var sampledCount, failedCount uint64
		for _, checked := range retrieval.Gateways {
			sampledCount, failedCount = sampledCount+checked.SampledBlocks, failedCount+checked.FailedBlocks
		}
		s.addCounter("gateway_sampled_blocks_total", sampledCount, "Periodic fetches of sampled blocks from the announced gateways.")
		s.addCounter("gateway_failed_samples_total", failedCount, "Periodic fetches that returned no valid block.")
	}
	if bitswap := retrieval.Bitswap; bitswap != nil {
		s.addGauge("bitswap_max_bytes_per_second", float64(bitswap.MaxBandwidth), "Bandwidth limit of the Bitswap server.")
		s.addCounter("bitswap_sent_blocks_total", bitswap.SentBlocks, "Blocks sent to Bitswap clients.")
		s.addCounter("bitswap_sent_bytes_total", bitswap.SentBytes, "Bytes sent to Bitswap clients.")
		s.addCounter("gateway_failed_fetches_total", bitswap.FailedFetches, "Requests to the gateway that returned no valid block.")
		s.addCounter("gateway_hash_mismatches_total", bitswap.HashMismatches, "Requests to the gateway that returned content with the wrong hash.")
	}
}
