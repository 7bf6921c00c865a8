# A phone paired to one's own node

The page laid out well at 390 pixels, but the API refused every address but loopback, so a phone needed a tunnel. So did a container and a Prometheus on another host.
The setting `tls_api` adds one address. It is off by default, since it opens a port and shows that Kestrel runs there.

## What a phone may do

| Option | Why not |
|---|---|
| The owner's token, over TLS | People click through certificate warnings, and phones get lost |
| A new scope that can pay | It needs limits of its own, and a passphrase typed into a page that an impostor may have served |
| Reading and giving out addresses in one scope | An impostor's page would show its own addresses, and the phone has nothing to compare them with |
| **The scopes `read` and `trade`, as programs have them** | Kept. What their thief can do was already worked out and tested |

The owner's token counts as no token on that address. `/v1/session` is refused there, since it would give that token for a code of `kestrel page`.

## The code

The code of `kestrel page` is worked out from the token and needs no table. A pairing code must also carry a name, bounds and an end, which would make the QR code larger.
So codes wait in memory beside the scoped tokens. A new API token or a revocation then ends them with no further rule, and a restart forgets them. The token is made only when the code is used.

The page keeps its token in `localStorage`, which [the owner's page avoids](page.md#the-token). Here another program on the port would have another certificate, and the token can't pay.
A cookie would have kept even the page's files from strangers, but it goes to every other port of a home server.

## The certificate

`rcgen` makes it; the nodes' own TLS has raw keys, so nothing in the tree did. A private authority installed on the phone would end the warning, but its key, in the data folder, could then vouch for any site.
The fingerprint is not in the link, since a page can't see its certificate and an impostor's page would not look. The files are not named `tls.crt` and `tls.key`, because the node replaces its own and an owner's files often have those names.

## Strangers

Loopback's table closes the oldest stranger and has no timers. That is not enough here: a handshake costs CPU, and an unknown token makes the API read its token file.
So the address has a thread of its own, which looks tokens up in memory, serves the page's files, and paces strangers. Only a call with a known token reaches the services' thread.

The first table closed the oldest stranger, with at most 16 for one IP address. Under a flood from 40 addresses a new connection then lived 64 ms. Single calls got through, and the page failed to load in 3 of 3 tries.
Closing a stranger of the address that holds most places would pick the phone, which has six. Closing one of the address that calls most lets a quiet crowd keep its places. So a stranger of over 10 s goes first, and then one of the address that calls most.
A flood from over about 600 addresses, as IPv6 allows, can still keep a phone from loading the page (calculated). So can one that fills the system's queue of callers. Neither reaches loopback.

## Measured

One node beside `litecoind`, in a debug build. The phone and the flood were in a second network namespace, joined by a veth pair. All shared three cores of a machine with a load of over 200, so the tails say little.
Each cell has the range of three runs, which took turns. A call is `GET /v1/wallet/balance`, as the median of 500 on one connection, or of 20 on new ones. The page's time is from opening the link in a new Chromium to a confirmed balance, with the pairing.

| Flood | Loopback call, ms | TLS call, ms | With a new connection, ms | Page on loopback, s | Page on the phone, s | The thread, % of a core |
|---|---|---|---|---|---|---|
| None | 0.81 to 0.84 | 0.96 to 1.03 | 21 to 31 | 1.3 to 2.1 | 1.6 to 2.4 | 1 to 4 |
| Silent connections, 1 address | 0.93 to 1.03 | 1.28 to 1.62 | 161 to 168 | 1.2 to 1.8 | 1.5 to 2.3 | 9 to 11 |
| Handshakes and files, 1 address | 0.74 to 0.91 | 1.05 to 1.08 | 20 to 31 | 1.3 to 1.8 | 1.6 to 1.9 | 10 to 14 |
| Silent connections, 40 addresses | 0.88 to 0.99 | 1.29 to 1.57 | 106 to 111 | 1.0 to 1.4 | 1.3 to 2.5 | 11 to 13 |
| Handshakes and files, 40 addresses | 0.68 to 0.92 | 1.06 to 1.12 | 137 to 362 | 1.1 to 2.0 | 3.8 to 6.7 | 16 to 19 |

No call failed or gave a wrong balance. The node's peak memory rose by 2 MB over all the runs. No real phone was tried.

A node was also killed eight times while four clients paired and revoked devices. Afterwards all 8 kept tokens worked, none of 354 revoked ones did, and none of 367 used codes worked again.
