# What a new listing is compared with

A listing that crosses the book costs its trader money because of what *others* can do. Five bugs came from comparing it with something else: the rows that this node's orders would try, or one quote at a time.
There is now one check, `BestRows::check`. It takes the rows that others can trade on, and a `Relisting` with all that the wallet will have listed.

| Question | Chosen | Rejected |
|---|---|---|
| A maker that this node hides | It counts. Other nodes still call it | Counting it only for the order that hid it. The trader's second try would then cross |
| An offer that this node hides | It does not count, since an offer is hidden only once it is taken | Asking providers at every listing. They are asked only if a bid would cross an ask |
| What a quote has beyond one swap | A limit order asks the maker again | A new field in each quote, which changes the wire. Waiting for the maker's next sheet, which needs a timer |
| A lot that is larger than the bids | The loss is what the bids pay beyond the whole lot's price | Valuing the lot's other tokens. One large lot would then block every small bid above it, though nobody could profit without risk |
| No peer shows the book | The node asks the providers, and refuses if none answers | Refusing at once, which lets lying peers stop a sale. Going ahead after a wait, which crosses |
| Orders that wait for a provider's new statement | Trades and new listings | Payments, whose previews' keys are promised to wait for no provider. Cancellations and prices that back off, which must never be held up |

A quote that is paused is in nobody's book, so nothing is compared with it. If it returns over a newer listing, the book is crossed as it is by any later listing. Its owner is no worse off than without the pause, in which a taker would have had the same price. The wallet's own newer listings are compared with it, also while it is paused, unless it must be resumed, and then the resumption is checked.

## The waits

If the last block has spent the stake of a quote that the price would cross, the comparison waits up to 3 s for that quote to return. It waits as long for peers to show the book, and a standing offer keeps asking the providers for 15 s.
An offer of the wallet's own counts while providers refuse its cancellation. It does not count once they call it taken, but its buyer can still back out, so a bid above it is paused until the sale is mined.
