# page-reopens-old-history: History reopened on an old page

- **State:** fixed
- **Test:** `tests/page/second-looks.js`, "opens the history on its newest page, with all items"
- **Found by:** a model that tested the page

A trader who was told to look for a payment before ordering again got the page and the filter of the last visit, which hid it.

**Fix.** Leaving the view forgets both.
