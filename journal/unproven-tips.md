# A tip whose header never comes

## The problem

A datagram names a tip and brings no header. The vote took a tip that stayed unproven for 5 s as silence, and took its side as alive for ever. Both were wrong, in opposite directions:

- A split just after honest providers had answered took their say, and [an invalid block was shown](bugs/split-hides-agreed-tip.md).
- Dissenters with a made-up tip [stopped a node for good](bugs/unproven-tip-never-expires.md).

A cure for the first makes every made-up tip a no, and so widens the second. They were designed together.

## The decision

A provider that is heard at an unknown tip gets one note, which covers every uncertified block that it does not back. Its side is level with the branch at the height that it names, or 2 blocks under the last one mined before it began to name such tips.
The rules for expiry and bars then apply unchanged. The separate rule for withheld headers is gone.

Liars gain nothing by the note, since staying at an old tip has always made them noes for as long.

| Option | Why it lost |
|---|---|
| Visit a provider at every wake | A nap would cost it 5,500 bytes in place of 460, and a liar that is visited first can stall |
| Send the tip's header with the answer | It adds 80 bytes, and proves only a nap of one block. With an unknown parent it shows neither its height nor its branch's work |
| Note the known blocks, as for any lack | In a long catch-up every header is uncertified, so all providers would be noted, and the ledger would stop 1,000 blocks on. It also misses blocks that liars reveal after the split |
| Demand a lead of 3 over the named height | One liar would name a great height, and stop every node for 102 blocks of an outage |
| Expire at a lead over the named height alone | A liar names a height that the chain never reaches |
| Expire after 102 blocks that the node sees arrive | Liars could hand a starting node old headers one by one, and get the honest providers barred |
| Give a named side the twentieth of the work that it claims | A side that is alive counts towards no bar. Liars would claim one for free, prove a tip just before it died, and begin again |

## What the first form lacked

- **A late header must leave the notes that it would have brought.** Liars could otherwise hold it back for 19 s, and then end the no by supplying it. The note keeps the most work that the node knew of, and becomes lacks up to there.
  Without that bound, a laptop that had closed a second after a wake would note every later block against providers that have since died.
- **A restart loses the invalid branch's headers.** The note must outlast the provider's next word at a known tip, until the node has as much work again. The full search found that in 7 steps.
- **A call that fails looks like a split.** So a withheld header ends the note only when its provider answers a later nonce with that tip. At first any word did, and a second reader ended the note with one relayed heartbeat.
- **The date is that of the first unproven tip,** or liars would renew it. But a laptop that is opened for a second, and again the next day, would then have spent the honest providers' noes. So the date moves once that first tip has proved real.
- **A slow clock would date the claim too early.** The date moves on by as much as the heaviest header is ahead of the node's clock.
- **A note that ends must not end the date.** In drawn runs, liars named a new tip at each block, and gave it up too late for a poll. Each began a new claim, so none was ever old enough to count towards a bar.
- **A claim is level with the block 2 under its date.** Liars otherwise proved a trailing tip at every second block, and held the node for the other with no count.
- **A restart can lose a proved tip.** A dissent that had come before its block's header then had no side at all, and never expired. Its side now starts at that block's parent, with the tip's saved work.
  For an unproven note it starts where the shown chain ends. Dating such a side as a claim was a wrong guess: the search broke it in 7 steps, and a second reader had a live chain with 31% of the work taken for dead.
- **An outvoted lack raised the side.** The side was at first the parent of the lowest noted block, so it rose as notes were erased, and the node became unsynced again. [The search](explore.md) found that in 6 steps. Only a dissent sets that floor now.

A miner chooses its header times, so the 100 blocks are a price in work and not in time. Blocks that were mined ahead and postdated spend the no at once, as 102 of them do against a proved tip.

The search has four planted faults for these rules. Each of ten slips made by hand in the product fails a test in `tests/rules/unproven.rs`.
`changing_splits.rs` draws splits just after a wake, and 32 of its 300 runs show an invalid block without the note.
