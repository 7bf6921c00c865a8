# Monitors

With one provider down, every start and wake took 45 s until the base-coin total was current, where a good day took 2.3 s. Each node timed the same outage again, because a dead provider looks like a slow one.
[The manual](../docs/operate/monitor.md) has the rules that came of this.

## Who may say that a provider is down

| Option | What breaks |
|---|---|
| Nobody: stop when most of the roster agree | A slow honest provider with a heavier chain, a dissent or a hidden deposit is shut out |
| Relays, or the other providers | Liars make the referrals, and liars gain by calling the honest provider dead |
| **Two of the maintainer's three servers** | Chosen. The maintainer can already drop a provider |

## Results

These are p99 waits in seconds, in the model. Each is one run.

| Day | Nodes | After a nap | After a block | After a reorganisation |
|---|---|---|---|---|
| Good, before monitors | 500 | 2.3 | 0.7 | 1.3 |
| Good | 500 | 2.3 | 0.8 | 1.3 |
| One stopped | 500 | 2.5 | 0.7 | 1.3 |
| Good, with no monitors | 2,000 | 2.4 | 0.8 | 1.6 |
| Good, with the same seed | 2,000 | 2.5 | 0.8 | 2.6 |
| One hung, with the same seed | 2,000 | 2.4 | 0.8 | 2.5 |
| Six cut off | 2,000 | 2.4 | 0.9 | 1.6 |
| One hangs for 20 s of every 40 | 500 | 18.8 | 16.4 | 16.4 |
| Six bad, one of them 2 s slow | 500 | 3.0 | 4.5 | 4.3 |

We did not find why that seed's reorganisation took a second longer with monitors. Only base coin was late. A reorganisation by itself, among 1,400 nodes, took 1.5 s with them and without on each of four seeds.

The last row's block waited twice for the slow provider, which is no matter for monitors. Forty real processes on a saturated machine were ready at most 2.3 s after a lid opened or a restart, with one provider hung or stopped.
In a run of fifty, the slowest of 20 starts took 3.4 s.

## The cost of a question

| Option | A monitor sends | Verdict |
|---|---|---|
| A signed report that the swarm passes on | Nothing for each node | It has no nonce, so a relay can replay it after the provider is back |
| One datagram each way | About 0.3 KB, by arithmetic | Not built. One home in twenty has no UDP and a proxy has none, so the connection is needed as well |
| **A connection with one message each way and no `Hello`** | 1.7 KB, most of it the handshake | Chosen |

With 1,100 arrivals a second for 4 s and four providers down, a modelled monitor sent 14.6 Mbit in its busiest second and answered all 4,400 nodes. The p99 wait was 1.4 s, with tiny blocks.
A report lists only sick providers, and the providers' keys are signed without being sent. On a good day a quarter of the arrivals still ask, because some provider's answer takes over 0.4 s.

A first plan let a node ask during its first minute. At 1,100 arrivals a second, one slow provider would then send 66,000 nodes to the monitors at each block. So a node asks only about a provider that it has not yet seen in good order.

## Wrong guesses

- **"A monitor reports the time since it last heard the provider."** That is up to 2 s for a sound provider, and would cut a slow one's 10 s to 8. A monitor reports nothing under 10 s.
- **"Any statement newer than the monitor's newest cancels the report."** A provider answers nodes for up to 2 s after its last answer to a monitor, and relays keep those statements. The silence is therefore timed, and refuted, from 3 s later.
- **"A handshake is a sign of life."** A provider whose full node is down completes every handshake. Only the first after a gap counts.
- **"A lapsed provider holds nothing."** The wallet's search still gave it 5 s, which the test of this bug showed and the day scenarios did not.
- **"A node has heard a provider if that signed after the node came online."** A closed lid breaks connections, the round begins again at the first answer, and every answer was signed just before that. Such laptops never asked.
  All the day scenarios passed, since they start nodes and wake none. We found it because a test that should have failed, with three lying monitors, did not.

The lab's frozen providers still announce new headers, so the model can't show a stale tip with them. The test with thirteen frozen providers is therefore also on the scripted bench, and the model's control uses an invalid block.
