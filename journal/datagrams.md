# A wake is one datagram each way

[The manual](../docs/spec/datagrams.md) has the rules.

## The problem

In 0.6.0 every start and every wake made a connection to each of the 14 providers, to get one statement. After a nap that cost a provider 3,094 bytes in and 2,383 out, of which 94% were handshakes. On 70% of a 100 Mbit/s line
that is 2,490 wakes a second, and more providers add nothing, since each is called by everyone. The vote had a second reason. TCP sends a lost dial again, so backers that are in reach by turns can all answer one
roll call, and only a test of dial times told those apart. A datagram is sent once.

A spike with no cookies, loss or fallback answered 28,000 to 29,900 questions a second on one core and that line, under tenfold overload.

## One signature or two

| Option | Usual answer | Answers a second on 70% of the line, calculated | Verdict |
|---|---|---|---|
| A statement that is signed once for all, and a second signature over the question and the remarks | 308 bytes | 23,400 | Too slow |
| One signature of a new kind | 244 | 28,200 | The answer is no statement, so it can't be passed on or kept as evidence |
| **An ordinary statement, whose nonce is a hash of the question and the remarks** | 244 | 28,200 | Chosen |
| Batches of 64 under one Merkle root | 322 in the spike | 22,500 | It saves processor time, which is not the limit |

The chosen form had a hole at first. A provider signs any nonce that comes in a `Hello`. So someone on the path could make up remarks, such as a long `held_ms` that makes an old answer look new, and have the provider sign their hash.
Three fixed bytes now begin the nonce of a datagram, and a provider signs no such nonce for a visitor. That leaves 104 bits against a second preimage, which must be found within the question's 10 s.

## Whose clock

The responder has its own thread, and the first plan was to let it stamp each answer with the time. But the machine may sign a dissent at one millisecond, and the responder the old word at the next, before it has been told.
A node would keep the old word as the later one, and drop the dissent until the next heartbeat. A lock around each turn of the machine would cure that, and make the responder wait for the machine.

So an answer bears its briefing's time, and `held_ms` may be negative. A start still needs the tip that the full node has after the question, so such questions are held until the next briefing. The responder goes on meanwhile,
and one briefing releases them all, so a busy machine costs latency and no throughput.

## Overload

The plan was to give unproven addresses only cookies under overload. A cookie and an answer together take 393 bytes of the line, which allows 22,300 a second, and a full downlink would lose most of the second questions too.
So the responder answers unproven addresses whenever it has room, and cookies take at most 5% of its part. Proven addresses go first, which is what protects real nodes from a flood of forged ones.

A cookie would have cost a backer its yes, since only the first sending counts. But it names the first question's tag, which only a host that was in reach then can know. So the retry counts as that first question.

## What the visit did besides

| A visit at each start | Now |
|---|---|
| Filled the providers' places | An answer invites. Without a ration, one free place would draw 5,000 dials within a round trip of 200 ms at full load |
| Asked all 14 to call back | A registration of 11 bytes goes to two. A visit to two would have added 780 bytes to the mean nap at each provider |
| Showed the router's kind | The ports of one socket are compared among themselves. They say nothing of QUIC's socket, so a change of its port after a short sleep is now noticed by QUIC alone |
| Brought the headers | Relays do. One signer is visited after 1 s, and the rest after 2 s. All at once would bring the whole crowd back whenever relays are slow |
| Showed that the line had dropped | A round that has begun again three times dials everyone, since only connections show a drop. The first build missed that, and the test of a fourth drop failed |

## When to dial

The design dialled after 8 s while most providers were silent, and stretched the round. Then a provider whose UDP is closed has 2 s, unless every round with a lost majority lasts 16 s.
The node dials after 2 s, which leaves a dial all of its 8 s. Only a host that has sent a cookie is spared until 8 s, because datagrams are known to reach it.

The design also gave a dead provider only datagrams. One that came back with its UDP closed, and that relays hid, would then never be heard. A dial every 5 minutes was built, and taken out: such a provider then went unheard for 5.5 minutes, where 0.6.0 hears it within 55 s. So a dead provider is dialled as often as in 0.6.0, which is a calculated 5,000 dials a second from 200,000 nodes. [Those dials now follow an unanswered datagram](full-line.md#keeping-honest-crowds-below-the-line), so a provider that returns does not meet them.

The cost is 1 s more at a start beside a provider that is down, unless the monitors report it, and up to 1 s more for a header that relays lack.

A model that attacked the rule found that this wait could cost a right answer. Four honest providers answered a block's poll with a tip whose header the node lacked, and a split in the next second kept the header away.
An unproven tip is silence, so one backer won. The node now visits such a signer at once in a block's poll. A split that begins within that dial still has the effect, where 0.6.0 had only to ask on an open connection.

## Knocks and sparing dials

A knock was a small packet that asked whether a silent provider ran QUIC again, and a dial stayed sparing for 5 minutes after any failure. A question tells the same, so both have gone.
A dial now uses TCP alone for as long as the last dial or datagram has had no answer, which needs no timer.

## Measured

### A nap

The rig had 14 providers, 3 monitors, 40 relays and 14 measured nodes beside one `litecoind`, each in its own network namespace. Figures are the IP bytes between one node and one provider, as medians of 168 pairs, or 28 without UDP.
Three naps of 10 blocks and a first start agreed within 2 bytes with UDP.

| | In | Out |
|---|---|---|
| 0.6.0 | 3,094 | 2,383 |
| **Datagrams** | **188**, and 194 on average with the registrations | **272** |
| Without UDP, 0.6.0 | 956 | 1,150 |
| Without UDP, now | 832 to 884 | 921 to 943 |

The capture missed the calls back, in both versions. They now come from 2 providers and not 14, which is about 60 bytes a nap for a node that drops them, by calculation.
The measured nodes had no wallet in use, while most of those of 0.6.0 had one, which made no call after a nap.

The providers' places were full, as they are in a fleet, by `--max-peers 1`. With 16 places each and only 54 nodes, every answer invited, and a nap cost 3,196 and 2,216 bytes. So a small network gains nothing, and has no need to.

### The responder

`kestrel lab bench questions` ran on a shared machine with a load of 45 to 65 on 32 cores, with the provider's cap at 100 Mbit/s. Loopback has no downlink, and a real line of that speed brings at most 55,000 questions a second.
The figures are answers a second, in three runs.

| Questions a second | One thread, release build, on two cores | A reader and two signers, development build, on three cores |
|---|---|---|
| 25,000 | 21,748, 24,682 and 22,901, with that thread 87 to 100% busy | 25,083, 25,106 and 25,018, on about 1.3 cores |
| 55,000 | Not run | 29,890, 30,033 and 30,133, which is its part of the line |
| About 240,000 | **36, 1,586 and 0** | 27,099, 28,723 and 29,035, and 25,596 in a fourth and shorter run |

The first build collapsed. A turn read 128 datagrams, which is all of the runtime's budget for one task, so each send that followed was refused as if the socket were full. No test had shown that, since it takes a socket that never empties.
One thread would have missed the target anyway. Signing and sending took about 40 µs here, and reading such a flood takes 56 to 73% of a core by itself. The machine's own thread stayed at 1 to 2%.

That provider listed no relays. Four referrals add 32 bytes, and the line then allows about 27,000 answers.

### The fleet

In the model, 300 homes on lines scaled to 200,000 wake in one instant, with one provider dead and one hung. The last was synced after 63 to 74 s, and is now within the 60 s that the test allows.
That came from the datagram alone, before the address book and the change to the dials. No real fleet has been run at that size.
