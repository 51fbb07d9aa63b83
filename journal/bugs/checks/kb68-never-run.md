# KB68: environments in which keysweep has never run

**Found by** a review (by a model) of the project's records.

It has not run on the public network, on macOS, against AWS S3 or against rust-libp2p servers. The tests have Linux, loopback peers and MinIO only, and the macOS build is only compiled.
`internal/promisecheck` omits power loss, Bitswap and the plugin. The simulator, the keystore's tests and `interop` cover those, but share the product's assumptions.
