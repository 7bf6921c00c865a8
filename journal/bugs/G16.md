# G16: a sound restore raised two false alarms

- **State:** fixed
- **Test:** `tests/page/secrets.js`, "restores words that have a title, with no alarm, and unlocks for a time"
- **Found by:** a model that tested the page

The wallet lists what it has yet to find as `gaps` while it searches, and the page called that "The restore left gaps". It now waits for the search to
end.

Each part of the page has its own call. The balance still held its last refusal, "this node has no wallet", when the wallet's description had arrived.
Only the welcome shows that refusal now.
