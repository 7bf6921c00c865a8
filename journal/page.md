# The web page

## No build step

`cargo install` must give the whole product, so the page can't need npm to build. It is plain ES modules, compiled into the
binary as they are; npm brings only the checkers. Views are functions of the state, and `dom.js` patches the document to
match, because replacing elements every second would take the focus and the text from someone who is typing.

That has one rule, which the keyboard test found by breaking it: a view must make new elements at each call. The receipt
reused its Done button, which was then moved at the next redraw, lost the focus, and ignored Enter.

## Asking, not listening

The page asks each second for what is in sight, and a long poll on the status wakes it for a block or a change of state. The
wallet's event stream was the other choice. It was not built, for two reasons: a stream from a frozen node looks like a quiet
one, and depths, the lock and the coin search change with no event. With polling, "no answer for 4 s" is the whole rule. The
status has its own loop, so a slow wallet call can't delay the banner. A hidden tab asks nothing, and forgets its balance.

The node pages the book and the history, so the browser holds 16 and 25 rows whatever their sizes.

## Amounts are read by the node

A parser in JavaScript would have been a second set of rules for `1,000` and `0,5`. The page calls `/v1/amount` instead. It shows
thousands with a narrow space, since the node refuses `1,000` as ambiguous and what is shown must be safe to paste.

`1,5` as a fee rate showed that this rule had a hole. The field was an `<input type="number">`, so the browser was a second parser,
and Chromium drops the comma. The node's own parser had one too: it removed all spaces before it read, so `1 5` was 15. A space is now
a group mark like the others, and must stand where one can. Fee rates and heights go through `/v1/number`. A fee rate differs in one way:
`1.004` is not refused as ambiguous, because the node writes rates like that and the smaller reading costs nothing.

## Dialogs hold questions, not answers

An item's dialog used to look its item up in the list that it was opened from, and fell back on a copy. The Open filter drops an item
just when it ends, so the copy stayed for good. Now a dialog names the feeds that it shows, and those are polled like the view's. Receipts and
cancellations use the same mechanism. A preview is the one deliberate copy, and the node refuses it when it no longer holds.

Errors had the same fault. Each refusal now records the fact that it rests on, such as the lock or the node's silence, and lapses when that
changes, when its form is edited, or when the trader leaves the view. A timer alone would also hide an error that still holds.
What became of a confirmed order is another matter, and stays ([G12](bugs/G12.md)).

## One place for receipts

Each order once made its own receipt from the node's reply, and the Wallet view made another for outside signers. Those went stale or had the wrong title ([G34](bugs/G34.md)).
Now `receipts.js` has them all, as functions of the order's items. `Attempt` in `unsettled.js` holds every order's doubt, and `legs` in `views/states.js` words every order's figures.
Where the page had guessed a figure, the wallet now gives it. Working out the carriers from a list's payees would have been wrong for a payee that is the wallet itself.

The demo mines by itself, so a test beside it can't hold a transaction back or choose a fork. Those tests each start `litecoind` and a new token instead, which takes about 15 s.

## A dialog that opens under the pointer

| Way | Why not |
|---|---|
| Ignore clicks whose `detail` is above 1 | It depends on the browser counting two taps as a pair, and misses an impatient second click |
| Move the button | At some width and scroll position every place is under the pointer |
| Disable Confirm for a moment | The second click of Confirm would still dismiss the receipt, or hit Close |

So every dialog ignores the pointer until 0.7 s after it opens or after the last ignored press. The keyboard needs no guard, since the
focus starts on Close or on an empty passphrase. The test stops the page's clock, so it does not depend on the machine's speed.

A form's button is never `disabled`, since Chromium then takes the focus from it. Trading goes off whenever the node is held up for 3 s,
and someone who had tabbed to Confirm found Enter dead afterwards. The button is `aria-disabled` and cancels its click, which also stops Enter in a field.

## The words

The reminder is a record in the wallet's journal, because the browser's storage belongs to a port and not to a wallet. A wallet from
an earlier release has no such record, so it is reminded once; nothing tells whether its owner saw the words.

A mistyped BIP39 extension can't be detected. Previewing the KST balance before the restore would miss a wallet that holds only base coin,
so the way back comes afterwards: an empty wallet may be replaced, and is kept as a backup in case it was already given out as an address.

Taking any run of twelve valid words from a file would accept a saved `wallet create`, but 1 in 16 seeds of 24 words begins with a valid seed of
twelve. A slip in the second half would then restore another wallet silently. So only whole lines that are plainly prose are passed over.

## The token

| Way | Why not |
|---|---|
| A cookie | Cookies ignore ports, so every other local server would be sent it |
| `localStorage` | It outlives the node, for whichever program takes the port next |
| Opening the browser from the command | The link would stand in the browser's arguments, which other users can read |
| The token in the link's fragment, as up to 0.6.0 | [The browser's history keeps it](bugs/page-link-outlives-restart.md), and it spends until the token is changed |
| A session token in the link | The history's copy would still spend until the node stops, which can be weeks |
| A route that makes codes | It needs a table of unused codes with a cap and an expiry, and a rule that a session token may not call it |

So the command works a single-use code out from the token and the node's run, and puts that in the fragment. The page exchanges it for the token, which it keeps in a variable so that an open tab outlasts a restart.
It sends and stores only a token for one run of the node ([N21](bugs/N21.md)).

## What is signed is what was shown

A market order is placed for the previewed tokens, not the typed ones, and held to the preview's swaps. Otherwise a preview that
fills a tenth could become a full order if the book grew meanwhile. The order also carries the preview's fee, and the node refuses to pay more.
The unit price and every warning come from the node, so the commands say the same. Each preview has one idempotency key, so confirming again
after a lost reply trades once.
