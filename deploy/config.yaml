# Settings of "keysweep serve". Each key is a flag name: see "keysweep serve --help".
data-dir: /var/lib/keysweep
log-format: json

# Required: multiaddrs of peers, or amino for the public IPFS network.
bootstrap: []

# Where clients fetch the content.
# announce-addr:
#   - /dns4/gateway.example.org/tcp/443/tls/http

# An API address other than loopback requires a token.
# api: 0.0.0.0:5301
# api-token: ""
# For Prometheus and the status page. It cannot change the keys.
# api-read-token: ""
# For programs that only add keys.
# api-add-token: ""
# api-tls-cert: /etc/keysweep/api.crt
# api-tls-key: /etc/keysweep/api.key
