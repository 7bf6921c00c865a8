# The cross-check as one state machine

**Problem.** Five promises, three states and 14 providers that can each lie in a dozen ways. Bugs here come from
combinations, so the logic had to run unchanged in a simulator that can try many thousands of them.

**Choice.** `protocol::Machine` has no I/O and holds no ledger bytes. Its status is recomputed from scratch by one
function (`sync/review.rs`) whenever something changes, and not stepped through transitions. A missed transition then
cannot leave a node `synced` by accident. Each part has one alarm, so a batch of inputs runs each part once.

The waits for missing providers that are described below have since become [one round](one-round.md), and the function has moved to `check/`.

Other choices, and what they replaced:

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is a dissent sent? | As a field of the statement, which a later statement replaces whole | A message of its own needs a retraction, and a relay could drop the dissent and pass the heartbeat |
| How does a provider follow its full node? | The full node is a peer that answers `GetHeaders` and `GetBundle` | A separate path would repeat catch-up, reorganisations and rewinds |
| How are nonces answered? | One signature each | Batches under a Merkle root. A signature costs less than the TLS handshake that carries it, so batching would save under half |
| When does a node leave its branch? | Once a provider has signed the rival and its first bundle is checked | On the header alone: a miner who withholds a block could make the whole fleet roll back |
| Where are headers checked? | In the machine, through a `Verifier` that the model memoises | As jobs. Statements and announcements would then race their own headers |
| How are headers kept? | Immutable shared links with skip pointers, 2,016 to 4,032 below the tip | A map for each node: 200,000 modelled nodes with a day of headers would need over 50 GB |

**What failed.**

- The first rule let a provider that trailed by 6 count as behind at once, since its dissent could change nothing. Random
  faults showed that this was unsafe, and the shortcut went. That and the other counter-examples are in [model.md](model.md).
- A provider that was repaired and signed the right hash was blamed for its earlier wrong one at the same block. If it
  was the only honest one, the node then had no current provider for 15 s. A corrected hash now withdraws the wrong one.
- A `Welcome` with no statement counted as an answer to the nonce. A node that started while the honest providers were
  not ready heard only a liar. It now waits out the deadline.

## A provider that is replaying

A statement needed a ledger hash, so a provider more than 2 blocks into a replay signed nothing. A deep reorganisation
keeps the honest providers busy together, and a node that started then counted only the rest. In seed 489013 three liars
of seven became its majority.

| Option | Verdict |
|---|---|
| Count a provider that declines as a vote against | 13 liars could decline for ever and keep every node unsynced. Not built |
| Count it for a bounded time | Any bound is too short for some replay, and each start pays it while one liar declines. Not built |
| Sign the old replayed tip | It looks like a laggard after 15 s, and a dissent's lead is measured from the wrong tip. Not built |
| **Sign the full node's tip and dissents, with no ledger hash** | Kept. The vote on validity never needed the ledger, and a liar can say nothing about the tip that it could not say before |

I had taken this for a collision of promises 2 and 3. It was only that one signature carried two separate opinions.

The missing hash is 32 zero bytes and not a tagged option, so that statements kept as evidence still verify. An ordinary
replay ends within 2 s and is not announced, or each block would cost the swarm a second round of statements.

A liar does gain the right to stay current without ever giving a hash. Two rules leant on current providers giving one: the
wait before a revalidation, which is now 45 s at most for such a provider, and the early end of blame, which now ignores it.

## Providers that come back

With 489013 fixed, 30,000 fresh seeds passed. But most seeds with an invalid block have so many liars that promise 3 excuses
it. `lab faults --contested` keeps the backers just under half, and failed 11 of its first 12,000 seeds:

| Seeds | What happened | The rule now |
|---|---|---|
| 701, 1520, 2225, 6201, 7260 | Honest providers were back from a partition, but the node had no anchor for their clocks, and its next try was up to 30 s away. Their statements came by relay and counted for nothing | A roll call: absent providers that could outvote a block are asked before it is shown |
| 4092 | A sleep closed the node's open visits, which then read as missed deadlines | The same |
| 8015 | The node was cut off between the honest providers' statements and their headers, and called them unproven | They are absent, and the node must hear someone again |
| 5852, 9278, 11582, 11953 | A provider had been far from the target for another reason. Its 15 s were used up when an invalid burst came, and it was behind before it could dissent | The time runs from when the target's branch outweighed its tip |

Options for the first, neither built. Asking a provider as soon as relays bring its word misses one that came back a
moment ago, as in 2225, and lets a relay with old statements make nodes dial. A shorter back-off narrows the gap and loads
a returning provider all the time. The roll call costs nothing while most of the roster is in reach. Otherwise it adds
1.8 s to a block, and a dial from each node to each absent provider.

For the last, restarting the 15 s whenever a provider moves would be simpler. Laggards that keep their distance would then
unsync every node at every block.

One later seed, 39807, was the checker's fault. A node that had been told to send nothing could greet no provider, and heard
only a backer over an old connection. The checker counted the honest ones as reachable. It now excuses a block that a node
first shows while it holds back all of its messages and has a backer, until 55 s after that ends. A review found my first
version too wide: it covered partial silence, and never ended.

Broad seed 1310083 was the checker's too. A relay crossed a partition with the one true statement of a block, and the checker
held that no provider had signed its hash. It allowed for that when a provider or the node itself crossed, but not a third node.
In 3027788 an honest provider crossed with the statements of two backers, of a roster of three, and the checker counted neither.
In 3085504 relays did the same for the only provider, a backer. The fixes for 1310083 and 3085504 took any node for a carrier,
even a leaf or one that was off. Now only a relay or a provider that is on counts, and a node that stops forgets the backers
that it had left. Those seeds still pass, as did 19,000 fresh ones: 12,000 broad, 4,000 contested and 3,000 swarm.

## The excuse in `conflict`

The scenario lets nodes show its first invalid branch, because the honest providers lied 22 s earlier. As written no node
shows it: the next block comes before any repaired provider's heartbeat, so nobody is convicted.
With that block 10 s later, each node blames 13 providers, and 28 to 41 replies of 60 modelled nodes showed the branch
(3 seeds). So the excuse is needed. A second branch now follows the longest possible blame, and no node may show that.

## Providers that vanish

Up to 5a99374, providers kept their vote for 45 s. In `providers-vanish`, 11 of 14 go, and a block mined 40 s later waited 4.97 s for
that time to end, against a limit of 3 s. The node stayed synced on the block before.

| Option | Verdict |
|---|---|
| Drop the vote after 20 s by the node's clock | Unsafe, and not built. A node that is cut off loses its providers one by one, and the last to be heard would win |
| Send everyone a nonce, as at a start | Safe, but every node would call on the few providers that are left, at one instant. Not built |
| **Drop it once another provider has signed 25 s after its last word, and hold a roll call** | Kept. The others' statements show that the node was not cut off, and 25 s covers a direct visit and its time-out |

That block now waits 2.10 to 2.14 s at p99 (2,000 modelled nodes, 3 seeds). One mined in the first 25 s still waits for them
to end, and for a heartbeat: 32.6 s in a run of 20 real nodes on a saturated host, where the 11 went before they had signed.
The price is that cutting a node off from most honest providers pays after 25 s and not 45.
A node that starts during such a cut never had more than 1.5 s.

Shortening those 25 s was looked at again, and dropped unbuilt. They are the 17 s until a silent provider is asked directly and the 8 s
that the visit may take, so a shorter time would take the vote from a provider on a slow line. Through the wait a node stays synced on the
block before, and can trade.

## Unsynced during a reorganisation

The reorganisation scenarios miss the 99.9% of time synced, because a node confirms nothing from the new branch's header until it has
replayed it. Its old tip is then 7 blocks from the best chain, so staying synced on it would break promise 2. In a run of six minutes the
target allows 0.4 s, and the floor for the download is 1.4 s. Nothing was changed. At about 2 s each, the target holds with one such
reorganisation in 35 minutes.

## A full node that hangs

A provider stopped signing only when a call to its full node failed. With the thread that polls stopped for 70 s, it signed its old tip
throughout, and 8 nodes stayed synced while the chain grew by 35 blocks. A time-out in that thread could not have helped, so the machine
keeps the time: the tip is repeated after each poll, and a link that is silent for 8 s is closed. Closing it also discards old news that
is still on its way, as after a SIGSTOP. The price is that a provider has no vote while its full node holds its main lock for that long.
