# G12: warnings went before they could be read, and a quote was described wrongly

- **State:** fixed
- **Test:** `tests/page/consent.js`, "keeps what became of an order in sight until it is confirmed again", and "previews a quote's least part and fee rate, and says that it has ended"
- **Found by:** a model that tested the page

A message went as soon as its cause passed, or its form was edited. That suits a mistyped amount. But a node that wakes is synced again in 0.2 s, and
typing the passphrase is an edit, so the trader lost the only word of what had become of the order.

A confirmed order's refusal now stays until it is confirmed again, and "may or may not be placed" until the node settles that. The second is also
shown for `outcome_unknown`, `stopping` and `in_progress`. Any other refusal outlasts its cause by up to 5 s.

A quote that has run out or was withdrawn reads "Ended". A quote's preview shows its least part and least fee rate.
