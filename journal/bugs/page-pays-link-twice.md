# page-pays-link-twice: a link or a list was paid twice with no warning

- **State:** fixed
- **Test:** `tests/market/shops.rs::a_preview_says_what_has_paid_a_link_or_a_lists_payees_before`, and `tests/page/watching.js`
- **Found by:** a model that tested the page

A link's preview warned only of single, signed payments, and said "has already paid" of a stuck one. A list's preview warned of nothing.

**Fix.** One search finds the newest order that pays each address, among payments, lists and unsigned orders. The warning says whether that is mined. A list warns of a payee whose last payment had the same amount, and of two equal lines.
