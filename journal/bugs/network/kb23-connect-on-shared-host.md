# KB23: the pool closed a connection that another component had asked for

**Found by** the pool's author (a model); see [the connection cap](../../design/connection-cap.md#a-connection-that-the-host-has-since-asked-for).

**Symptom.** In Kubo, a peer that mDNS, the bootstrapper or Bitswap had just connected to was disconnected, unless they tagged it or opened a stream.

**Cause.** `Connect` to a connected peer has no observable effect. `Announcer.Host` solves that, but Kubo built its components on the original host.

**Fix.** The plugin replaces the host in Kubo's dependency graph by a wrapper whose `Connect` is that of `Announcer.Host`. It forwards the methods that Kubo reaches by type assertions.

**Open.** A `Connect` on the original host: in a program that ignores `Announcer.Host`, and by Kubo's DHT, which is built with the host and redials when it needs to.
In go-libp2p v0.52.0 that call only reads `Connectedness`, so the pool sees the same events with and without it. Never closing would break the connection cap.

**Cost.** Such a connection leaves the pool's cap, and Kubo's connection manager decides when it closes.

**Test.** `TestConnectOfKuboKeepsTheAnnouncersConnection`; the expected failure `TestConnectOnOriginalHostKeepsThePooledConnection`.
