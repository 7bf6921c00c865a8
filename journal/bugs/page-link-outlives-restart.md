# page-link-outlives-restart: the secret in the page's link still spent after a restart

- **State:** fixed
- **Test:** `crates/node/src/api/tokens.rs::a_code_works_once_and_only_for_its_own_run_and_token`, `tests/operator/installed.rs::two_clicks_start_one_node_and_open_its_page_through_a_private_file`
- **Found by:** a model that reviewed 0.6.0

**Cause.** The link held the API token, and a browser's history keeps links.

**Fix.** It holds a code that works once, during one run of the node. [The page's journal](../page.md#the-token) has the other ways.
