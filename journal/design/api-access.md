# Who may call an API without a token

**Problem.** Any local user could empty a node (KB27). Released scripts, health checks and Prometheus jobs call `127.0.0.1:5301` without a token, and must keep working.

| Option | Verdict |
|---|---|
| A generated token in the data directory | The commands could read it, but every `curl` of the daemon's own user breaks |
| A Unix socket with `SO_PEERCRED` | The same |
| The owner of the client's TCP socket, from `/proc/net/tcp` | Nothing changes for the owner. The kernel walks its whole hash table: 2.3 ms a lookup here |
| The same from `sock_diag` (chosen) | 12 µs a lookup, so it runs for every request and needs no state per connection. The tables answer where the kernel lacks `tcp_diag` |

`go test -bench . ./internal/app/socketowner`, on a busy machine.

**Two answers of the kernel are not the client's.** A socket that its process has closed is reported with user 0, so a client that sends and closes at once would count as root: an answer needs an inode.
And if the connection is gone, an exact `sock_diag` query returns a socket that listens on that port, so the answer's remote port is compared.

Other users keep stats, regions and metrics, which hold no key, and use the read-only limits, so they cannot exhaust those of the owner.

**Not covered.** macOS names a TCP socket's user only in a private structure, which could not be tested; the node warns there. A proxy or an SSH tunnel is the user that runs it.

**TLS** wraps the listener and offers only HTTP/1.1, because eviction and the request pools count one request per connection. Detecting a disconnect and aborting an HTTP/1.0 listing need the socket below it:
the server's close would otherwise send `close_notify`, which marks a partial listing as complete.
