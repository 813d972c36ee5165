# Selecting a link's version

## Problem

Release 58714f6 closes a connection whose preamble has any other version or name, and its hosts do so without an answer. A rolling
upgrade needs links between both releases, in both directions.

## Options

| Option | Cost |
|---|---|
| Dial with the new version, and again with the old after a refusal | Two handshakes per handoff to an old host, and a network fault looks like an old peer |
| Send the old preamble, then an offer in a frame that the release ignores | A different trick per protocol, and a version that changes in mid-stream |
| TLS ALPN | None. Go's TLS server ignores the offer if it has no names, and an old client offers none. |

Only ALPN was built. The version is known before the first byte, and the preamble still checks it. Each list ends with the bare
protocol name, so that two nodes without a common version report their versions instead of a TLS alert.
