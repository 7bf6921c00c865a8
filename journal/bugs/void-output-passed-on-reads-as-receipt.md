# void-output-passed-on-reads-as-receipt: a restored history lists tokens that never moved, if other software put a void output into a transfer

- **State:** open
- **Test:** `crates/wallet/tests/trading/guesses.rs::a_void_output_that_other_software_passed_on_whole_is_not_restored_as_a_receipt_of_tokens`
- **Found by:** a model that tested the core and the figures

This is what is left of [void-transfer-reads-as-receipt](void-transfer-reads-as-receipt.md). A stranger pays a token address with a void transfer that claims 500,000 KST.
Other software with the wallet's keys believes that, and signs a transfer of those tokens, which is void too. After a restore from the words, the history lists 500,000 KST as received. The balance is right.
A transfer that also has a stranger's input does the same. A random load of such transfers shows wrong amounts in restored histories, and one that spends no void output shows none.

A restore has no replay of the past. Kestrel puts only outputs with entries into a transfer, so it believes the amount of an output that went into one, unless that transfer's sums belie it.
In one world the stranger's own inputs held those tokens, and in the other they did not. The wallet's transactions and entries are the same in both, and only a replay from before them differs.

These cures were weighed, and neither was built:

| Cure | Why not |
|---|---|
| Call the amount unknown | Nothing tells this receipt from a true one that was passed on. Every restored wallet would lose the amounts of the receipts that it has spent, and of the payments that spent them |
| Replay the history during a restore | This is the fix. It needs every block's token transactions since the genesis, or a proof of a past entry, which the wire lacks |
