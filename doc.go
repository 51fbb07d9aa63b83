// Package keysweep keeps a large set of keys findable in a libp2p Kademlia
// network.
//
// An [Announcer] saves keys durably, sends a provider record for each to the
// peers closest to it, renews the records in one sweep of the keyspace per
// interval, and repairs what churn breaks between sweeps.
package keysweep
