# ended-token-finishes-slow-request: an ended token still pays if its headers came earlier

- **State:** fixed
- **Test:** `tests/market/revoking.rs::no_route_takes_a_body_that_comes_after_its_token_has_ended`, `tests/market/revoking.rs::work_that_waits_for_the_wallet_ends_with_its_token`
- **Found by:** a tester of 0.7.0

A client sent a request's headers and held the body back. The owner replaced the API token, and 30 s later the body came and emptied the wallet's coin.

**Cause.** The token was checked once, at the headers.

**Fixed.** A request and its connection end with their token, and the wallet's thread asks again before each piece of work. See [the design](../authority.md).
