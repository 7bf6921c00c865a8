# Watch-only wallets and outside signers

**The problem.** Savings had to sit behind a key on a networked laptop. Previews gave a PSBT, and BDK had signed one, but nothing took it back: the owner had to send it to a full node by hand,
without the wallet's checks, keys or history. An offer could not be made that way at all.

## Where the order lives while it is with the signer

| Option | Why not, or why |
|---|---|
| Plan the order again when the signatures come back, and compare the two transactions | It needs no state. But a deposit changes the choice of coins, any other order changes the change key, and the fee estimate changes an offer's reserve. A PSBT would go stale for no good reason |
| Take any signed transaction that passes the gate | The gate needs to know what was agreed, and the item needs a kind, a role and a key. Nothing would tell an altered PSBT from a new order |
| Carry the plan in the PSBT's proprietary fields | Signers may drop those, a finished transaction has none, and a watch-only wallet has no secret with which to authenticate them |
| **Save the plan in the wallet's journal** | It outlasts restarts, and the returned PSBT is only a source of signatures, so no field of it needs to be trusted |

These were weighed by reading the planner. Only the last was built.

The signatures stand in for the keys behind the trait `Sign` while the order is placed, so the code that records and sends is the same as for a wallet with a seed.

**Staleness** compares the order's *footing* then and now: the transactions that it evicts, and the doubtful ones that it rests on. Either set may shrink, and neither may grow. That one rule covers a coin that another order
took, a parent that was bumped, and a cancellation that would now also stop a later payment.

**Unsigned orders hold no coins.** A hold would need a line in the balance, and a forgotten order would freeze money. Their coins count as *promised* instead, which coin selection already puts last.

**An offer takes one trip.** No signature changes a txid, so the offer and its ending can be drafted on the opening before that is signed. The ending used to be drafted from the wallet's graph, and is now drafted from the offer in both kinds of wallet.

**The reply is 202,** and has no `id`, so a bot that expects an item can't take an unsigned order for a placed one.

## What a signer with no ledger can truthfully show

A taproot signature covers every spent value and script, so the coin and the fee are exact. Tokens are not in the signed data of an input, but a transfer's payload bounds what each output gets.
The signer refuses the cases in which it does not:

| A lying node's trick | Answer |
|---|---|
| Count out 1 KST, and give a stranger the remainder | The remainder must be the wallet's |
| Put the wallet's origin on a stranger's output | The signer derives the key, and compares scripts |
| Pay change to index 2,000,000,000 | A key past the ring is shown as a payment |
| Ask for an offer's signature on a larger lot | The PSBT carries the opening as `non_witness_utxo`, whose txid commits to the amount |
| Hide one of the wallet's inputs as another's, and have it signed in a second PSBT | Every other input must already have a good signature |

It can't tell whether a seller's output has its tokens, and says so with each purchase. That would take a ledger proof and a trusted hash on the signing machine.

## What went wrong

- The first version matched a returned PSBT to its original by their inputs. An offer and its ending spend the same output, so every offer with an end was refused as altered.
- The second check refused coins that were in a waiting line of the balance. A deposit that a reorganisation has removed can be in no line, so a payment from one passed. Each coin must now be found among the free ones.
- BDK was expected to sign for any key of an account by its origin. It signs only within its descriptors, and left the offer's chain unsigned. The example now gives each chain a wallet.

## Left out

- The spare cancellations that a wallet with a seed signs ahead. They are planned from the state after the first is recorded, and which ones are needed changes with later orders.
- Market orders. A live swap gives its taker 15 s. A purchase from several standing offers could be prepared as a chain, but each `offer take` does the same.
- Any hardware wallet, and QR codes.
