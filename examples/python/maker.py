"""Keeps a bid and an ask just inside the others' best prices, within limits of its own."""

import argparse
import signal
import sys
import time
from typing import Any

from kestrel_api import Node, RefusalError

# If the bot dies, its quotes end by themselves after this long.
QUOTE_SECONDS = 120
# A quote must be worth an output that full nodes relay. One that is not would have the whole ladder
# refused. This many base units are enough on Litecoin and on Bitcoin.
LEAST_PRICE = 3_300


def ladder(book: Any, balance: Any, args: argparse.Namespace) -> list[dict[str, str]]:
    """The quotes that the bot wants. Prices are in base units for one token."""
    bids = [row["unit_price"] for row in book["bids"] if not row["own"]]
    asks = [row["unit_price"] for row in book["asks"] if not row["own"]]
    bid = min(args.buy_at_most, int(max(bids)) + 1) if bids else args.buy_at_most
    ask = max(args.sell_at_least, int(min(asks)) - 1) if asks else args.sell_at_least
    # A quote that crossed the book would trade at a worse price than the market's.
    bid = min([bid] + [int(price) - 1 for price in asks])
    ask = max([ask] + [int(price) + 1 for price in bids])
    # Some coin must be left for the outputs of a swap.
    affordable = int(balance["coin"]["swappable"]) // 2 // bid if bid > 0 else 0
    sides = [("buy", bid, affordable), ("sell", ask, int(balance["tokens"]["swappable"]))]
    sizes = [(side, price, min(args.tokens, most)) for side, price, most in sides]
    return [
        {"side": side, "tokens": str(tokens), "price": str(tokens * price)}
        for side, price, tokens in sizes
        if tokens * price >= LEAST_PRICE
    ]


def run(node: Node, args: argparse.Namespace) -> None:
    cursor, posted, renew_at = "", None, 0.0
    while True:
        try:
            book = node.get("/v1/market/book", after=cursor, wait=5)
            cursor = book["cursor"]
            wanted = ladder(book, node.get("/v1/wallet/balance"), args)
            if book["complete"] and (wanted != posted or time.monotonic() > renew_at):
                # A ladder replaces the one before it, so a repeat needs no idempotency key.
                node.post("/v1/market/quotes/ladder", quotes=wanted, seconds=QUOTE_SECONDS)
                posted, renew_at = wanted, time.monotonic() + QUOTE_SECONDS / 2
                print(wanted, flush=True)
        except (RefusalError, OSError) as error:
            if isinstance(error, RefusalError) and error.code in ("bad_token", "not_allowed"):
                raise
            print(error, file=sys.stderr)
            # A restart of the node pauses the quotes, and a new ladder resumes them.
            posted = None
            time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tokens", type=int, required=True, help="KST in each quote")
    parser.add_argument("--buy-at-most", type=int, required=True, help="base units for one KST")
    parser.add_argument("--sell-at-least", type=int, required=True, help="base units for one KST")
    args, node = parser.parse_args(), Node()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        try:
            run(node, args)
        finally:
            node.post("/v1/market/quotes/ladder", quotes=[])
    except KeyboardInterrupt:
        pass
    except (RefusalError, OSError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
