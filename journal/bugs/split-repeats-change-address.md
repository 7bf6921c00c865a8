# split-repeats-change-address: Change keys repeat after 20, not 500, also on the token chains

- **State:** open
- **Test:** `crates/wallet/tests/trading/outputs.rs::each_part_of_a_split_has_its_own_address` and `over_twenty_unmined_transfers_each_have_their_own_address_for_token_change`. `over_twenty_unmined_payments_each_have_their_own_change_address` is expected to fail
- **Found by:** a model that checked a record of clients' calls

`outputs split 50 --coin` put 50 outputs on 20 addresses. Busy wallets likewise paid one change address from over 20 separate payments and swaps, which links them on the chain. No balance is wrong.

**Cause.** A ring hands out the same key again once 20 keys are unpaid, because other BIP86 wallets stop looking after such a run.

**Fix.** Only a split's first key is held to that limit. Its other keys follow in a row and are mined with it, so they leave no gap.

The chains for token change and offers now allow 250 unpaid keys, which is half a ring. No other wallet looks there, and a copy can still tell which keys lie ahead.

**What remains.** Separate transactions share a key for base-coin change while 20 earlier ones are unmined. If the 21st had its own key and was the only one mined, other wallets would not find its change from the words. So two promises conflict, and the one about money goes first.

## Second reading

The argument holds only for transactions that can be mined alone. One that spends unmined change is mined after its ancestors, so its 20 keys could count from their highest. That has not been built.
