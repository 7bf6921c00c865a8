# Shops and exchanges

## The problem

A shop could hand out an address for each payer, but no item said which address had been paid. It had to look each transaction up on a full node, which is what a lite node should spare it. The wallet also refused payment links.

## Which address was paid

One `address` on an item was the obvious shape, and it is wrong twice. An exchange's batch of withdrawals can pay two of a shop's customers in one transaction, which is one item. And a withdrawal to another customer of the same wallet has legs of 0.
So an item has a list, with an outpoint to credit by. The list is read from the transaction each time and is not saved, so old wallets and restores have it too.

A recovery pays its tokens back to the address on which they were detached. If that counted as a deposit, a shop would credit the payer twice.

## Labels

| Choice | Other option | Why |
|---|---|---|
| An item's label goes by its id | By txid, as BIP329 does | A higher fee changes the txid, and a quote has none. The export looks up the current one |
| An address's label goes by its script | By its text | One key has two addresses, and each can be written in two cases |
| The export writes a token address in the base chain's form | `kst1…` | The `bip329` crate parses `ref` as a Bitcoin address. The cost is that the file holds base-coin addresses which nobody should pay |
| A labelled address is never fresh again | Replace or keep the label when the ring comes round | Replacing gives the first payer's deposits to the second, and keeping does the reverse. The cost is a refusal after 500 labelled addresses |
| An import replaces nothing | The file wins | An old file would silently undo newer labels |

Control characters are removed once, where a label comes in, so no terminal or CSV has to think of them. Formulas are guarded only in the CSV, since `-5% discount` is a fair label everywhere else.

## Links

The `bip21` crate takes only the `bitcoin:` scheme and Bitcoin's addresses, so it can serve neither tokens nor Litecoin. It checks our links in the tests instead.

The reader of typed amounts refuses `1.234` as ambiguous, and takes `1,5`. BIP21 wants the opposite of both, so links share only the step from digits to units.

`bitcoin:ADDRESS?amount=40&req-asset=KST` was an option for tokens. A wallet that ignores `req-` would then pay 40 coins. A scheme of its own fails safely.

A link becomes an address and an amount before it becomes an order. So orders, their hashes and their idempotency keys are as they were.

The node gives a QR code as rows of modules, and not as SVG, because the page never turns a string into markup and a terminal needs modules anyway. Two unrelated scanners read it in the tests: `rqrr` from the rows, and jsQR from a screenshot of the page.

## Paying many

Single payments chain on their change, and the wallet stops a chain at 20, so 200 withdrawals took many blocks. Base coin needs only more outputs. Tokens are bound by the payload of 83 bytes, in which an amount takes 2 to 11.

| Option | Verdict |
|---|---|
| A longer payload, or one amount for many outputs | Full nodes don't relay the first, and the second changes the token's rules |
| A split, and then independent children | One can be cancelled alone. But it takes one more transaction, and a key's line has no branches, so the proof that a repeat pays nobody twice would not carry over |
| A loop of ordinary payments | A later one can be short of funds after the first is signed, and the preview can't know the fee |
| **A chain whose first transaction gathers all the funds** | Chosen. The later ones have fixed inputs, so the preview is exact, and they lie on the key's line as a market order's swaps do |

Only the last was built. The packing leaves room for the largest change that there can be. That costs two or three payees in each transaction, and lets any copy tell from the list alone how many transactions to look for.

The gate before a signature needs a transaction's parents in the wallet, so the parts are checked and signed in turn, and saved in one write. Should a later check fail, the earlier parts stand and the order gives `partly_placed`.

The proof that no key pays twice held, and it was not enough. A second model found that copies [called paid payees unpaid](bugs/losing-batch-reads-unpaid.md) and [miscounted them](bugs/copy-miscounts-batch.md), after which a client pays again under a new key.
A random test of three copies now compares each reply with the chain, payee by payee.

## Unmined payments

A look-up takes `&self`, so it can't make a fact, and no balance or item can come to rest on it. It goes by txid, because the txid then vouches for the bytes. A look-up by address would spare the payer a step,
but any one provider could then make up a payment of any size.
