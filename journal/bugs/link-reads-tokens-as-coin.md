# link-reads-tokens-as-coin: a link with a quoted token address asked for 100 million times its amount

- **State:** fixed
- **Test:** `crates/wallet/src/intents/link.rs::a_pasted_link_reads_like_a_clean_one`
- **Found by:** a model that tried to lose money with restored and copied wallets

The amount's unit came from the address's first letters, and the asset from the address after its quotes were taken off. On a real node, `kestrel://<ADDRESS>?amount=0.00001` gave a preview of 1,000 KST.
Both now come from one reading of the address.
