"""The example bot must leave alone a quote that its owner has posted by hand."""

# Usage: SCRIPT PATH_TO_KESTREL, with examples/market_maker beside it or in MARKET_MAKER. CONTROL=1: the bot is not started.
from rig_tools import *

BOT = os.environ.get("MARKET_MAKER", os.path.dirname(BIN) + "/examples/market_maker")


def case(r):
    issuer = launch(r)
    own = must(
        lambda: issuer.post("/v1/market/quotes", side="sell", tokens="5000", price="500000000", seconds=3600),
        "the quote",
    )
    if not CONTROL:
        r.spawn("bot", [BOT, "issuer", "--tokens", "100", "--price", "2000000"])
        must(lambda: "Sell" in open(r.dir + "/bot.log").read(), "the bot's ask")
    now = issuer.item(own)
    terms = lambda it: (it["tokens"], it["coin"])
    return (
        terms(now) == terms(own),
        f"the owner's ask of {terms(own)} now reads {terms(now)}; `market_maker FOLDER --stop` exits {command(r, BOT, 'issuer', '--stop')[0]}",
    )


run(case)
