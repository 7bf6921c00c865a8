# note-with-line-break-becomes-payee: the second line of a list's note was paid as a payee

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::the_second_line_of_a_note_is_never_a_payee`
- **Found by:** a model that tested the operators' tools

A quoted memo whose second line was `ADDRESS 15` was paid 15 coin. Where customers write the memos, they could choose a payee. 0.5.0 refused notes, so [ordinary-payee-lists-are-refused](ordinary-payee-lists-are-refused.md) brought this.

**Cause.** The list was cut into lines before quotation marks were read.

**Fix.** A line that the CSV library leaves inside a quoted cell gets the list refused. Joining such lines was turned down: in a typed list, one stray mark would swallow the next payees in silence.
