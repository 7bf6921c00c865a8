# refusal-test-runs-on-real-time: the page's test of how long a refusal stays fails in a slow browser

- **State:** fixed
- **Test:** None, since the fault was in a test: "keeps a refusal for long enough to read" in `tests/page/odd-replies.js`
- **Found by:** a model that ran the page's tests with random delays on every call

The test fixed the browser's date, but the page times a refusal by `performance.now()`, which ran on. So the refusal was gone if two polls took 5 s, and the test's last step passed by waiting.
The test now sets that clock. It requires the refusal to be there at 4,999 ms and gone at 5,000 ms.
