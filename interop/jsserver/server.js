// A stock js-libp2p DHT server on loopback. It prints its address and runs until it is killed.
import 'core-js/stable/promise/with-resolvers.js' // Node.js 20 lacks it.
import { identify } from '@libp2p/identify'
import { kadDHT, passthroughMapper } from '@libp2p/kad-dht'
import { noise } from '@libp2p/noise'
import { ping } from '@libp2p/ping'
import { tcp } from '@libp2p/tcp'
import { yamux } from '@libp2p/yamux'
import { LevelDatastore } from 'datastore-level'
import { createLibp2p } from 'libp2p'
import { MemoryLevel } from 'memory-level'

// The default in-memory datastore scans every record for each GET_PROVIDERS.
// @ts-expect-error The parameter is declared as Level, but any abstract-level database works.
const datastore = new LevelDatastore(new MemoryLevel({ valueEncoding: 'view' }))
await datastore.open()

const node = await createLibp2p({
  addresses: { listen: ['/ip4/127.0.0.1/tcp/0'] },
  datastore,
  transports: [tcp()],
  connectionEncrypters: [noise()],
  streamMuxers: [yamux()],
  services: {
    identify: identify(),
    ping: ping(),
    // The default mapper omits providers that have only loopback addresses.
    dht: kadDHT({ clientMode: false, peerInfoMapper: passthroughMapper })
  }
})

console.log(`listening on ${node.getMultiaddrs()[0]}`)
