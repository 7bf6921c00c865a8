# G27: raising an offer's fee ends a limit bid without a word

- **State:** fixed
- **Test:** `tests/page/figures.js::keeps a bid when the fee of the offer before it is raised`
- **Found by:** a model that tested the page

With one coin, a bid that follows an offer begins its line at the offer's unmined change. **Cause.** The bump replaced that transaction, and a quote has no transaction that the preview could have counted among those it evicts. **Fix.** Such a bump adds a child, through which the line goes on. Any other order that ends a line, such as a cancellation or a payment of all coin, names the limit order in its preview (`orders_ended_by`). That is a warning and not an entry of `stops`, which would refuse programs that send no `agreed`. **Cost.** A child costs more than a replacement.
