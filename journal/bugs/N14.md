# N14: detached tokens can't be recovered without a miner if their proof is too large to relay

- **State:** open
- **Test:** `crates/wallet/tests/trading/fees.rs::tokens_that_a_huge_transaction_has_detached_can_be_recovered`, `crates/wallet/tests/trading/fees.rs::no_recovery_is_signed_that_is_too_large_to_relay_and_it_holds_up_no_other`
- **Found by:** a model, in the project's own journal

A recovery carries the whole spender and the whole coinbase, and full nodes relay at most 100,000 virtual bytes. A shorter proof needs a change to the token rules,
which would split released nodes from new ones, so none was tried. The first test shows it, and is expected to fail.

The wallet used to sign such a recovery, which then held its fee coin and stood before every smaller entry. It now recovers the others first, and refuses this one with the reason.

No fix can keep to the token rules. They move a detached entry only by a recovery, whose one output holds every byte of the spender and the coinbase, and a txid can't be checked from fewer.
So each valid recovery is larger than the two together. A node that accepted anything shorter would move an entry that the reference validator leaves, and their ledger hashes would differ from that block on.
What is left is a miner that takes the transaction by hand, or new rules from an agreed height, with a proof in parts. The latter also needs a new version of the run proofs. A design review by a model checked the argument, and agreed that under today's rules this is a limit.

It is open all the same, since the token rules are the project's own and could be changed. That has not been tried: every node and the reference validator would have to change at one height.

Default Litecoin nodes relay no recovery of any size. [A design](../relayed-recovery.md) mends that, and not this.

**A second reader upholds this,** from the token rules. A transfer can't move the entry, since its output is spent on this chain. A witness would be cheaper, but no txid covers it.
A SHA-256 midstate would be a new rule too, and skips only the bytes before the input, while a large transaction may have all its bulk after it. Outside a miner's own transactions, the case needs a spender and a coinbase of over 99 KB together, and full nodes relay no spender of over 100 KB.
