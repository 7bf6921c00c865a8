# capped-sweep-refused-after-upgrade: the docs lack the rule that holds a sweep to exact amounts

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/changes.rs::sending_all_is_refused_if_that_is_less_than_its_preview_showed`
- **Found by:** a model that tested the API

A program sent `all` with a round cap in `agreed`, as the released manual allows, and always got `changed`.

[G4](G4.md) holds a sweep to exactly the amounts in `agreed`, so that a payee gets no less than the preview showed. The node can't tell a cap from a preview's amount, so that rule stays.
The API's manual now has it, and the changelog gives the step for such programs. The changelog also lacked the refusal of unknown fields by `/lock` and `/words/backed-up`.
