# N21: a page left open sent the API token to whichever program took the port next

- **State:** fixed
- **Test:** `tests/page/secrets.js`, "gives the program that takes the port next nothing that opens the wallet"
- **Found by:** a model that reviewed the page's design

The page sent the lasting token with every poll, and kept it in `sessionStorage`, where the next program's own page could read it after a reload. That
program could then use the wallet whenever the node was back.

The page now keeps the token only in a variable. It sends and stores a session token: the HMAC of a number that the node draws at each start, and of
the address that the node had when the link was first used. What a later program learns is for a run that has ended. If it passes on the number of a
node that has come back on another port, the address is wrong.

The cost is that a tab which has been reloaded needs the link again after the node restarts. One that has not goes on by itself.

A program that holds the port can still show a page of its own, and ask for a link or a passphrase. No page served over plain HTTP can prevent that.
Behind a tunnel, the session token lasts as long as the far node runs, even if the tunnel ends.
