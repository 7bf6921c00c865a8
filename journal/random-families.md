# Why random faults missed the known faults, and the families that find them

## The problem

Release 5b2e521 passed 34,000 fresh seeds of `lab faults`, and still had a dozen wrong answers and stalls that were found by reading and by
hand. The generator could not make those situations. Every wallet had one copy and made two swaps, the history ended at the release, the
lines were all within 300 ms, no fault lasted over 150 s, the full node never failed, and there were at most 25 nodes. The checker compared
balances of fixed addresses, and never a wallet's own total.

## Families, not one wider mix

Adding each kind to the one mix would have changed every existing seed. It would also have thinned each fault out: a stale wake needs a
stale minority, far honest providers, a sleep, and blocks during it, all at once. So each kind is a family that sets up its situation and
draws the rest, and the three old mixes keep their scenarios (12 seeds compared line by line, before and after).

Each family ran on the product code of 5b2e521 with the new lab. Seeds count from 0.

| Fault | Family | First failing seed | Failed |
|---|---|---|---|
| A copy of a wallet confirms 0 tokens | `copies` | 190 | 1 of 200, with the other wallet checks off |
| A copy calls a history complete that is not, or a late restore gives a wrong total of base coin | `copies` | 0 | 54 of 60 |
| An old wallet beside a newer ledger confirms a wrong token total | `old-folders` | 18 | 15 of 200, with the other wallet checks off |
| An old folder's history is incomplete and does not say so | `old-folders` | 1 | 32 of 60, with all checks |
| A reorganisation below the release | `releases` | 2 | 16 of 40 |
| A stale balance after waking | `laggards` | 4 | 7 of 40 |
| Synced on a frozen tip | `frozen` | 2 | 12 of 40 |
| One provider's long invalid branch is confirmed | `long-lead` | 0 | 12 of 40, once the checker no longer excused a lead of 6 |
| One liar keeps a starting node unsynced | `lone-babbler` | 2,632 | Traced in that seed. Nine later ones, up to 10,915, stall in the same state |
| A crowd never drains | `crowd` | 1 | 13 of 40 |
| One failed `getblock` stalls a provider | `failing-rpc` | 14 | 5 of 40 |
| New: one dissenter keeps a starting node unsynced until more blocks come | `lone-babbler` | 17 | 8 of 2,000 |

With real processes, `scenarios/wallet-copies.toml` gives the first fault on that code too: 0 tokens for 999, and a send of 1,000 for one
of 1. The scenario's first version passed there, because its reorganisation spared the receipt that most payments came from.

On the fixed product, `releases` failed 5 of 9,500 fresh seeds, all for one reason. When the release's branch won again, the store dropped the
other branch's snapshots and its own note against the release, and synced neither. A power cut then brought the dead branch back, or with a full
disk left only the genesis. The store now syncs the folder after such a rollback. That left 1 failure in 2,500: a snapshot of the losing branch, begun
before the rollback, was written after it. The rollback now cancels it. In one more seed the node was right, and the checker had not seen it leave a fork.

A run of 8,000 seeds of each family then found two more faults:

| Seeds | What happened | The rule now | Not chosen |
|---|---|---|---|
| 5 of `crowd` | A synced node had no relay, and overloaded providers shed its visits. It stayed synced for 45 s while three blocks came | With no peer to push statements, a provider's word lasts 19 s | 19 s for every node. Heartbeats come every 10 s and relays hold them back, so a large fleet might flap. Not measured |
| 1 of `swarm` | A round's dial to an honest provider went into a partition that healed 1.4 s later. The provider missed the deadline, and two backers won | A round dials once more, 1.5 s before its deadline, those whose visit still hangs | Letting the model resend a lost dial, as TCP does. That would pass the seed and make the model more forgiving |

## The babbler

The aim was a liar with no script that would find the starting stall by itself. That stall needs a provider to sign a known block and then
an unknown one, in one message, every few seconds, and to say nothing that sets it straight.

| Design | Result on 5b2e521 |
|---|---|
| Every message drawn afresh | Not built. A peer is disconnected at its first unasked reply, and a stall needs one trick kept up |
| A few habits, each with a fixed *style* that picks the sort of every value; nodes must be ready in 90 s | No stall in 5,000 seeds. One seed failed through a fault of the family: a dissenter may hold nodes two blocks back, and no further block came |
| The same, and the honest machine is often muted | None in 4,000 |
| That family with the ideal habit forced, as a control | Only 4 of 200. One later statement that comes through a relay ends the stall, so 90 s is rarely reached |
| A family with no other fault, a limit of 20 s, and five plots a seed; the same control | 38 of 100 |
| That family, with nothing forced | The dissenter's stall at seed 17, and the starting stall at 2,632 |

The wrong guess was that the liar needed more cunning. The control showed that the limit was too blunt: a fault that only delays a node
shows up far more often than one that stops it.

A generator driven by serde's data model would cover a new message with no code. It would not know which 32 bytes are a block that the
peer has, so nearly every message would fail the first check. An exhaustive match gives the same guarantee at compile time.

## Judging a wallet over all its keys

| Option | Why not |
|---|---|
| Ask the wallet for its keys | A key that it does not know is the very fault |
| Derive until 20 in a row are unused, as the market's audit does | A cancelled run of 45 payments leaves a longer gap, so the checker would miss what the wallet misses |
| Derive a fixed 10,000 on each chain | Seconds for each seed, and still a limit |

Generated traffic has no taproot outputs. So the reference derives keys, eight at a time on the chain with the fewest unused ones, until each taproot output has an
owner, and fails the run if one has none. That is exact, and costs only as many keys as the run used.

The payer's cancellation is a real double spend of the faucet's coin in the new branch. Merely leaving the displaced payments out would not
do, because wallets send them again.

## Speed

These are seeds over the CPU time of a release build, on a crowded machine.

| Seeds a core-second | Families |
|---|---|
| 19 | `failing-rpc` |
| 15 | `broad` |
| 14 | `releases` |
| 11 | `contested`, `frozen` |
| 9 | `laggards` |
| 8 | `lone-babbler` |
| 7 | `babble`, `long-lead` |
| 5 | `market` |
| 4 | `copies`, `old-folders` |
| 3 | `swarm`, `homes`, `introducers`, `forgers`, `disputers` |
| 2 | `runs`, `shares` |
| 1.3 | `crowd` |

## What the lab still does not make

- The model's wallets search the chain through one honest provider. Lying providers meet a wallet's search only in `lab run`.
- A run has one release. An old wallet beside a current ledger stands in for a newer one.
- The model plays the provider's driver itself, so its failing calls test the machine. `lab run` tests the driver.
- No host has many addresses or ports, so one address taking more than its share is left to the protocol's own tests.
