# issuers-first-key-pays-twice: the issuer's first keyed payment is made again after a restore, though it is final

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_key_holds_though_its_order_spends_only_outputs_of_the_genesis_transaction`
- **Found by:** a model that tested the clients

The issuer paid 1,000 KST with a key, and its words were then restored on another node. The repeat paid again.

**Cause.** Every input from the genesis transaction had a time lock in its sequence number, so none was free for the [tag](put-back-folder-forgets-a-key.md).

**Fix.** One such lock is enough, so the last of those inputs takes the tag if no other can.

**The cost.** A keyed order with only one such input has no lock. Tokens that descend from it can't go into a swap until it is mined.

**What is left.** A quote's fill from the genesis transaction [still has no tag](issuers-first-fill-has-no-tag.md).
