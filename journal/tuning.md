# Tuning

These rules decide how soon and how much a node asks. Another implementation may choose others. The manual says what each rule is for, and each crate's `limits.rs` has the present values.

## The downlink's budget

The line is *full* while answers come at half of its rate or more. A peer that owes something is *late* if it sends less than a quarter of a fair share for 0.4 s while the line has room.
A full line excuses it for as long as such a trickle would need for 32 KB. On a full line, only a late peer's pieces, or those that a peer has passed over, are asked of another.
The exception is the first 2 s of a new block's slices on a line of over 1.2 Mbit/s, which are too short to measure.
On a slower line, a second copy of a slice must also promise to save half of the time that the node has waited, up to 8 s.

Peers that withhold or trickle gain little from this:

- What a peer owes takes up room only while that peer sends half of its share, or others bring four fifths of the rate.
- The rate falls only when two peers or more are slow together, and not for 4 s while a peer that has been quicker goes unasked. It starts at 2 Mbit/s, and never falls below 112 kbit/s.

Handshakes fill a slow line before any message has come. So when three in a row with relays have each taken over 1 s, a node waits twice that time before it dials another, and takes an unmeasured line for the slowest.

## Calls

One request takes at most a quarter of that room, and each urgency may always have one on its way. A callee is never asked for more than it has been sending in two seconds, or 8 KB.
On a line whose least round trip is over a third of a second, three round trips take the place of each of these seconds. The node's handshakes show that round trip.

Each call has its own clock, which stands still while the call waits for room. A full line stops it too, for as long as a quarter of a fair share would need for 32 KB.

- A call is *late* once its callee is behind by the patience that the service has named. The callee must keep up with 125 KB a second, or with a quarter of a fair share of the line if that is less. The service is told once, and may ask another host. The call stays open. It takes up no room while it is late, or 2 s behind.
- It *fails* once the callee is 20 s behind a pace of 2 KB a second.

Bytes that the callee owed for earlier calls count as progress too. Bytes beyond four times the length that the service expected buy only twice the time that the line needs for them, and don't keep a call from being late.
A service withdraws its other calls at the first good answer.

## What a host sends first

History travels in pieces of a sixteenth of what the peer has lately taken in a second, from 4 KB up. A host leaves only four in the socket, so a heartbeat or a cancellation passes the rest.

History goes first to peers that ask only for the newest 32 blocks, so that they do not wait behind a night. Next it goes to whoever has waited longest, but never to one address twice in a row while another waits.

## Whom a node asks for an object

For roots that most providers have not signed, a node keeps at most 8 calls open at a relay, 12 at a signer and 4 at another provider. So one provider's roots never keep another from opening its own.

A node asks one host at a time, and the next only when that one fails or is late. A relay may take 0.25 s to begin its answer and a provider 0.75 s, and a second more for each 100 KB that the node lacks, up to 10 s. For a new whole block it is only 1.25 s more, since other peers are fetching the same.
Time in which the node's own line is full does not count. A late answer is used, and the first good one withdraws the other calls. A whole block is also withdrawn if the provider that it stood in for vouches meanwhile.

When its peers fail or are late, a node turns to the providers that have signed the root:

| The node | Asks the signers |
|---|---|
| Has no relay, or is a provider's member | As soon as its peers have failed. If it is dialling its first relays, after 3 s |
| Wants peaks, something of the newest 16 blocks, or a root that most providers have not signed | After 0.75 s |
| Wants older tables | After a random 5 to 30 s, so that a crowd does not come at once |

## Turning to providers

A node that is short of processor time, or whose line is full, waits longer, up to about 30 s. On a busy line of under 1.2 Mbit/s it visits one provider in 15 to 30 s, and one further relay at a time.

## Turning to TCP

A QUIC connection has *stalled* if, for 1 s and three round trips, nothing that the node sent is acknowledged, or a frame is unfinished while all QUIC connections together bring under 128 KiB.
A member that has heard its provider within a second does not count unacknowledged bytes as a stall. A full line stalls connections too, so the dialler takes three steps:

1. It makes three TCP handshakes with that address, each within three of the least round trips and 100 ms. A line with a queue or with much loss fails that test. While UDP brings 4 KB/s, the node begins one test in 2 s, or more if they pass.
2. If the stall goes on, it ends the connection, and does not hold that against the host. TCP gets a head start of 4 s at that address. After two addresses the node has *turned to TCP*: that head start holds everywhere, and it asks for no introductions.
3. If UDP brought 4 KB/s, the node ends no more connections until the line has brought twice that and 32 KB in a second. If instead TCP only takes the place of UDP's bytes for 4 s, the node turns back. For 10 minutes it then blames UDP only below a quarter of its old rate.

A turn lasts 2 minutes, and each further one twice as long, up to 30. The node forgets all this when the computer joins another network.

## The door

A greeting counts as 1,200 bytes, or twice that over QUIC. A call back counts too, and so do the first 16 KB of a visitor's calls about its wallet.
A visitor stays for 2 s after its last answer, or for 6 s after one from a provider's market, so that an order can follow its preview.

## Dials by TCP alone

A dial that gets no reply sends about 12,900 bytes, nearly all in QUIC's padded packets. So a dial to a provider uses TCP alone in any of these cases:

- The last dial to it has failed or is still under way, or the node has stalled since.
- It has left its last [datagram](../docs/spec/datagrams.md) unanswered, or is [busy](../docs/spec/connections.md#a-full-line).
- The node hears most of the roster, but not this provider.

## Turns

In such a network a node also repeats some [questions](../docs/spec/datagrams.md#how-a-node-asks) only once. Those are its later questions to monitors, a question to a provider that has been silent for 45 s,
and a block's poll of a provider that answers datagrams and has backed the target within 10 s. It dials such a monitor or backer only after 8 s, and a monitor by TCP alone.

## QUIC

| In QUIC | Rule |
|---|---|
| Congestion | The window starts at 40,000 bytes, and settles at 1.5 times the best recent delivery rate times the least round trip. It is at least 6,000 bytes and CUBIC's, and shrinks for loss only when a round trip loses over 10%. If that round also met a queue of 40 ms, the window falls at once to what the path holds, down to 2,500 bytes. After 32 busy round trips that were all a quarter longer than the least, the sender halves the window for one, and takes the least anew |
| Back-off | A lasting connection that is owed an answer sends a packet at least every second, or every two round trips if that is longer. On Linux 6.15 or later, TCP also waits at most 1 s, except towards a provider's or a monitor's callers |
| Acknowledgements | Each end asks for one in 10 packets, within 25 ms, by the ACK frequency extension. A peer need not support that. When one delayed acknowledgement is due, a node sends those of its other connections too. For a connection's first 3 s, a PING follows each flight of data, so that a lost last packet is noticed after one round trip |

## Probes

A provider that last signed `busy` is probed 2 s sooner. That probe is repeated once, after 1 to 2 s, and its dial follows after 3 s. If a provider is heard before the dial, the next probe waits only until it is overdue again.
A poll's question takes a probe's place only if it left after 19 s of that provider's silence.

| The node hears | Further probes come |
|---|---|
| No provider | At intervals that double from 1 s to between 15 and 30 s |
| Some provider | After 8 to 16 s, and then every 15 to 30 s |
| Most of the roster | After 8 to 16 s, then after 15 to 30 s, and then every 36 to 40 s |

## Registering

A provider says `wants_relays` while it lists no more relays than all the providers have places. It does so in 512 answers at once, and then in one of every 30 that its line can carry.
A listening node registers if it hears that at a start or a wake, and a dialable one does after any other question too.

## The index's sizes

`kestrel lab bench index --blocks 122880` measures what a wallet of 2,500 keys and 20 coins fetches after an absence, with one block a minute. Each figure is a mean over 500 tips, without the wallet's own transactions. Times are for one Xeon core, with the tables in memory.
The lab's block has 600 scripts and 2,350 spends. The full one has 1,833 and 6,817, like a Bitcoin block of which a quarter is taproot.

| | The lab's block | From a provider | A full block | From a provider |
|---|---|---|---|---|
| A block's table | 11.7 KB | | 32.5 KB | |
| A nap of 10 blocks | 119 KB | 0.3 KB | 325 KB | 0.5 KB |
| A night of 514 | 623 KB | 40 KB, 4 ms | 1.6 MB | 69 KB, 7 ms |
| A weekend of 3,600 | 2.6 MB | 139 KB, 11 ms | 6.3 MB | 273 KB, 27 ms |
| Three weeks | 2.6 MB | 1.8 MB, 0.14 s | 4.3 MB | 2.1 MB, 0.29 s |
| Two years | 7.6 MB | 6.7 MB, 0.62 s | 9.8 MB | 7.6 MB, 0.92 s |

A provider stores 12.6 KB for each old block of the lab's, and 34.5 KB for a full one, and five times that in the last two eras. Merging takes 0.7 or 2.0 ms for each block at each of the five levels, so the largest table takes 1.6 or 4.1 minutes.

## A provider's rations of its index

| Calls | MB a second |
|---|---|
| Lasting peers', for the newest tables | 4 |
| Their other calls | 2 |
| Visitors', to open a root | 0.5 |
| Visitors' for whole blocks, and anybody's for one over 16 blocks old | 0.5 |
| Visitors' others, such as a restore's | What the three rows above leave of 4 |

## Provers

Provers share the work by themselves. Each takes any whole span that has no proofs, or else the newest [interim run](../docs/spec/swarm.md#runs). The one that finished first last time starts first, and the others stop when its proofs arrive.
A prover gives [names](../docs/spec/protocol.md#names) only to the last 512 spans that it has followed since its start. Any other run costs a catch-up up to two thirds more.

## Feeds of statements

A node has three of its peers push providers' statements to it, or one on a metered line. If statements are overdue, it takes them from all its peers for 2 s, and keeps the peers that brought news.
It asks a provider directly if it has not heard that one for 15 s.

A node is *overloaded* while it keeps missing its own deadlines, so that its recent delays add up to over 1 s. More copies would make it later still, so it takes statements from no more peers than usual, and is slower to replace a peer.

## What a relay does for others

A relay fetches only what it can reach by hashes from one of each provider's last 8 roots. It waits 2 s for a root that it has not seen, and keeps any other call for 15 s at most. If over 256 calls wait, the address with the most loses one.

| Budget | At once | Then |
|---|---|---|
| What it sends to one address | 32 MB | 200 KB/s |
| What it fetches of the newest 16 blocks, under one provider's roots | 16 MB | 10 KB/s |
| What it fetches of older blocks, for one address | 24 MB | 4 KB/s |
| The same for all addresses together | 96 MB | 20 KB/s |

Whole blocks have the second and the fourth budget again, to themselves. So strangers that ask for old blocks delay nobody's new ones, and a provider with ever new roots spends only its own budget.

## Catching up

A node that lacks 3 to 20 blocks takes the rest from its relays as slices, so that all finish together. One that lacks more fetches them as [runs](../docs/spec/swarm.md#runs) or as whole bundles, from its relays and up to 5 more hosts. It downloads about 10 MB ahead of its ledger.
One TCP flow cannot fill a line that loses packets, so a node with no UDP may use up to 48 more hosts. Blocks of more than a few days ago are with only some relays, which it [finds through a provider](../docs/spec/history.md#finding-holders).

Relays serve what they have while they are still catching up, and go on offering the last bundles from before their first proven run. A leaf gives history to its own relays when they are far behind, up to the amount that it has fetched.

## Glossaries

A ledger that is already inside a span takes the names from its newest snapshot below it. The node fetches the glossary only if it has no such snapshot, or if its own glossary does not hash to the sender's [edition](../docs/spec/wire.md#runs).
So a damaged ledger, or a prover that chooses useless names, costs only bytes and a round trip, and convicts nobody.

## Places

A *place* is room for one member. A relay has one for each 40 KB/s of its upload cap, from 3 to 128, and divides them by the kind of caller:

| Caller | Its part of a relay's places |
|---|---|
| A relay | A third, because the links among relays hold the swarm together |
| A leaf | The other two thirds |
| A *guest*, which is a `punched` node at a dialable relay | Those left free, up to a third of all. An eighth is always open to guests, so that the relay has someone to introduce |

Guests come last because they could use other `punched` relays, and leaves cannot. A member that sends a new `Profile` keeps its connection, and moves to a place of its new kind if one is free.

A node says in its `Hello` that it is *needy* if it has been turned away and has under three relays, or if it has live quotes and no dialable peer. A relay then stretches its places for relays or leaves:
6 times for a node with no relay, 3 times for a node with one, and twice for a node with two. With `--max-peers` it does not stretch, and guests get only free places.

A provider has 16 places, or on a thinner line one for each 20 kbit/s of its upload cap, and at least 3. Other providers take none of them. It prefers relays to leaves.
Dialable relays and `punched` ones can each claim half, so that a block starts among both at once.

## The uplink

A relay with no fixed *upload cap* measures its line. It sends up to eight of its hosts padded pings at one instant, and each `Pong` says when one arrived. The cap is 95% of the speed that this shows, from 0.5 to 200 Mbit/s.
It is 5.7 Mbit/s until the first measurement, which is repeated every 5 to 10 minutes and after a change of network.

History yields to the owner's own traffic. The relay pings while it sends history, and slows down when pings wait over 12 ms in a queue, to no less than 32 KB/s.

## The door's limits

| Limit | Rule |
|---|---|
| The processor | At most 8 handshakes begin until the host has done the work that was waiting before them |
| The uplink | Visits take 67% of the upload cap, less its [answers to datagrams](../docs/spec/datagrams.md#how-a-host-answers), down to a third of that |
| The downlink | Visits take 80% of it. It counts as equal to the upload cap, and as at least 100 Mbit/s unless the host is a provider or a monitor with a fixed cap |

## Introductions

| What a liar could abuse | The limit |
|---|---|
| Requests to an introducer | 32 a second, [shared](../docs/spec/connections.md#shares) by address. Each causes one `Expect` of about 40 bytes |
| `Expect`s to a relay | Only from members, and 8 punches a second, shared by address. A punch is one byte |
| False introductions | One dial for each request. A caller makes 32 requests at once and then one every 5 s, and backs off to 2 minutes while they bring no peer |
| False referrals | A node dials 64 relays at once and then one every 20 s. With fewer than three relays, it dials 256 and then two a second |

## Signs of a dead peer

| In QUIC | Rule |
|---|---|
| Signs of a dead peer | An ICMP error (on Linux), or a datagram from a peer's address that belongs to no connection, makes a node ping that peer. With no answer in 1 s and three round trips, it ends the connection and pings its other hosts. A killed or restarted peer is so noticed just over a second after the next packet to it |

## Asking the next provider

If it fails or is a second late, the next is asked too, and then one more each time that the last is 3 s late. A late answer still counts, and the first good one withdraws the other calls. A stuck provider that has yet to vouch is asked after a second in any case, since its time is running.

## How a scaled fleet differs from a real one

A scaled fleet is harder on providers than a real one in two ways: one reply of 12 KB holds up other callers for a second, and the monitors' calls weigh as much as a node's. At `scale = 600` those nearly fill a monitor's line, and it can [lose the chain](bugs/scaled-monitors-lose-the-chain.md). It is easier in two others:

- Up to a third of its nodes are a provider's members, against one in a thousand. So blocks and statements cross fewer relays, and fewer nodes fall back on a provider.
- A responder queues at least 12 answers. That is 400 ms of a scaled line, where a real one sheds a burst after 100 ms.
