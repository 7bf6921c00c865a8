# split-repeats-change-address: Change keys repeat after 20, not 500, also on the token chains

- **State:** open
- **Test:** `crates/wallet/tests/trading/outputs.rs::each_part_of_a_split_has_its_own_address` and `over_twenty_unmined_transfers_each_have_their_own_address_for_token_change`, and `payments_from_an_unmined_split_of_twenty_have_their_own_change_addresses`. `over_twenty_unmined_payments_each_have_their_own_change_address` is expected to fail
- **Found by:** a model that checked a record of clients' calls

`outputs split 50 --coin` put 50 outputs on 20 addresses. Busy wallets likewise paid one change address from over 20 separate payments and swaps, which links them on the chain. No balance is wrong.

**Cause.** A ring hands out the same key again once 20 keys are unpaid, because other BIP86 wallets stop looking after such a run.

**Fix.** Only a split's first key is held to that limit. Its other keys follow in a row and are mined with it, so they leave no gap.

The chains for token change and offers now allow 250 unpaid keys, which is half a ring. No other wallet looks there, and a copy can still tell which keys lie ahead.

A transaction that spends unmined change is mined after its ancestors, so its 20 keys count from their highest.

**What remains.** Once 20 keys for base-coin change are unpaid, a transaction whose ancestors pay none of the later ones shares the 20th. Open shares and the prices of open offers count among those keys.

| Option | Cost |
|---|---|
| **Share the key** | Chosen. It links transactions, and loses nothing |
| Wait for a block | A maker could fill only about 20 swaps in a block, and 20 keys that are never paid would stop the wallet |
| Pass the gap, and later fill it with keys that nothing can pay any more | If the 21st alone was mined, other BIP86 wallets would miss its change meanwhile |

## Why no cure keeps the promise to other wallets

Take 21 unmined transactions that don't descend from each other. A block may hold any one of them alone. A wallet with a gap limit of 20 must then find its change, so each must pay a key that is already paid or one of the next 20. Two of them therefore share a key, or one uses a paid key again. Every way out gives up a premise:

| Way out | What it gives up |
|---|---|
| The gap of half a ring, as for token change | Other wallets need a higher gap limit for change, and their owner can't know that from the addresses that it has handed out |
| Make the 21st spend the change of an earlier one | That links the two more firmly than an address does, and ties a payment to another's fate |
| Pay the receiving chain's next keys | It moves the bound to 40, and payers may have those addresses |
| Pay a key in the token account | No other wallet finds that coin |
| Wait for a block | As above |
