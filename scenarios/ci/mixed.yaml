extends: [../mixed.yaml, ../base/ci.yaml]
traffic:
  - {name: archive, keys: 4000, hashes: [sha2-256, blake3, sha2-512, sha1]}
  - {name: skewed, keys: 2000, prefix: "001011", start: 5h, duration: 30h, batch_sizes: [1, 10, 100]}
  - {name: repeats, from: archive, zipf: 1.2, keys: 10_000, start: 5h, duration: 40h, batch_sizes: [1, 100]}
