# A liar pays for its own lies

Nine bugs of 0.7.0's search let one provider hang a wallet, fill its memory or spend an honest provider's allowance. Testers showed each with real processes.
They share three mistakes: costs were charged late and to the wrong host, one provider's work had no bound, and a turn or a walk could start again without progress. [The manual](../docs/spec/search.md#what-one-provider-can-cost) has the rules.

## What was chosen

Only the chosen options were built. The others fell on paper.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When is the payer known? | When the call is made, among the signers that have credit | At the answer: a liar has replaced the root by then. Among all signers: one with credit would carry twelve in debt |
| What does a spent allowance stop? | Further calls | The job, as before: the answer that was paid for is thrown away, for ever |
| How are open calls bounded? | Each sets aside the most that it can cost | A count of its own: that is one more limit, and leaves the overdraft at 3.7 MB for each call |
| Whose allowance does an open call for an opening tie up? | Only its recipient's | All signers': liars that leave calls open would bar the honest one |
| What does junk cost? | Its sender is not asked, and counts as having failed | Leaving it out of those who can be asked: nobody would ever have tried them all, so no block would convict |
| How do the blocks before the genesis pass? | A cursor for each provider, as for later blocks | A larger list of searched links: a liar can fill any |
| What if a provider's tables hold too much? | They stay, and only the next goes on | Dropping the later ones: an honest desk would fetch each several times |
| How far above its chain does an unsynced node search? | 16 blocks, so that a nap's tables still come with the peaks | Not at all: a nap would take one more round trip |
| What ends a flipping claim? | The provider is held to its lowest first block, for a time that doubles | Keeping each wait across the flips: there are five such clocks, and the total would still flicker |

## The seeded liar

`figures/relentless.rs` draws one liar's roots, flags, delays and answers, at up to 20 statements a second, beside three honest providers and honest monitors. CI runs 12 seeds.
On 0.7.0's search those failed the bound on bytes. These figures are for 200 further seeds, before the total went by the last sure block:

| | Result | Target |
|---|---|---|
| Wrong totals | None | None |
| Memory, at most | 15 MB | 100 MB |
| Bytes, at most | 48 MB, with the junk on calls that were open | |
| Waits for a total that took over 10 s | 29 of 600, and 121 s at most | None |

The last row misses its target. The longest waits match the two minutes that a provider has for its answers before the monitors' root stands in, and the minute before a short gap is read.
Those times protect an honest provider that is slow, so they were left, and the test allows 130 s.

## The processor

A real node, in a debug build, beside one provider that signs made-up roots:

| Roots a second | With the bounds | Also woken at most 20 times a second |
|---|---|---|
| 40 | Not measured | 4 to 6% of a core |
| 900 | 34 to 44% | 17 to 18% |

The target is a tenth. What is left is nearly all on the network's thread, which checks each statement.

## The flooded monitor

A tester once saw a flooded monitor call three honest providers unproved. Five runs of 0.7.0 with real monitors, at 900 to 3,000 roots a second, did not repeat that.
But in two of them no monitor was seen to be the liar's member, and at 3,000 the monitors lost their connections to it. So the lead is neither reproduced nor ruled out.
The suspected cause was real: in a test, the open requests grew with the roots, and the driver took one answer for each poll. Both are fixed.
A monitor whose line is full [gave the same report](bugs/flooded-monitor-blames-everyone.md) in a test, and that is fixed too.
