# K7: a restore misses base coin from before the token's genesis, and gives a total all the same

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures.rs::a_restore_counts_coin_from_before_the_genesis_or_gives_no_total`
- **Found by:** a model that read the project's journal and docs

It strikes words that another BIP86 wallet used before the token existed. A lite node has no headers below the genesis, and providers index no blocks
there, so nothing can be found or proved in them.

The balance has `counted_from`, and `kestrel balance` and the page tell a restored wallet's owner what is not counted. That is no fix. The coin is safe, and any BIP86 wallet finds it.

These cures were weighed, and none was built:

| Cure | Why not |
|---|---|
| Call every restored total unknown | It is right, and leaves everyone who ever restores without a total or a CSV for good |
| Call it unknown if a change address was paid from unknown coins | It misses coin that was never spent, and any stranger could end a wallet's total for the price of dust |
| Mark the words that Kestrel makes, and give a total only for those | The words of both releases have no mark |
| Have providers run `scantxoutset` | Its answer has no proof, so one liar could end every restored total. It also gives away the wallet's keys, and holds a full node for minutes |
| Search the blocks from taproot's activation to the genesis | This is the fix. Nodes must fetch and keep those headers, providers must index those blocks and can't prune them, and both the wire and the release snapshot change |
