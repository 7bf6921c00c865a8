# G4: "Send all" signed another amount than its preview showed

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/changes.rs::sending_all_is_refused_if_that_is_less_than_its_preview_showed`
- **Found by:** a model that tested the page

`agreed` refused only a larger outflow. That suits an order that names its amount. A sweep names none, so a sale in between made it pay the payee
less.

A sweep is now held to exactly the amounts in `agreed`.

The page needed no change: `tests/page/consent.js`, "gives a new preview when all that can be sent has become less".
