# K4: an offer can be taken while the wallet is locked, if its cancellation has lost the coin for its fee

- **State:** open
- **Test:** `crates/wallet/tests/trading/upgrading.rs::a_locked_wallet_ends_an_offer_with_no_reserve_though_a_fork_has_taken_all_its_coin`, `crates/wallet/tests/trading/reserves.rs::a_locked_wallet_ends_an_offer_though_a_fork_has_taken_all_the_coin_that_it_had` and `crates/wallet/tests/trading/lost_cancellations.rs::a_locked_wallet_ends_an_offer_whose_cancellation_was_paid_from_a_purchase_that_loses`. `a_locked_wallet_ends_an_offer_with_no_reserve_though_a_fork_has_left_it_nothing_else` is expected to fail
- **Found by:** a model, in the project's own journal

A cancellation took its fee from one of the wallet's coins. If a race or a fork took that coin, a new cancellation needed a signature, which a locked wallet can't give.
The first fix signed one cancellation ahead for each coin that the wallet might have then. It failed where no coin survived.

An offer's output now holds the fee, so its cancellation needs no other input. [The offer's reserve](../offer-reserve.md) has the design and the ways that were rejected.
Offers that earlier releases signed have no reserve. They keep the first fix. The wallet also signs one cancellation for each of its 32 oldest free token outputs. That joins the two outputs' tokens, and pays the spare carrier as its fee, which is under 2 units a virtual byte.

**What remains.** The offer has no reserve, and the wallet has no other free output that survives. [No order takes the last coin](send-all-strands-old-offer.md) any more, so an earlier release or other software must have done that. An unlocked wallet could not cancel then either, until it is paid.

| Option for that | Verdict |
|---|---|
| Spend the offer's output as plain coin | [Built and undone](../offer-reserve.md). It detaches the tokens for 200 blocks |
| Join two offers' outputs | It ends an offer that the owner has not cancelled |
| A spare with `SIGHASH_ANYONECANPAY`, to which a provider adds a coin | Providers have no wallet. Whoever adds an input also changes the txid, and one without the mark detaches the tokens |

**The way out.** An unlock now names each offer that has no reserve, in the command and on the page, and `kestrel offer remake` replaces it with one that has. `crates/wallet/tests/trading/upgrading.rs::an_offer_with_no_reserve_is_remade_with_one_and_sells_only_once` tests that.
It takes two transactions. One that did both would be found by a restore as a cancellation alone, and the new offer would be lost.

**Why the rest is a limit.** A cancellation needs a fee and a marked spend that keeps the tokens on an output. The offer's own output holds just the dust for that output, and the case is that no other survives. So no signature could help, locked or not.
The offer then sells only at the price that its owner signed. The wallet can't remake it unasked, because that costs two fees and changes the offer's text.

**A second reader upholds what remains,** by reading. "No signature could help" is true only of cancellations that keep the tokens attached. These were tried on paper:

| Idea | Why it fails |
|---|---|
| Move the tokens to a P2WPKH output, whose dust limit is lower, and pay the difference | That is 36 units on Bitcoin and 360 on Litecoin, for about 130 virtual bytes. It could be relayed on Litecoin, but no ring has such a key, so no copy would count or restore the tokens |
| A spare with no fee, and a child that pays | The wallet has no coin for the child, providers have none either, and Litecoin Core relays no package |
| Sign ahead for a coin that comes later | A locked wallet can't sign for that coin, and its txid changes the mark |
| The plain spend, as a last resort | It does end the offer. But default Litecoin nodes [relay no recovery](recovery-is-not-relayed-by-default.md), so it can lose the tokens where the sale pays their price |
| Refuse a cancellation whose coin is not final | The offer is then open for certain, and a deeper fork has the same result |
