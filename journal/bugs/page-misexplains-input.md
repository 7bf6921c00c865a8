# page-misexplains-input: two slips in a list got the wrong explanation, and a ladder took a step of 0

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_unit_or_a_colon_in_a_list_is_named_as_what_is_wrong`, and `tests/page/second-looks.js`, "refuses a ladder whose quotes have no step between them"
- **Found by:** a model that tested the page

`ADDRESS: 10` was called a payment link, and `ADDRESS 10 KST` was told to use headings. A ladder with no step put all its quotes at one price.

**Fix.** Each refusal names the colon, the unit or the step.
