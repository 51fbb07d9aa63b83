# KB27: the API was plain HTTP, and open to local users without a token

**Found by** the API's author (a model), as a documented limit. With default settings, any local user could replace all keys.

**First verdict.** Not attempted: a generated token or a Unix socket would break every script that follows the released guide.

**Fix.** Linux names the user of a loopback connection, so the node [asks for it](../../design/api-access.md). `--api-tls-cert` serves HTTPS. The bug remains on macOS.

**Tests.** `TestDefaultAPIRefusesAnotherUser` replaces the expected failure `TestDefaultAPIRefusesWriteWithoutCredentials`, which called as the daemon's own user and so required a refusal that must not happen.
It needs root. `TestCommandsCallANodeOverTLS` covers TLS.
