# Authenticating and encrypting node links

## Problem

Whoever can open a link can vote, write rows and read snapshots. Links need authentication everywhere and encryption between machines.
Nodes of one machine should not pay for encryption, and adding a machine should not need a certificate authority.

## Options

| Option | Why not, or why |
|---|---|
| Mutual TLS with a cluster CA | Needs issuing, expiry and a CA key. Unencrypted local links would need a second mechanism anyway. Not built. |
| TLS for the handshake only, then plaintext on one machine | One mechanism, but leaving TLS in the middle of a stream needs a synchronized switch with no read-ahead. Not built. |
| An HMAC challenge under one cluster key, then TLS 1.3 with a pre-shared key derived from the exchange | Chosen. One file to distribute. The proofs cover both node IDs, the service and the choice of encryption, and the TLS key is bound to the same exchange. |

The connector encrypts if the peer's configured host differs from its own. Deciding by configuration, not by socket address, lets tests run
encrypted links between 127.0.0.1 and 127.0.0.2, and record them with a relay. The price: all nodes are equally trusted, and the key cannot be
changed without stopping the cluster.

## What went wrong

- `SSL_VERIFY_PEER` on the shared context, meant to keep a server from offering a certificate in place of the key, broke every handshake:
  a verifying server needs a session ID context to accept a pre-shared key. The test with two different keys passed all the same, for the wrong
  reason. It now checks the reason, and only the client verifies.
- An echo benchmark with TLS showed 9% in `bn_mul_mont`. The machine's OpenSSL configuration preferred P-384, so the 64 handshakes
  weighed on a 2 s run. A manager failover opens one link per group at once. With node links fixed to X25519, the benchmark went from 12.8, 15.6 and 9.9 us
  per round trip to 8.6, 10.8 and 8.8 us, against 6.3, 6.1 and 7.2 us without TLS.

## Cost

Server CPU per wallet transaction in us: 2 groups, 2 coordinators on their own host address, 128 connections in a closed loop, data on tmpfs. The
variants alternated. The machine was heavily shared (load average 70 to 87 on 32 cores), so caches were cold and the values are upper bounds.

| | First series | Second series, after other changes |
|---|---|---|
| No encryption | 327, 291, 256 | 173, 196, 216 |
| Client TLS | 357, 306, 294 | 220, 241, 276 |
| Client TLS and encrypted links | 368, 312, 320 | 236, 277, 287 |

Client TLS added 15 to 60 us, and encrypted links a further 6 to 36 us. With warm caches the echo figures predict about 8 us for the 3.4
client round trips. A profile of the coordinator was flat over OpenSSL's record layer, with no function above 1.2%. The measurement should be
repeated on an idle machine.
