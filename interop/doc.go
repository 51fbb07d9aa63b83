// Package interop tests the keysweep daemon and the Kubo plugin against stock
// Kubo, js-libp2p and go-libp2p-kad-dht, on loopback only. The script run in
// this directory builds the programs and runs the tests.
//
// The module does not import keysweep, so stock Kubo is built with the DHT
// version that it ships with.
package interop
