# Limits on the HTTP API

Under a 1 GiB cap, a local program with no token could kill a node with unfinished requests, and one large restore did the
same. The server took any number of connections with 400 KB of headers each, and a restore of 1 GiB.

Peak resident memory of a node, measured once for each build on loopback:

| After | 5b2e521 | Now |
|---|---|---|
| Start | 33 MB | 33 MB |
| 3,000 unfinished requests, with 60 KB or 400 KB of headers | 726 MB | 87 MB |
| A damaged backup of 600 MiB | 2,425 MB | Refused unread |
| A damaged backup of 250 MiB | | 794 MB |

| Option | Why not |
|---|---|
| A time limit on reading headers | It bounds nothing while a program keeps connecting, and it would close bots' idle connections |
| A cap that refuses new connections | Strangers would then lock the owner out |
| **A cap that closes the oldest connection that never sent the token** | Kept. It needs no timer |

The limit on a restore is the largest backup that the released `wallet backup` command could save. The three copies in
memory are the body, the JSON parser's unescaped text and the string. Streaming would remove them, but needs a streaming JSON
string reader, and only the token's holder can send such a body, one at a time.
