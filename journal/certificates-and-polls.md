# Certificates, notes and one poll

## The problem

Release 0.6.0 could confirm an invalid block outside the third promise's limits in three ways, and stalled in four more. Its rules took 7,100 words, and each recent cure had broken another promise.
The cause was one choice: a [no](standing-noes.md) covered its block and everything built on it. A no then had to be spent, reopened or kept against a rival, and each of those was a rule with its own bugs.
Four kinds of round, an inquiry and two kinds of overruling had grown around [the vote](votes.md).

## The decision

A block that most of the roster back is certified, and needs nothing else. Any other must win one poll. A note covers one block, so nothing is ever spent. One pure function gives the verdict, and an exhaustive search drives that function.
[The manual](../docs/spec/cross-check.md) has the rule.

| Option | Result |
|---|---|
| Patch the open bugs one by one | The last two patches each opened another bug: [later-no-keeps-tie-losers-no](bugs/later-no-keeps-tie-losers-no.md) and [tie-loser-stalls-node](bugs/tie-loser-stalls-node.md) |
| Notes, with a wait for each block in place of a roll call | A prototype showed an invalid block in 14 of 3,000 drawn splits, and in seven tests of firewalls and splits. It also barred nobody, so liars that move their dissent held a node for good |
| Fraud proofs | A liar withholds the block, so the honest provider has nothing to prove. Fetching whole blocks would cost the fleet 60 GB for each false `lacking` |
| Providers or monitors dismiss the dead | Where most of the roster can sign a dismissal they can certify the block. Elsewhere a minority would dismiss the rest |
| A frozen provider signs that it is stuck | An invalid block can itself stall an honest full node, which would then give up its no |
| Notes, a poll and a bar | Chosen. Every test of splits, firewalls, restarts and recanting still refuses, with no change to what it demands |

## What the product needed beyond the checked model

The rule was first checked on a model with no clock. These points came up when it met the existing tests.

- **A block can win without a poll.** Beside 13 barred, blamed or waiving providers that are all heard, a poll can add no no that is not counted already. Without this, every node would poll for every block while half of the roster were blamed.
- **A provider that has missed a poll is silent at once.** A provider that signs just before it dies is heard for 19 s more. It would otherwise be a no against the block that had just won without it.
- **A refusal closes a poll only for a provider that is silent.** One that sheds its callers may still be bringing its no through relays.
- **A new backer gets a new poll.** In an outage the poll opens at the first backer's statement. The others then answer that they lack the block, and sign it a moment later.
- **A poll does not wait for the lead.** At first a poll opened only if the block would then pass. In an outage, one provider that trailed by 2 blocks then made the node unsynced for a whole poll at every block. The poll now settles the count, and the lead is judged afresh in each verdict. A liar that reveals three blocks at once always had that outcome, so it gains nothing.
- **A late dial needs other proof.** An estimate of each provider's dial time [gave a wrong answer](bugs/slow-dials-cannot-outvote-a-no.md), and echoes have replaced it.
- **An erased dissent is remembered.** A relay could otherwise bring the dead provider's last statement again after a restart, and stop the node for 102 blocks.
- **The count towards a bar ignores the expiry at 102.** A node that starts 102 blocks into a conflict must bar the liars too, or they would move their tips and hold it for another 100.
- **A deep tip's fork is read from disk.** A tip below the headers in memory is either a liar's that trails on the node's own chain, or the end of a live rival. The prototype could bar neither.
- **The ledger stays within 1,000 blocks of a block that notes stop.** A note covers one block, so it would vanish with that block's header, 2,000 blocks under the ledger's tip.
- **A saved side rises to its provider's last tip.** The search found two restarts between which an honest provider moved on while the node lacked the invalid branch, and whose old side then passed for dead.
- **A lost record is not noted only once.** A liar could show the tip round a short chain, and its invalid blocks afterwards. So the presumption lasts as long as it did in 0.6.0, and it also reads that release's noes.

A second reader, a model, then found five faults that 0.6.0 did not have. `tests/rules/notes.rs` has its tests.

| Fault | Cure |
|---|---|
| A restart dropped the tip of a provider whose newest header had not come, which lengthened the lead over it | The tip is saved, with a mark that the provider has left it |
| A migrated no had no tip at all, with the same result | Its saved side stands in for the tip |
| Liars that followed each known tip with a made-up one had unknown sides even when barred, and held a node for good | A tip that was proved in the last 45 s counts, and so does a barred provider's last one |
| The blocks of the node's own outage counted towards the bars of 13 honest providers | A no counts only if it is dated after the last tip round opened |
| Honest providers that rejected a shown block in turn were each erased on falling silent | A note is erased only at the moment that its block comes to be shown |

It also found that a datagram's answer with an unknown tip is lost to a split in the second before the node asks for that header. A block's poll now asks at once. A tip round can't do that for every tip, since every start would dial its providers. It visits one signer of each unknown tip when the answers differ or an uncertified rival is known (`check/unproven.rs`). Waiting for a known rival alone was rejected, because liars can hold back their headers until after the split. Among 14 scripted providers, a wake costs no visit if they agree or two are frozen at the node's block, and one if one or two are late.

A wrong guess was that the 3 s wait for a certificate could start whenever the backers would beat the notes. One lagging provider's heartbeat then began it again, so it runs from the first such instant.

## Fresh seeds

These ran while the rule was being mended, so only some of them saw its last form.

| Check | Runs | On the last form | Failures |
|---|---|---|---|
| Drawn splits over TCP | 31,000 | 0 | 0 |
| Drawn splits by datagram | 24,000 | 4,000 | 0 |
| `lab faults`, with at least 65 seeds of each family | 10,040 | 3,180, in eight families | 4 |

- `shares` 9200013: a provider that had booted with a fast clock signed that time for good. Fixed.
- `lone-babbler` 9300230: a provider that had withheld a header was never sent the nonce that would erase its note. Fixed.
- `broad` 9800037, which 0.6.0 passes: one of two providers replays an old statement for good, and the nodes stay on an old block beside the other. The trace shows [a stated limit](bugs/dead-providers-no-holds-node.md), and no bug. That provider announced block 28, signed block 27 about 5 ms later, and never gave a fresh word again. Its note is one no against one backer, and the run ends 43 blocks later, where the note lasts for 102. The family leaves such a liar in place, since it can't know that the liar has been heard without a block.
- `broad` 14001597, drawn later, is the same limit. Of three providers one is silent, and one lacked block 49 and then signed only false tips. One node in three had noted that lack.
- `long-lead` 9600026, which 0.6.0 passes: after damage and two power cuts, a node reopens an older snapshot of an invalid branch, and not its newer one of the valid chain. That was [a fault in the store](bugs/rebuilt-table-revives-old-branch.md), and is fixed.
- Drawn split 15002096, by datagram, showed an invalid block. One backer answered a wake by datagram, and another on a dial that TCP repeated a second later, in another split. That dial was the node's only one, so it passed for the quickest. Answers then counted towards that time too, and no dial vouches for another any more.

### On the last rules of 0.7.0

On `79d5b9c8`, 50,000 fresh seeds passed both tests of drawn splits: from 82,000,000 over TCP, and from 83,000,000 by datagram. `lab faults --family all` played 435 seeds from 81,000,000, which is 10,005 runs. None had a wrong answer, and **two never became ready**.

Both are `homes` with two providers, and their traces show [the stated limit](bugs/dead-providers-no-holds-node.md) of one no against one backer. The model's check makes no allowance for it, and we added none.

- 81000249: a provider was last heard at block 24, after the other had named later ones, and then fell silent. `ea6ccd31` fails it too.
- 81000267: a provider was heard at block 31 when 32 was known, and then signed only false tips. `ea6ccd31` passes it, probably because its timing makes no such note.

## The first block after a sudden loss

At first a poll's 10 s began after the 3 s wait for a certificate. In `providers-gone`, with 40 modelled nodes, the first block then took 13.9 s at the 99th percentile, against the scenario's 12 s.

| Option | p99 | Result |
|---|---|---|
| Wait 1 s for the certificate | 12.0 s | A test of splits showed an invalid block in 126 cases, since its backers were still in reach after 1 s |
| Count the 3 s towards the 10 s, as 0.6.0 did | 11.0 s | Built, and withdrawn. A second reader got an invalid block shown beside an honest provider that took 8 s to answer, and gave a later block only 7 s in all |
| Wait 0.7 s, or 3 s if the block has a note | 11.7 s | Every refusal held, but a real block can take that long to reach most full nodes |
| The same, only while at most a quarter of the roster back it | 12.1 s | This ran on later code, in which the slowest node got its first statement 1.3 s after the header |
| **The same with 0.5 s** | 11.9 s | Chosen. The missing keep their whole 10 s, so it costs no safety |

A poll that opens too soon costs a node 14 questions, at the rate that the window allows, and the certificate ends it. How often real full nodes are that far apart has not been measured.
If over a quarter of the roster survive a sudden loss, the first block still waits 13 s.

## A lone provider's restart

A statement of a new boot can't be dated until its provider has answered a nonce, and a fleet spreads those nonces over the poll window. With a window of 14 s and no other provider alive, a restart that took over 5 s from the last word
left some nodes without a dated word for 19 s. They were unsynced although the provider was up.

| Option | Result |
|---|---|
| Keep the anchor across boots | The clock may have been set, and a relay could pass off an old boot's word as new |
| Ask by 15 to 17 s after the last word, as for any silent provider | After a restart of 10 s, 60% of 200,000 nodes would ask within 2 s. That is twice what a provider can answer (calculated) |
| **Shrink the window to the time that is left, by at most half** | Chosen. The window is sized for half of a provider's capacity, so the fleet never asks for more than all of it |

Among 70 scripted nodes with a window of 14 s, none is unsynced by a restart of up to 10 s. After a longer one the provider can't answer 200,000 nodes before their 19 s end, in any order, so promise 2 states that limit.

## A provider that begins to dissent

In `storm-reorg` such a provider holds its first block until the next one comes. With 100 modelled nodes and seed 1, the p99 of that wait was 64.6 s in 0.6.0, and is 64.6 s under the new rule. The reorganisation took 1.9 s and 1.5 s.

One node's trace shows where the time goes. The liar's rejection of block 108 comes 5 ms after the header, and most of the roster sign that block within a second. Only the brake holds it from then on, and nothing else changes for 63 s.
When 109 comes, the liar builds on 108 and rejects 109, so the node shows 108 within 0.3 s. When 110 comes it does the same, which is its second false rejection, and the node shows 109 and 110 within 0.4 s.
So two blocks each wait for one interval. With its three false lacks, a liar can delay 5 blocks in 1,000.

Until the next block, the node has the very bytes that it would have if 13 providers ran outdated full nodes and one rightly rejected the block. Any shorter wait shows that block too:

| Option | Why it lost |
|---|---|
| No brake on a certified block | A majority on outdated full nodes would get a single invalid block shown, against a provider that rejects it |
| The brake ends after some seconds | The same, a little later |
| The brake needs two dissenters | One honest provider would no longer be enough |
| Monitors vouch for the block | They would have a vote, and run the same full node as the majority |
| The dissenter must prove the fault | [A full node gives no proof](bugs/K11.md#why-evidence-does-not-close-the-first-case), and a withheld block has none |
| Discount after one false rejection | It spares the second block and not the first, and an operator's one slip would cost it the brake |

The node stays synced meanwhile, one block back, so a trader can still swap.

## What was given up

| Lost | Why |
|---|---|
| One dissent no longer holds a certified fork of 3 blocks or more | The brake never makes a node unsynced. [The stall](bugs/frozen-loser-unsyncs-every-node.md) and this refusal have the same bytes, and only a lying majority gains |
| A dissenter that has proved no tip expires after 100 new blocks, although its side may be alive | At first it never did, and half of those in reach could [stop a node for good](unproven-tips.md) |
| The twentieth is counted from the fork, and not in windows of 100 blocks | A side that has died since is outworked sooner, and nothing but its work is saved |
| A stranger's heavier fork of 3 blocks or more unsyncs a node at any lead | There is one definition of near. It costs the stranger more work than the whole chain's over that span |
| A block waits for the poll window too, while half of the roster are gone | One survivor must answer the whole fleet |
| One false dissent no longer costs a provider its say | Overruling is gone. Two false rejections or three false lacks still cost it the brake |
