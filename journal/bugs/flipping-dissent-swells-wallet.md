# flipping-dissent-swells-wallet: one provider takes a node back a block thousands of times a minute

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/false_dissents.rs::no_word_that_flips_takes_a_node_back_over_twice_for_each_block`
- **Found by:** a model that tested with lying providers

One provider of four rejected a certified block and backed it by turns. The node followed each turn, the wallet's files grew by 19 MB in a minute, and a bot's cursor expired.

**Cause.** A retracted dissent counts as false once for each block, and nothing limited how often the choice went back.

**Fix.** Once the choice has gone back twice under one heaviest header, it stays there until the next. That block has passed and is near, so the node stays synced. It costs at most two blocks of lag, for one block interval.

**Wrong guess.** The first fix counted each retraction against its signer. A tester got round it [in](unnamed-dissent-flips-without-bound.md) [three](crowded-out-dissent-flips-without-bound.md) [ways](deciding-backer-flips-without-bound.md), and [framed an honest provider](replayed-dissent-costs-honest-brake.md) with it. The rule that replaced it needs no blame.
