# token-bearer-evicted: a connection that sent the token to an open route was closed in favour of strangers

- **State:** fixed
- **Test:** `tests/market/limits.rs::a_client_that_sent_its_token_to_an_open_route_outlasts_strangers`
- **Found by:** a model that tested the API

Only the guard of the private routes read the token. A long poll of `/v1/status` that sent it counted as a stranger's, and 520 idle connections closed
it.

One layer now reads the token on every route, and the guard only asks what it found. The case passes, with and without its control.
