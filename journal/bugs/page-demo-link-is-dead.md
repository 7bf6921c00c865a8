# page-demo-link-is-dead: the demo's link to Alice's page was dead when its tour ended

- **State:** fixed
- **Test:** `tests/page/second-looks.js`, "gets a link to Alice's page from the demo that works after the tour"
- **Found by:** a model that tested the page

A link holds for one run of a node, and the tour kills Alice's.

**Fix.** The tour prints a new link after her restart.
