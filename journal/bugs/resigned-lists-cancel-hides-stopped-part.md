# resigned-lists-cancel-hides-stopped-part: a cancellation stopped a list's later part, and said that it went on

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/list_fees.rs::cancelling_a_part_of_a_list_that_was_signed_anew_names_the_later_parts_as_stopped`
- **Found by:** a model that checked a record of clients' calls

A list of three parts was dropped and signed anew. The preview for cancelling the second part named no stopped item, and the third part's payees got nothing.

**Cause.** The third part's old version did not rest on the cancelled transaction, and so counted as going on.

**Fix.** A version does not go on if the owner has replaced it or an ancestor, and that replacement stays.
