description: Removed keys return behind a backlog while their earlier records expire
extends: [slow-link.yaml]
duration: 72h
network: {churn: 0.005}
traffic:
  - {name: archive, keys: 10_000}
  - {name: deletions, operation: remove, from: archive, keys: 10_000, start: 28h, batch_sizes: [10_000]}
  - {name: burst, keys: 5000, start: 58h, batch_sizes: [5000]}
  - {name: returns, from: archive, keys: 10_000, start: 58h1m, batch_sizes: [10_000]}
