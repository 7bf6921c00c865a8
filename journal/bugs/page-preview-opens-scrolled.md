# page-preview-opens-scrolled: a preview opened scrolled past its amount and price

- **State:** fixed
- **Test:** `tests/page/second-looks.js`, "opens a preview at its amounts, in a window that is too low for all of it"
- **Found by:** a model that tested the page

In a low window the browser scrolled to the passphrase, which has the focus, and Enter then signed.

**Fix.** A dialog opens at its top.
