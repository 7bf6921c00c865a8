# Who judges a root, and what a monitor says of it

A wallet that is far behind waits for every provider's root, since the slowest may be the only honest one. Something must end the wait for a liar, and never for an honest provider that anybody can reach.
[The manual](../docs/operate/monitor.md#providers-indexes) has the rules. This replaces [hearings](hearings.md). [The monitors' own root](monitors-root.md) has since replaced the word *lacking*, and the hand-over of a root that was given in private.

## What the plan had, and what was left out

| The plan | What was built | Why |
|---|---|---|
| Every wallet and relay bisects each differing root | Monitors do, and a node whose wallet is stuck | A table can only add hits, and each is proved. So a wallet can search both tables for less than the block that would convict one |
| Relays pass on evidence: the signed root, the path and the block | They pass on the bisection's steps, as objects like any other | Signed evidence would convict a liar that opens its root once and then stops. A liar loses nothing by never opening it, so that needs the monitors anyway. The steps need no new message, and no second form of the signature |
| A provider that was once unproved gets no new wait for 1,000 blocks | The monitors' word lasts 10 minutes, and is renewed | A liar that takes 44 s each time gets round that rule. An honest provider with one bad minute would lose its say for 42 hours |
| A fifth symptom beside the four outages | Two sets of providers in the report | Reports that fault half of the roster count for nothing, but 13 liars must be reportable. And a node counts a symptom only if it began before the node came online |

## Ways in which an honest provider was called unproved

Each of these was in the first version. The first was found by reading the search against it, and the others have tests that failed.

| Cause | Cure |
|---|---|
| One flag stood for a missing root and an unopened one. A provider that is still indexing old blocks, as each is for hours after the upgrade, lost its say on the new ones too | *Lacking* excuses only the blocks that its roots lack |
| The bisection's last step is a block, which both sides owed. If full nodes had pruned it, all three providers of the test were unproved after 45 s | The block counts against neither. A liar then stays unconvicted while nobody gives it, and the total stays unknown |
| A monitor fetched as a leaf does. Relays that refused could add up to 30 s to each of the honest side's steps | A monitor asks a signer first, and another peer each 0.1 s |

A deadline for each step would give a liar 30 of them. A deadline for the whole bisection would run out for the honest side while the liar stalls. So each side's time runs only while it owes something.

That was first 45 s for each root, against all rivals together. A second reader showed that a liar with a new false root every 2 s kept an honest provider owing fresh steps, and had it called unproved after 48 s.
Times are now never added across bisections, and a bisection keeps to one root of each side. A side has 45 s for one step and 2 minutes for all. So a silent liar still costs 45 s, and one that dawdles up to three minutes.

## A root given in private

A provider can give one root to a wallet's nonce and another to everybody else, and date the first so late that its public statements are no news to that node. The monitors then find no fault.

| Option | Why not |
|---|---|
| The node takes roots from statements that are no news | It fails if the liar shows its good root only to monitors. If monitors did the same, a relay could replay an honest provider's root on a lost fork, and have it called unproved |
| The report names the common root and its signers | It adds 70 bytes to every report, and a liar that always signs one block late is never among them |
| **The node dials the monitors for that provider's statement** | Chosen. It needs no trust, and costs nothing until a wallet has been stuck for 45 s |

A second reader found that a liar could also sign a true root with a first block of its own, and give its peaks to monitors alone. So the monitors hand over the peaks with the statement, and the nodes at which that root differs, since the same works with one of those.

A node first asked every 3 s, and dialled after 10. By arithmetic, a liar that takes 44 s over each block would then bring each monitor 67,000 datagrams and as many dials a second, from a fleet in which every wallet is in use.
At 12 s it brings 17,000 datagrams, which a monitor can answer, and no dials.

## What is left

- A monitor judges 4 roots of one provider at a time. A liar with accomplices that stall can keep those places filled, and have a root go unjudged for over two minutes. That only delays a total.
- Relays don't pass on the buckets of merged tables, which would tell them bits of a wallet's keys. So beyond two eras, a provider that the wallet can't call keeps its say and the total stays unknown.
