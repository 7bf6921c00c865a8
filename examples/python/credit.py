"""Brings a database up to date with the feed of deposits, and prints what each customer has paid.

Run it as often as you like. If it is killed, the next run neither misses nor repeats a deposit.
"""

import sqlite3
import sys

from kestrel_api import Node, RefusalError

SCHEMA = """
CREATE TABLE IF NOT EXISTS feed (cursor TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS withdrawn (pin TEXT PRIMARY KEY);
CREATE TABLE IF NOT EXISTS credited (outpoint TEXT PRIMARY KEY, height INTEGER);
CREATE TABLE IF NOT EXISTS deposits (
    outpoint TEXT PRIMARY KEY, customer INTEGER, state TEXT, tokens INTEGER, coin INTEGER
);
"""
# A new copy of the wallet may only be able to claim an amount that an earlier one has proved.
UPDATE = """
INSERT INTO deposits VALUES (:outpoint, :index, :state, :tokens, :coin)
ON CONFLICT (outpoint) DO UPDATE SET state = :state, tokens = coalesce(:tokens, tokens)
"""
# A credit is taken back only by a node that vouches for its block. A standby may be behind.
UNDECIDED = """
SELECT coalesce(max(height), 0) FROM credited JOIN deposits USING (outpoint) WHERE state != 'final'
"""
# The little coin that carries KST is no deposit of coin.
CREDITS = """
SELECT customer, coalesce(sum(tokens), 0), sum(CASE tokens WHEN 0 THEN coin ELSE 0 END),
    sum(tokens IS NULL)
FROM deposits WHERE state = 'final' GROUP BY customer
"""


def follow(node: Node, books: sqlite3.Connection) -> None:
    has_more = True
    while has_more:
        (cursor,) = books.execute("SELECT cursor FROM feed").fetchone() or ("0",)
        page = node.get("/v1/wallet/deposits", after=cursor, limit=1000)
        # The rows and their cursor are saved in one transaction.
        with books:
            pins = [(pin,) for pin in page["withdrawn_releases"]]
            if books.executemany("INSERT OR IGNORE INTO withdrawn VALUES (?)", pins).rowcount > 0:
                # Any amount may rest on that release, so all are read anew.
                books.execute("UPDATE deposits SET state = 'unconfirmed', tokens = NULL")
                books.execute("DELETE FROM feed")
                continue
            if page["restarted"]:
                # Another copy of the wallet may not know that a fork has undone a deposit.
                books.execute("UPDATE deposits SET state = 'unconfirmed'")
            rows = [row for row in page["deposits"] if row["deposit_address"]]
            books.executemany(UPDATE, rows)
            final = [(r["outpoint"], r["block"]["height"]) for r in rows if r["state"] == "final"]
            books.executemany("REPLACE INTO credited VALUES (?, ?)", final)
            books.execute("DELETE FROM feed")
            books.execute("INSERT INTO feed VALUES (?)", (page["cursor"],))
        has_more = page["more"]
    final_to, why = page["final_to"], page["incomplete"]
    if final_to is None or final_to < books.execute(UNDECIDED).fetchone()[0]:
        why = why or "The node can't yet tell which deposits are final."
        sys.exit(f"No totals, since they could lack deposits. {why}")
    if page["incomplete_from"] == final_to + 1:
        print(f"Deposits after block {final_to} may be missing. {why}", file=sys.stderr)


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit("usage: credit.py DATABASE")
    books = sqlite3.connect(sys.argv[1])
    books.executescript(SCHEMA)
    try:
        follow(Node(), books)
    except (RefusalError, OSError) as error:
        sys.exit(str(error))
    for customer, tokens, coin, unproved in books.execute(CREDITS):
        more = f", and deposits of unknown amount: {unproved}" if unproved else ""
        print(f"customer {customer}: {tokens} KST, {coin} base units{more}")


if __name__ == "__main__":
    main()
