# silent-provider-costs-whole-blocks: One silent provider can cost a wallet far over 10 MB

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/short_gaps.rs::a_false_annex_on_every_block_has_only_a_few_read_whole`, `crates/wallet/tests/trading/figures/liars.rs::a_false_commitment_that_is_not_defended_has_only_a_few_blocks_read_whole`
- **Found by:** a model, while it built [hearings](../hearings.md)

No figure is wrong in any of these cases.

| The provider signs a ledger hash, and | The wallet downloads |
|---|---|
| Gives no filters, or signs false ones | Each new block whole |
| Does not defend its commitment, or has none | Every block of the search whole: 150 MB for a night, and 300 GB for two years |
| Invents a payment from [before the genesis](../older-coin.md) | The headers down to it: up to 85 MB on Litecoin |
| Has a true commitment and answers no lookup | Openings, which by arithmetic pass 10 MB in a restore of about a year |
| Pads its replies | A full message for each call that is open when the first arrives. That was 25 MB in one run |

The first two were bounded by excusing the provider, which gave wrong totals in [new blocks](whole-block-ration-hides-new-deposit.md) and in [old ones](long-search-can-excuse-honest-provider.md), and was taken out.
By itself a node [can't tell](false-commitment-holds-long-search.md) that provider from the only honest one, so it must read the blocks or give no total. The last needs a bound on a reply that the transport enforces for each call.

## Second reading

The first row holds: only the block shows what a missing filter would have. The cure that was proposed for the second [bounds no liar](false-commitment-holds-long-search.md). The last two rows have no argument against a fix.

**Fix.** With [one search of tables](../search-by-tables.md), a silent provider costs at most one short gap of 16 blocks and twelve blocks before two monitors report it. A true root that it does not open costs nothing, since the wallet searches that root once for all of its signers.

**What remains** are two costs that only a liar can cause. A false hit before the genesis makes a wallet fetch the headers down to it, once, and then convicts its signer. A provider that pads its tables can send 24 MB, and then 8 KB a second until monitors convict it. The only honest provider among liars needs that much for a restore.
