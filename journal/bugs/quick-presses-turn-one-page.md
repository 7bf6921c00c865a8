# quick-presses-turn-one-page: two quick presses turned only one page of the book

- **State:** fixed
- **Test:** `tests/page/odd-replies.js`, "turns back from a page of the book or the history that is no longer there"
- **Found by:** that test, which failed once on a slow machine

Each button held the number of the page that had last been drawn, and a page is drawn only when the node has answered. The buttons now step from the page that was last asked for.
The test holds the node's answer back until both presses are made.
