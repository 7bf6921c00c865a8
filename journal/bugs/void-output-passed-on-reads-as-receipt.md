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

## A design that would fix it

It has not been built. Validity belongs to a whole transaction, so the index needs only the txids of void transfers, and not every entry that was made.

1. A provider keeps, for each block since the genesis, the txids of the transfers that its replay found void.
2. Its answer to `Proofs` says of each transfer whether it was valid, void, or in a block that the provider never replayed.
3. A wallet asks every provider that it hears about each transfer whose amount it would guess. It believes the amount only if some provider says valid and none says void, and saves that.

One honest provider then makes a false amount unknown, and a liar can't make one up. The costs are these:

- **Providers lack the data.** Their index is made from the full node's blocks, with no ledger. One that started from a release has replayed nothing below it, so each would need a replay from the genesis.
- **One liar can blank a restored history,** by calling every transfer void. Nothing short of a replay shows who is right, so it could also keep the CSV of every restored wallet incomplete.
- **A restore tells all 14 providers its transactions.** Today it fetches each proof from one of them.

The second cost hits every restore, while the bug needs other software that signs a void transfer with the wallet's keys. A sound fix therefore needs the ledger hash to cover void txids, so that a false verdict is a provable lie.
That changes the ledger hash of every release.
