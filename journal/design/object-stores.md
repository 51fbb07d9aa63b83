# Object stores other than MinIO

**Problem.** The bucket had run only against MinIO on loopback. Mocks of the documented behaviour of S3, R2 and GCS showed four faults: slow commits at S3's latency,
a virtual-hosted URL that left the node waiting and leaked a probe object a second, a probe that R2's one write a second to a name never let pass, and GCS's lack of `If-None-Match`. No real service was used.

## The multipart threshold

Staging a commit costs two more round trips, and keeps a stalled upload from blocking MinIO's claim of that index (BUCKET-13). Steady ingest makes commits of rate x latency bytes,
so a fixed threshold is wrong at one end: at 256 KiB and 100 ms each staged commit makes the next one three times as large, and the log never leaves that state.

| Option | 100 ms, 40,000 keys/s | MinIO nearby |
|---|---|---|
| 256 KiB | Nearly every commit is staged | Protected above 256 KiB |
| 4 MiB | None is | Commits of up to 100,000 keys lose the protection |
| 40 MiB/s x the average write latency, between those two (chosen) | None is | As before, up to 6 ms |

Against a mock with 100 ms a write, at 40,000 keys/s on busy cores, one run each: p99 763 ms with 56 staged commits before, and 283 ms with none after. The limit is two write latencies, 200 ms: a call waits for the commit in flight and then its own.

Unstaged writes above 256 KiB are no latency samples: their transfer time would raise the threshold above their own size.

## The probe

It lists before it writes, because a URL that addresses the wrong bucket takes writes and refuses the delete. It reuses its names between attempts. It also tests order, `start-after` and
list-after-write, on which pruning and claims depend and which no check covered. A 429 is retried after 1.1 s, so only a store that limits the rate pays that second.
Hosts of AWS, GCS and R2 are split into bucket and endpoint. A general rule such as `NAME.s3.*` was rejected, since `minio.s3.example.org/BUCKET` is a working path-style URL.

## GCS

The first guess was to add `x-goog-if-generation-match: 0` to the S3 request. Users of other clients report that GCS refuses requests with both `x-amz` and `x-goog` headers, and minio-go can sign only the former.
Requests to `*.googleapis.com` are therefore converted and signed again as `GOOG4-HMAC-SHA256`; the signature equals curl's. Other hosts get the bare header, which S3 and MinIO ignore.
GCS has no batch delete, so pruning takes one round trip for each entry, as many as writing it did. Whether it keeps up under steady ingest has not been measured.

## Credentials

minio-go's chain discards every provider's error, so a failing `credential_process` read as "access denied", and one without an `Expiration` ran for every request. Its instance role has no timeout after the first request, and a failed refresh
fails the write, which would cost the lease although the credentials are valid for another hour. `credentialChain` replaces it and keeps the library's providers.
The instance role is tried by default only for AWS hosts: its credentials are valid nowhere else, and a node with MinIO should not query a link-local address.
