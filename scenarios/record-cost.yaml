description: Records per key and bytes per record with ten addresses, on unmodified servers with 20,000 records each
extends: [base/reference.yaml]
compression: 160
duration: 88h
network: {peers: 300}
nodes:
  dial_timeout: 1s
  # The forms of a public Kubo's addresses. Nothing listens on them.
  announce_addrs:
    - /ip4/127.0.0.1/tcp/9
    - /ip6/::1/tcp/9
    - /ip4/127.0.0.1/udp/9/quic-v1
    - /ip6/::1/udp/9/quic-v1
    - /ip4/127.0.0.1/udp/9/quic-v1/webtransport/certhash/uEiAkH5a4DPGKUuOBjYw0CgwjvcJCJMD2K_1aluKR_tpevQ/certhash/uEiAfbgiymPP2_nX7Dgir8B4QkksjHp2lVuJZz0F79Be9JA
    - /ip6/::1/udp/9/quic-v1/webtransport/certhash/uEiAkH5a4DPGKUuOBjYw0CgwjvcJCJMD2K_1aluKR_tpevQ/certhash/uEiAfbgiymPP2_nX7Dgir8B4QkksjHp2lVuJZz0F79Be9JA
    - /ip4/127.0.0.1/udp/9/webrtc-direct/certhash/uEiAkH5a4DPGKUuOBjYw0CgwjvcJCJMD2K_1aluKR_tpevQ
    - /ip6/::1/udp/9/webrtc-direct/certhash/uEiAkH5a4DPGKUuOBjYw0CgwjvcJCJMD2K_1aluKR_tpevQ
    - /ip4/127.0.0.1/tcp/9/tls/sni/127-0-0-1.k51qzi5uqu5dhb3p1l2ctbblbl2x8xkqfwsy0bmh4cdx3sy1xkz1z9oq7q7q7q.libp2p.invalid/ws
    - /ip6/::1/tcp/9/tls/sni/0--1.k51qzi5uqu5dhb3p1l2ctbblbl2x8xkqfwsy0bmh4cdx3sy1xkz1z9oq7q7q7q.libp2p.invalid/ws
oracle: {snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 290_000, batch_sizes: [10_000]}
windows:
  - name: steady
    start: 44h
    end: 88h
    # The mean is 39 records. Among 300 peers the churn that a seed draws moves it by 2 either way, also in virtual time.
    expect: {records_per_key: {max: 42}, announce_bytes_per_key: {max: 4000}, dials_per_peer: {max: 70}}
