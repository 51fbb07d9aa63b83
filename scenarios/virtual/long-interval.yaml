# The metric is per interval, so its limits are twice those per 22 hours.
description: An interval of 44 hours keeps the grace and the probes, and sends fewer records
extends: [record-cost.yaml]
interval: 44h
duration: 132h
windows:
  - {start: 88h, end: 132h, expect: {records_per_key: {max: 62}, dials_per_peer: {min: 80, max: 140}}}
