# The cross-check as one state machine

**Problem.** Five promises, three states and 14 providers that can each lie in a dozen ways. Bugs here come from
combinations, so the logic had to run unchanged in a simulator that can try many thousands of them.

**Choice.** `protocol::Machine` has no I/O and holds no ledger bytes. Its status is recomputed from scratch by one
function (`sync/review.rs`) whenever something changes, and not stepped through transitions. A missed transition then
cannot leave a node `synced` by accident. Each part has one alarm, so a batch of inputs runs each part once.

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

**Left as it is.** Providers that vanish together keep their vote for 45 s. If they are most of the roster, a block
mined in that time is shown only when the 45 s are up; the node stays synced on the block before. A shorter wait would
let a liar win by outlasting a short partition.
