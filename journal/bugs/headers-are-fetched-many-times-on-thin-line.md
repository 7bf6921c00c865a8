# headers-are-fetched-many-times-on-thin-line: on a thin line a long wake takes its headers from many peers

- **State:** fixed
- **Test:** `lab/model/tests/thin_lines.rs::a_wake_after_nearly_empty_blocks_does_too`, and `crates/protocol/tests/rules/swarm/headers.rs`
- **Found by:** a model that traced a wake on a thin line

A laptop on 1 Mbit/s starts after 2,000 blocks. Their headers take 98 KB, or under a second. It has them after 14 s, in which the line carries about 1.7 MB and no other answer gets through. With ordinary blocks that is about a twentieth of the catch-up.

**Cause.** The header sync asked three more peers every 0.4 s, and a batch was one message, which showed no progress. A request ended after a fixed 5 s, and a provider then counted as having withheld the header, although the node's own line was full.

**Fix.** A batch travels in parts of 80 headers, which count in the downlink's budget. The budget says [when a peer is late and when it has failed](../tuning.md#headers). A second copy asks for only 320 headers, and goes on where the late peer has stopped.
The vote's own 5 s are unchanged, and start again only with checked headers that lead beyond all others.

At first we cancelled the copies that were overtaken. That saved little, since a host hands a whole batch to its socket at once: on 300 kbit/s the wake still took 2.02 MB, against 2.40 before and 1.51 on a quick line. With short copies it takes 1.69 MB and 52 s, where it took 73.

Quick lines are about as before. These are the model's median and p99 in seconds, with seed 1. The second build also sounds the line.

| Scenario and nodes | `eb8d7aac` | With parts |
|---|---|---|
| `nap-and-buy`, 100 | 0.71, 1.91 | 0.70, 2.13 |
| Its bad day | 0.73, 2.09 | 0.72, 1.88 |
| `home-wake`, 60 | 1.63, 10.35 | 1.58, 10.29 |
| `home-weekend`, 30 | 6.27, 18.3 | 6.08, 18.0 |
| `release-storm`, 60 | 2.90, 4.81 | 2.80, 4.93 |
| `home-release-storm`, 60 | 7.39, 25.7 | 7.58, 25.6 |

**Cost.** The wire has `HeadersPart`, and `GetHeaders` names a length. A first peer that withholds costs one more round trip. Peers that give one good part and then stall are replaced one at a time, and not three.
The parts of a fork that is lighter at first can't be checked as they come, so on a thin line every peer that names it is still asked for 320 headers.
