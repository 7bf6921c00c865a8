# page-drops-typed-text: forms lose what was typed when the node is unsynced or silent for a moment

- **State:** fixed
- **Test:** `tests/page/odd-replies.js`, "keeps what is typed in the Wallet view while the node is unsynced or silent"
- **Found by:** the page's tests, which failed by chance on a busy machine

A view drew "Unknown" in place of everything that rested on a value, forms included. The form came back empty, and the browser then refused to submit it for its empty field.

| Form | It went when |
|---|---|
| Split | The node was unsynced |
| Another extension, other words | There was no confirmed balance |
| All of the Wallet view, such as a long list of payees; an item's fee rate and label | The node was silent for 4 s |
| A payment link | The wallet could not be read |

If the silence came just after a press of "Raise the fee" or "Cancel", the preview was refused too, since it read its item from a feed that had been cleared.
"New addresses" looked ready while the first addresses were on their way, and ignored a press.

**Fix.** `whileKnown` hides such forms, and `patch` leaves what is hidden alone. The form to split needs no figure, and stays in sight. An amendment fetches its item if the feed has none.
Keeping removed forms in a cache was the other choice. It could have carried a ticked consent from one order to the next.

"keeps a half-typed payment link", "shows the item and its old fee", "says when an address is reused" and, in `secrets.js`, "takes other words" test the others.
