description: Clustered and returning peers, churn that starts late, and skewed, repeated keys
extends: [base/reference.yaml]
duration: 52h
network:
  churn: 0
  quic_share: 0.2
  classes:
    - {share: 0.05, slowdown: 10}
    - {share: 0.2, prefix: "1101"}
    - {share: 0.1, uptime: 12h, downtime: 4h}
    - {share: 0.1, uptime: 12h, downtime: 4h, loses_records: true}
traffic:
  - {name: archive, keys: 200_000, hashes: [sha2-256, blake3, sha2-512, sha1]}
  - {name: skewed, keys: 100_000, prefix: "001011", start: 5h, duration: 30h, batch_sizes: [1, 10, 1000]}
  - {name: repeats, from: archive, zipf: 1.2, keys: 200_000, start: 5h, duration: 40h, batch_sizes: [1, 100]}
events:
  - {at: 20h, action: churn, share: 0.05}
