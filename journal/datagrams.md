# A wake is one datagram each way

[The manual](../docs/datagrams.md) has the rules.

## The problem

In 0.6.0 every start and every wake made a connection to each of the 14 providers, to get one statement. After a nap that cost a provider 3,094 bytes in and 2,383 out, of which 94% were handshakes. On 70% of a 100 Mbit/s line
that is 2,490 wakes a second, and more providers add nothing, since each is called by everyone. The vote had a second reason. TCP sends a lost dial again, so backers that are in reach by turns can all answer one
roll call, and only a test of dial times told those apart. A datagram is sent once.

A spike with no cookies, loss or fallback answered 28,000 to 29,900 questions a second on one core and that line, under tenfold overload.

## One signature or two

| Option | Usual answer | Answers a second on 70% of the line, calculated | Verdict |
|---|---|---|---|
| A statement that is signed once for all, and a second signature over the question and the remarks | 317 bytes | 22,800 | Too slow |
| One signature of a new kind | 253 | 27,400 | The answer is no statement, so it can't be passed on or kept as evidence |
| **An ordinary statement, whose nonce is a hash of the question and the remarks** | 253 | 27,400 | Chosen |
| Batches of 64 under one Merkle root | 322 in the spike | 22,500 | It saves processor time, which is not the limit |

The chosen form had a hole at first. A provider signs any nonce that comes in a `Hello`. So someone on the path could make up remarks, such as a long `held_ms` that makes an old answer look new, and have the provider sign their hash.
Three fixed bytes now begin the nonce of a datagram, and a provider signs no such nonce for a visitor. That leaves 104 bits against a second preimage, which must be found within the question's 10 s.

## Whose clock

The responder has its own thread, and the first plan was to let it stamp each answer with the time. But the machine may sign a dissent at one millisecond, and the responder the old word at the next, before it has been told.
A node would keep the old word as the later one, and drop the dissent until the next heartbeat. A lock around each turn of the machine would cure that, and make the responder wait for the machine.

So an answer bears its briefing's time, and `held_ms` may be negative. A start still needs the tip that the full node has after the question, so such questions are held until the next briefing. The responder goes on meanwhile,
and one briefing releases them all, so a busy machine costs latency and no throughput.

## Overload

The plan was to give unproven addresses only cookies under overload. A cookie and an answer together take 402 bytes of the line, which allows 21,800 a second, and a full downlink would lose most of the second questions too.
So the responder answers unproven addresses whenever it has room, and cookies take at most 5% of its part. Proven addresses go first, which is what protects real nodes from a flood of forged ones.

A cookie would have cost a backer its yes, since only the first sending counts. But it names the first question's tag, which only a host that was in reach then can know. So the retry counts as that first question.

## What the visit did besides

| A visit at each start | Now |
|---|---|
| Filled the providers' places | An answer invites. Without a ration, one free place would draw 5,000 dials within a round trip of 200 ms at full load |
| Asked all 14 to call back | A registration of 12 bytes goes to two. A visit to two would have added 780 bytes to the mean nap at each provider |
| Showed the router's kind | The ports of one socket are compared among themselves. They say nothing of QUIC's socket, so a change of its port after a short sleep is now noticed by QUIC alone |
| Brought the headers | Relays do. One signer is visited after 1 s, and the rest after 2 s. All at once would bring the whole crowd back whenever relays are slow |
| Showed that the line had dropped | A round that has begun again three times dials everyone, since only connections show a drop. The first build missed that, and the test of a fourth drop failed |

## When to dial

The design dialled after 8 s while most providers were silent, and stretched the round. Then a provider whose UDP is closed has 2 s, unless every round with a lost majority lasts 16 s.
The node dials after 2 s, which leaves a dial all of its 8 s. Only a host that has sent a cookie is spared until 8 s, because datagrams are known to reach it.

The design also gave a dead provider only datagrams. One that came back with its UDP closed, and that relays hid, would then never be heard. So that holds only for a provider whose last answer was a datagram, and it is still dialled every 5 minutes.

The cost is 1 s more at a start beside a provider that is down, unless the monitors report it, and up to 1 s more for a header that relays lack.
