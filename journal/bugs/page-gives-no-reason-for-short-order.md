# page-gives-no-reason-for-short-order: a short purchase gave no reason, or half a sentence

- **State:** fixed
- **Test:** `tests/page/second-looks.js`, "says in a whole sentence why a purchase fell short"
- **Found by:** a model that tested the page

The node's causes complete the words "left out", which the receipt lacked. An order that had only run out of agreed rows had no cause at all.

**Fix.** The receipt words each cause as the preview does, and otherwise says that the rest was no longer to be had.
