# KB10 and KB11: three generated seeds violate P6 (open)

**Found by** the generated scenarios. Each was run once more, and only its report was read. No fix was attempted.

| Seed | Violation | Likely cause |
|---|---|---|
| 1298 | For a grace after half as many peers join, the coverage is 0.90 and the findable share 0.77 | The estimate has no rate for arrivals |
| 10923 | For a grace after 60% more peers join, the coverage is 0.99 and the findable share 0.85 | The same, on a link of 73 bytes/s |
| 10589 | From hour 18, the coverage is unknown "for lack of peers or keys" | The node reads as offline on a link that is 18 times overloaded |
