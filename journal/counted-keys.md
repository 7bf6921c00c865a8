# Which keys count

## Only the rings count

This is today's rule. The sections after it tell of the rule that it replaced, under which the counted keys grew with the payments.

That rule made a restore's KST wait for its search, so one silent provider could hold it for a day, and pruned providers for good. It took 336 lines, a saved range of missed blocks, and a bookmark across failed saves.
Of the [three wishes](#when-kst-waits), the first is now given up: a wallet that release 5b2e521 took past its ring shows those funds as uncounted until one migration has moved them.

| Fixed set | Verdict |
|---|---|
| 540 keys on each chain | Every search would ask for 8% more, to spare a migration for wallets that stopped within 40 keys of the ring's end |
| **The 500 of the ring** | Chosen. It is the `descriptor_range` that the manual already states |

The *watched* keys still grow with the payments, and far keys stay, since an owner can only migrate what the wallet has found. No total depends on either. A later chain of deposit addresses can be one more fixed set.

## The problem

[The ring](key-ring.md) was meant to make every copy of a wallet count the same keys, but far keys undid that. A restore knew 10,500 keys on each chain, and the wallet that it came from knew 500.
A model paid index 500 of an exported descriptor, and the two confirmed 1,244 and 10 KST at one block. Base coin on a far key counted only if the copy happened to see its transaction.
In both cases the total depended on how a copy was made.

## Options

| Option | Verdict |
|---|---|
| Every wallet counts and searches 10,500 keys on each chain | A night's search grows from 73 KB to 1.39 MB, nearly all of it upload, which is 5.6 s at 2 Mbit/s. Every new wallet takes 3.4 s and 1.7 MB. `--more-keys` would still make copies differ |
| The same for tokens alone | It adds 0.6 s of lookups to every start, and base coin still needs a rule |
| Only the ring counts | It is exact and free. But a wallet that release 5b2e521 took past the ring would open with 0 KST |
| **An output counts if its key is in the ring, or at most 40 past the highest key that a counted output had paid by its block** | Chosen. Release 5b2e521 never went over 20 past a paid key, so its wallets keep their totals unless forks have undone a long run of payments |

The rule goes by the output's own block. If a later payment could bring an older output within reach, every copy would have to search its whole past again each time the reach grew.
A copy may still know more keys than count. It shows what it finds on them as `uncounted`, lists it in its history, and can move it in. Hiding that money would have been simpler, and worse.

## What it costs

These are the searches of a night's 514 blocks with 14 providers, in the wallet's test world. Its blocks are nearly empty and its ledger is in memory, so the bytes are the questions alone, and the times leave out
the tables' lookups. The build was a test build on a busy machine, and the times are the range of three runs.

| Wallet | Bytes | The wallet's time |
|---|---|---|
| Created, with no chain past key 460. It asks what it did before | 73,245 | 10 to 16 ms |
| Created, with all five rings used up | 78,829 | 11 to 12 ms |
| Restored from words | 73,245 | 37 to 39 ms |
| Searching all far keys, as the first option would | 1,391,639 | 493 to 617 ms |

So only a wallet near the end of a ring pays, and at most 8%. A new wallet derives 540 keys on each chain, so that going round the ring never makes it read its entries anew.
By the ring's own measurements, those 200 keys add about 3 ms to the first lookup after a start. That was not measured again.

Two kinds of older wallet search their whole life again, once: those that release 5b2e521 made, which it searched for only 40 keys past the last one paid, and those near the end of a ring, which never watched the 40 beyond it.
Each such search costs providers as much as a restore over the same blocks.

## Wrong guesses

- **That a restore could search its far keys for base coin at little cost.** The test of a million blocks said 20 s for 18 s, but its world had 20 far keys. With the real 10,000 on each chain it took 234 s, since providers' disks set the pace.
  That test now has the real number, and only a wallet whose owner has used `rescan --more-keys` searches them.
- **That the ledger's lookup can tell when a search must be repeated.** It started one if it found an entry on a key that was not watched. In a random test, seed 1036 then refused its balance for good.
  The wallet now goes by the outcome: a search that ends without the transaction of an entry outside the rings starts again, once for each set of watched keys. After that change 534 seeds passed, each with six kinds of copy.
- **That everything may count once providers have pruned the old blocks.** A model that had not written the rule then got two totals at one block: a restore counted tokens on a far key, and the wallet that it came from did not.
  Such a restore now gives no balance, and names the tokens and the command that moves them in.

## When KST waits

[That rule left a gap](bugs/total-before-search-misses-far-tokens.md), for the time between a wake and the end of its search. The second model looked for a rule without it, and found that three wishes exclude each other:

1. A wallet of release 5b2e521 keeps its total, however far past the ring its tokens lie.
2. All copies agree. A restore has only the words, so the rule can depend only on those and on the chain.
3. A copy that wakes gives its KST from a fixed set of keys, with no search.

Let a created wallet sleep, and let other software give its words a history that 5b2e521 could have made, which ends with all new tokens past the fixed set. By the first two wishes, the sleeper must count them.
The ledger's entries on its fixed keys are just what they would be if nothing had happened, so by the third it can't.

| Wish to give up | Rule | Cost |
|---|---|---|
| The first | Tokens count on the first 540 keys, and the rest are shown apart | The fixture `heavy` would lose its far tokens from its total until its owner paid for a migration |
| The first, for the heaviest wallets only | Tokens count on 10,500 keys of each chain | 0.6 s at every start, and 3.4 s and 1.7 MB for every wallet |
| The second | A file of 5b2e521 counts far tokens, and no other copy does | Every such wallet past its ring disagrees with its own restore, and for good |
| The third | KST waits for the search | One slow provider holds every trader's KST |
| **The third, for copies that missed blocks** | Only marked transactions extend the reach of tokens, so a replay shows them all | Chosen. Every restore and every move onto a release waits for the search. The wallet must save how far it has replayed |

The last is the cheapest that closes the gap. The wallet keeps the highest block that its node has passed, and the range that it was not shown. It could not use the search's mark for skipped blocks, which every restart and every proven run sets.

| The wallet | Its KST |
|---|---|
| Gets a new block or a fork, wakes, or starts after a stop or a crash | Needs no search |
| Catches up by proven runs | Needs no search. Their transactions lead it to further keys, although it can't yet place them. Tokens that they put outside the rings wait for their Merkle branches, as before |
| Rescans, or a provider returns or joins | Needs no search, because a block that was once whole stays read |
| Is restored or put back, or jumps to a release | Waits until the missed blocks are whole |
| First opens an earlier release's file | The same, for the blocks since its last write |

Base coin waits for the same blocks and for later ones, so the wait for both balances never grows. Orders don't wait for this either.

A crash [at first cost a search](bugs/crash-holds-tokens.md), so the wallet also saves its place before each snapshot. A write for each block would add 500,000 synced writes a year to a file that every start reads.
Trusting the blocks below the resumed ledger would be free, and wrong if the crash had lost the very payment that led further. The model's wallets save no place at a snapshot or a stop, so it overstates the wait for KST after a restart.

Release 5b2e521 used token keys only in marked transactions, so its wallets keep their totals. The exception is tokens outside the ring to which only plain payments lead, such as a stranger's on a far base-coin key. They are shown apart, and can be moved in.

Two guesses were wrong. One pass over a block is not enough, since a transaction can pay a key that only a later one brings within reach. And the search did not follow one transaction that paid a long run of keys, because it
reread only placed blocks when it derived more.

### Pruned blocks

If every provider has pruned the missed blocks, nothing can tell where they led. The wallet at first derived its far keys and gave a total, which [could be too low](bugs/pruned-gap-hides-far-tokens.md). It now refuses its balance until a provider has them.

## Fresh addresses

[One payer for each address](one-payer-per-address.md) has replaced this.

The 501st fresh address was the first again, with no word. A ring now remembers each key's newest payment since the key was last handed out. After the first lap it gives only keys whose payment is on the chain.
Counting payments against handings would have let a customer who pays twice free the next customer's address. A payment that a reorganisation mines again frees nothing.

One call gives two addresses, and a customer pays one. A shop that takes only KST would so run out of base-coin addresses after 500 customers, however promptly they pay. Treating the pair as paid would hand out an unpaid address again,
so the request can name one kind instead. Words can't tell which keys after the last paid one were handed out, and the manual says so.

## Descriptors

They now have key origins, and `descriptor_range` is beside them, since a descriptor's grammar has no range. BDK 3.1.1 derived the same five descriptors, origins included, from the words of a running node.
On `litecoind`, coin at indexes 500, 600 and 4,000 counted in neither a wallet nor its restore. One rescan with more keys found it, and after a migration both counted it.
