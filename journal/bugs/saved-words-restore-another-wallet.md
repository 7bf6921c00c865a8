# saved-words-restore-another-wallet: the right words, numbered or labelled, silently restore another wallet

- **State:** fixed
- **Test:** `crates/wallet/tests/words.rs::a_layout_that_misleads_never_gives_another_wallet`
- **Found by:** a model that tested the operators' tools

Readings were tried until a checksum passed, so a label such as `seed` could join the words, and numbers were thrown away with the order that they gave. A wrong reading passes for up to 1 seed in 16.

The layout alone now decides the reading, and the checksum can only refuse. A text with a second likely reading that also passes is refused. A restore that has found nothing can be repeated, and the empty wallet is kept.
Up to 14% of seeds in rows with no numbers are refused as having two readings. The test tries 2,000 seeds of each length.

The case that first showed it passes, with its trigger and without.
