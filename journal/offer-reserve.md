# An offer holds the fee of its cancellation

## The problem

An offer's signature is valid on every chain that has its output. Its cancellation spent that output and a coin for the fee, so it was valid on fewer chains: a fork or a lost race could take
the coin and leave the offer. An unlocked wallet signed again. A locked one could not ([K4](bugs/K4.md)).

The first remedy, `fallback.rs`, guessed which coins the wallet would have after each possible loss, and signed a cancellation for up to four of each transaction's. It took 188 lines and three walks
of the graph, the random tests kept finding a coin that it had missed, and it could do nothing where no coin survived.

## The ways

| Way | Verdict |
|---|---|
| Spend the offer's output as plain coin, all of it for the fee | Built and undone. It detaches the tokens, which freezes them for 200 blocks. The random test of payments failed within 400 cases |
| Join the offer's tokens with another token output, and pay from the spare carrier | It does nothing for a wallet that offers all its tokens, and pays under 2 units a virtual byte |
| Have each opening set a coin apart | 101 more virtual bytes for each offer, on top of about 280 |
| Have payments leave a fee for each offer | `send ADDRESS all` would not empty a wallet, and a fork can still take what was left |
| **Put the fee on the offer's own output** | Chosen. The opening and the sale keep their size, and the cancellation loses an input of 58 virtual bytes |

The last way had been rejected once, because nodes read a sale's price as its payout less the usual carrier, and bundles don't show the value of a spent output. That was a wrong guess at what is possible.

## Stating the reserve

The offer's signature covers its input's sequence number, and bundles carry that. So the number is `fffffffd` less the reserve, where the reserve is the output's value less the dust limit.

- Every offer of an earlier release has a reserve of 0, and so the number that it was signed with. One rule reads both kinds, and the offer's encoding did not change. A second version of the offer was the first plan,
  and would have needed a second record and a second listing. The price is that an earlier release calls a new offer's signature wrong. Such a node can't sync with this one's network anyway.
- Up to 2^29 units the number starts with the bits `11`, so it is no time lock and no idempotency key's tag. An offer on a larger output is refused.
- A seller can no longer inflate the shown price with a large carrier, since such an offer's signature verifies only if it states the reserve.
- The compact encoding spends 4 more bytes on each taken offer, for the unusual number.

The buyer could have stated the reserve in the payload instead, but that changes the token rules. A fixed reserve would need no number, but could not follow fees.

## How much

The reserve pays for 190 virtual bytes at three times the estimate, within 10 and 100 units a virtual byte, and for the least change output: 2,230 to 19,330 units with Bitcoin's dust limit. The factor
is a judgement, and was not fitted to fee data. The cancellation keeps the shape of every other transfer, with change. Without change it would be 43 virtual bytes smaller, but the unused reserve
would stay tied to the tokens, and restores would have one more shape to read.

## When the reserve is too small

A dearer cancellation adds a coin, and can be lost as before. The wallet then signs one more, which pays the whole reserve and nothing else, and keeps it back. That is less than the trader has just agreed to pay.
Signing at two or three rates was suggested, but only the dearest could ever be needed: a cheaper one is wanted only if the first was within the reserve, and that one can't be lost.

Cancellations that are kept back use the record that `fallback.rs` wrote, and one rule releases them. So those in older files still work, with no conversion. A cancellation with a lock time,
which would give an offer an end, fits the same list, and needs the reserve for the same reason.

## What it costs

- A seller needs the reserve to make an offer.
- An offer of an earlier release has no reserve. At first nothing was signed ahead for it, so upgrading took protection away. Now the wallet signs one cancellation for the largest coin of each of its 32 newest transactions
  that has a coin with no final spender, and one for its largest free coin. That guesses at no loss and walks no graph, and costs up to 33 signatures and records. It is skipped if the first cancellation's coin is final.
