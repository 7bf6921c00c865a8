# Overload, and one address that takes everything

## The problems

**A crowd never drained.** In `scenarios/crowd.toml`, 10,000 nodes start within 5 s, and each provider's uplink can greet
about 500 a second. Handshakes queued in the uplink for longer than a greeting may take, so every visit failed and was made
again. Heartbeats waited in the same queue, so nodes that had got through fell silent and visited too.

**Most limits were per connection or in total,** so one address could fill them. Going through every table, queue and check
that a stranger can reach found these. The figures are from `tests/rules/shares.rs` and `joining.rs` in `crates/protocol`, and each row is one change.

| One address could | Before | After |
|---|---|---|
| Take a provider's referrals, with 6,000 ports beside 200 relays | 97% | Under 1.7%, which the test requires |
| Have 16 known headers checked again, in 200 messages | 3,200 checks | 16 |
| Cycle through more stale branches than the tree keeps, for 2 s | 64,000 checks | At most 3,100 |
| Send forged statements under another roster's number, for 1 s | 16,000 checks | At most 5,000 |
| Fill a relay's places for visitors | Others refused | Loses its own oldest |
| Fill the places for history, and claim the longest wait | Another visitor got 0 of 20 bundles | At least 18, in the time for 40 |
| Fill the queue of replies | Another's answer dropped | It is sent within 0.4 s |
| Call itself a relay, and ask for a new block without end | A leaf got nothing in 20 s | It gets every slice |
| Fill a starting node's address book from one /24 | Most of its 8 relays | At most 1 |

The services' mailboxes, a provider's places and turns for submissions and searches, a maker's calls, and the memory for large
frames were first come, first served as well. Four callers that announced a 4 MB frame held all of that memory for 60 s.

Silent connections were measured on loopback, with one provider, on a busy machine and in a test build. A script at the new nodes' own
address kept 18,000 open, and replaced each that was closed. A fresh node took 0.6 s to get ready with no flood. During it, four nodes took 2.8 to 9.3 s
before the change, and eight took 0.6 to 1.0 s after it.

## One mechanism

`Shares` is a table that knows what each address and network group holds. It answers two questions: who gives way to this
newcomer, and whose turn it is. `Budget` applies the same rule to what is spent and not held. `kestrel_node::fair` wraps `Shares` as a channel, a
set of tasks and a semaphore. We found no crate for two-level fair eviction that needs neither a clock nor a hasher.

| Option | Why not |
|---|---|
| A fixed cap for each address, as the released build had for sockets and members | It bites with nobody else asking, so private addresses had to be exempt, and were then not limited at all. A relay took 2 nodes from a carrier's router while 16 places stood empty |
| Shares by address alone | An IPv6 customer has 65,536 of the /64s that counted as addresses |
| Referrals drawn by group | 2,000 relays in eight /24s would give one outside address a ninth of the referrals (arithmetic). They are drawn by address, and an IPv6 /32 is folded onto 256 addresses, so that it weighs what a /24 does |
| A waiting room for callers over the budget | It needs another queue and another timer, and the callers' back-off is a waiting room already. Not built |

Two fixed caps stay, because they are not about fairness. A provider gives one public address two of its 16 places, since
those members carry its word to everyone. It calls back four ports of one public address at once, so that it cannot be used to scan a shared router.

## Draining

Greetings get two thirds of the upload cap. The driver tells the machine of a caller at its first byte, and answers the handshake only if
the machine keeps it, so a shed caller costs a reset and not 1,200 bytes. A silent socket never reaches the machine, and so uses none of that budget.

| Modelled, `crowd.toml`, 10,000 nodes | All ready after | p99 of a block after that | Availability |
|---|---|---|---|
| Released build | Never: 29,973 of 30,000 waits did not end | | 23.8% |
| Shedding alone | 31 s | 1.21 s | 100% |
| With the new round, and one back-off for every reason to visit | 31 s | 1.20 s | 100% |

So shedding is the whole gain here. The shared back-off matters to a node that has heard a provider and is then shed by it:
its rescues and searches each kept their own rate, and it dialled 13 times in its first 10 s.

A provider whose `--upload-mbit` is far above its real line sheds too late, and only the nodes' back-off protects it. The model always sets the cap from the line, so that is unmeasured.

Twelve other scenarios at 2,000 nodes have a p99 within 3% of the released build's, or better (modelled, one seed each). The largest change is `release-storm`, from 10.4 s to 10.6 s.

## A crowd on a very thin line

The audit first played its crowd with 150 nodes, seven providers on 75 kbit/s, and a block every 4.5 s. Nobody was synced for 90 s, and the model agreed (p99 228 s).
A trace of one provider showed why: announcing those blocks to its members took about 60% of its cap before any greeting. Greeting 150 nodes and calling them back
then needs about two minutes of what is left, so no share for greetings could have met that test. With a block every 63 s the same crowd drains in 40 s (modelled), and the audit now plays that.

We tried taking the announcements' rate off the greetings' two thirds, down to a quarter of it. The p99 was 221 and 234 s on two seeds, so it was not kept.
What helps is to announce to fewer members: see [N17](bugs/N17.md).

## What went wrong on the way

- Handshakes were first charged to the uplink at once. A burst of 32 visitors then held a new block back. Now the last
  second's handshakes lower the rate at which bulk data is paced.
- With a budget period of half a second, 530 callers in one instant were too many for an 8 Mbit/s host. The period is a second.
- `rough-chain`'s burst of 120 blocks went from 4 s to 21 s on one seed. The new order of dials had exposed an older fault: a block that
  had been asked for as stripes was never fetched whole while one push stayed unanswered. It now is once it is 16 blocks old, and the burst takes 1.8 s.

## The parts

The dialler, the table of peers, admission and the directory now own their state. Each takes a view or an event, and returns
actions and one deadline. The dialler plans from the present state after every turn, so nothing has to wake it.

| Peers, dialler, greeting, admission and directory | Before | After |
|---|---|---|
| Methods of `Machine` | 64 | 30 |
| Files with an `impl Machine` | 7 | 2 |
| Lines inside those | 899 | 461 |
| Uses of their alarm, anywhere in the crate | 41 | 0 |
| Lines in all, without tests | 1,345 | 1,949 |

The total grew by the tables that count shares, the queue of expiries, and the types between the parts. `share/` is about 350 lines more.
Uploads, calls, balancing and reach were still methods of `Machine` then.
