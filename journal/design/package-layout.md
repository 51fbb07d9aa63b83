# Layers, and a node behind the public package

## Problem

`internal/` had 43 packages in one list. The root package was the public library and also the node, so the daemon, the plugin and the simulator could reach its
11 private options only through `engine.Parts`, a struct that implemented `host.Host` to pass as the host argument of `New`. A cluster needs more such options, and methods that no library user should see.

## Options

| Option | Result |
|---|---|
| Keep the node in the root, and register a hidden constructor from `init` | No file moves, but it is one more hidden parameter |
| `type Announcer = node.Node` | No forwarding code, but every exported method of the node becomes public API, and `go doc` shows none of them |
| **A struct that forwards about 30 methods, with aliases for the data types** | The public methods and their documentation are in one file. The fields of `Config` and `Stats` are documented in `internal/node`, one link away |

## What went wrong

The renames ran on tokens, so that no string of a format or of the API could change. Comments were rewritten by word, which turned "leaky bucket" into
"leaky 16-bit prefix" and the verb "spares" into "reserved files" in 11 places. Reading the changed comments found them.
