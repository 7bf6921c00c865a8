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

## The token

| Way | Why not |
|---|---|
| A cookie | Cookies ignore ports, so every other local server would be sent it |
| `localStorage` | It outlives the node, for whichever program takes the port next |
| Opening the browser from the command | The link would stand in the browser's arguments, which other users can read |

So `kestrel page` prints a link with the token in the fragment, and the page keeps it in `sessionStorage`. What is left: the
browser's history may record the link, and a tab left open after the node stops would send the token to a program that took
the port and answered like a node.

## What is signed is what was shown

A market order is placed for the previewed tokens, not the typed ones, with the preview's limit. Otherwise a preview that
fills a tenth could become a full order if the book grew meanwhile. Each preview has one idempotency key, so confirming again
after a lost reply trades once.
