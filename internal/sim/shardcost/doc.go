// Package shardcost has only a test. It compares, in virtual time, what the peers see of one node and of the same keys in many shards.
package shardcost
