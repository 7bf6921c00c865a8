# A ring of keys

## The problem

Every wrong token balance so far came from a copy of a wallet that did not know one of its keys. Release 5b2e521 knew 40 keys past the last
that it had seen paid, and 10,000 more after a restore. Two cases with honest providers got past the 40:

| Case | It showed | Right |
|---|---|---|
| One laptop is off while another makes 45 payments on a fork that dies, and then one more | 0 KST, and a final send of 100,000 | 99,999, and a send of 1 |
| A data folder from 60 swaps ago is put back, and the node skips to a newer release | 0 KST | 940 |

Both are tests in `copies.rs`, and both failed with these figures on that release's code.

## Options

| Option | Verdict |
|---|---|
| Far keys for every wallet | It moves the limit to 10,000, and the lookups cost 0.6 s at each start |
| Derive keys from each block's height or from the spent coin | A copy would need the search to learn its keys, which is the fault |
| One key for each chain | It has no limit and costs least, but links all of every trader's payments |
| **A fixed ring on each chain** | Chosen. The token balance then needs only the words and the ledger |

Only the last was built.

## The size

These were measured in a release build on a busy 32-core machine, as the best of three. The ledger had 2,000,000 entries in a freshly opened
snapshot whose files were in the page cache, and none of the keys held anything. Each filter had 6,100 items in 16 KB. False matches are arithmetic,
at one in 784,931 for each script.

| Keys on each chain | Deriving, once | First lookup of all | Matching one filter | Matching 514 | False matches in 514 and 28,800 blocks |
|---|---|---|---|---|---|
| 40 | 13 ms | 6 ms | 0.18 ms | 0.09 s | 0.1 and 7 |
| 250 | 85 ms | 20 ms | 0.24 ms | 0.12 s | 0.8 and 46 |
| **500** | **158 ms** | **40 ms** | **0.30 ms** | **0.15 s** | **1.6 and 92** |
| 1,000 | 327 ms | 76 ms | 0.41 ms | 0.21 s | 3.3 and 183 |
| 2,000 | 652 ms | 119 ms | 0.58 ms | 0.30 s | 6.5 and 367 |
| 10,500 | 3.4 s | 592 ms | 1.96 ms | 1.0 s | 34 and 1,926 |

The aim is a wallet that is ready within half a second of the ledger after a night's 514 blocks. False matches decide that, since each costs a round
trip of 80 ms and 15 to 37 KB from every provider. By that arithmetic a ring of 500 takes 0.32 s, and one of 1,000 takes 0.55 s. After 28,800 blocks no
size is enough, since merely decoding the filters takes 5 s, so that work has to run beside the download. Memory decides nothing: 2,500 keys take about 0.3 MB.

A payment or a swap uses one key of each change chain, so someone who trades on every working day comes round after two years. The size can never
change, because two copies with different rings would disagree again.

## What depended on fresh keys

An offer was told from a stranger's payment by its key being new. Now only the inputs tell: a replay shows whose tokens they were, and otherwise every
provider must have been searched past the block. Until then the entry counts as offered, because that error can't make a trader spend a lot that is on
sale. Most providers would not be enough, since nothing can turn a receipt back into an offer once its sale has an item.

The per-block rereading of transactions, the count of keys in each observed block and the partial refresh of entries all existed because the set of
keys grew. They are gone. What remains is one blunt step for the rare wallet whose far keys run out: it recounts everything and searches again.

## Wallets of 5b2e521

This section is as it was first built. Copies could still disagree, and [a later rule](counted-keys.md) says which far keys count.

Neither words nor an old folder say whether that release went past the ring. So a restore from words and an upgraded wallet both derive the far keys,
and keep them. Checking them once and forgetting them would miss a second laptop that still runs the old release, and addresses that it gave out.

That costs such a wallet the last row's lookup, 0.6 s, at each start and whenever it skips blocks. It does not cost the last row's matching, since
filters are read only for the ring and for 40 keys past the last one used. Each lookup sets up its own merge of the tables, at about 11 µs, so one sorted pass
for all keys is the thing to try.

**A wrong guess:** that the token balance never depends on the search. A wallet that the old release took over 10,000 keys further has its tokens where
only the search leads. So a restore holds the balance back once it has seen any key outside the ring in use. Before it sees one, the old limit applies.

The fixtures in `crates/wallet/tests/fixtures/5b2e521` were written by that commit's wallet, driven by that commit's test world. One is the laptop that
showed 0 KST, and the upgrade mends it with no command.

## Change keys

Four bugs had two transactions pay one change key. In three of them something had a key that the ring did not know of: a maker's open share, an unsigned ending, or a cancellation that was kept back.
`Ring::free` is now the one source of keys, and each of those tells it.

| Claim | Option | Verdict |
|---|---|---|
| An open share | Hand its keys out | A stranger who never signs could use up the 20 unpaid keys that other wallets allow |
| | **Lend them, in memory** | Chosen. Each new share names all that are still open, so no timer is needed |
| An ending or a spare | Give it its own key for coin | Each cancellation would leave a key unpaid, and ten in a block would fill those 20 |
| | **Pay the key of the offer's price** | Chosen. Only one spend of a lot can be mined. Its token key is its own, since no other wallet looks there |
