# reminder-empties-order-form: the order form is emptied when a reminder comes or goes

- **State:** fixed
- **Test:** `tests/page/odd-replies.js`, "keeps a half-typed order as reminders come and go"
- **Found by:** a model that ran the page's tests with random delays on every call

A test filled in a payment, pressed Preview, and got neither a preview nor an error. The page knows an element with no key by its place among its siblings that have none. An absent reminder
held such a place, but the reminders of seed words and of paused quotes had keys. So whenever one came or went, the Trade view was built anew, with empty fields. The reminders now have no keys.
