description: The network doubles and later halves
extends: [base/reference.yaml]
duration: 44h
events:
  - {at: 10h, action: join, share: 1}
  - {at: 28h, action: depart, share: 0.5}
expect:
  region_split_ratio: {min: 1.5}
  region_merge_ratio: {min: 1.5}
