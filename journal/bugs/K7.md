# K7: a restore misses base coin from before the token's genesis, and gives a total all the same

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::a_restore_counts_coin_from_before_the_genesis_or_gives_no_total`
- **Found by:** a model that read the project's journal and docs

It strikes words that another BIP86 wallet used before the token existed. A lite node has no headers below the genesis, and providers index no blocks
there, so nothing can be found or proved in them.

A restored wallet's balance says so in `not_counted`, which `kestrel balance` and the page show. That is no fix. The coin is safe, and any BIP86 wallet finds it.

One cure was built and taken out: no base-coin total after a restore from words. It passed this bug's test and failed 50 others of the wallet's, which hold a restore to the promise that the words give both balances back.
No later event could bring the total back, since no provider can be asked about those blocks. Every trader who restores would lose a right total for good, and programs that wait for one would hang, to spare those who import older words a total that is too low.

These cures were weighed:

| Cure | Why not |
|---|---|
| Call it unknown if a change address was paid from unknown coins | It misses coin that was never spent, and any stranger could end a wallet's total for the price of dust |
| Mark the words that Kestrel makes, and give a total only for those | The words of both releases have no mark |
| Ask the owner whether the words are older | If the default is no, the total is as wrong as now. If it is yes, every program that restores as 0.5.0's manual says waits for ever |
| Have providers run `scantxoutset` | Its answer has no proof, so one liar could end every restored total. It also gives away the wallet's keys, and holds a full node for minutes |
| Search the blocks from taproot's activation to the genesis | This is the fix. Nodes must fetch and keep those headers, providers must index those blocks and can't prune them, and both the wire and the release snapshot change |

This file once said that no fix is possible, after a review that advised against the last cure. That verdict was wrong: the cure is large, and has not been built. [The bug's second file](restore-misses-coin-before-genesis.md) has its steps.
