"""A wallet's stream of events."""

from collections.abc import Iterator

from ..case import Case
from ..rule import Check


def event_numbers_rise_by_one(case: Case) -> Iterator[Check]:
    """Events are numbered without gap or repeat, across restarts too."""
    for purse in case.purses:
        for before, event in zip(purse.events, purse.events[1:], strict=False):
            yield Check(
                event.data["number"] == before.data["number"] + 1, event, (before.data, event.data)
            )


def event_blocks_are_real(case: Case) -> Iterator[Check]:
    """An event names real blocks, and a reorganisation leaves the block that it comes from."""
    for purse in case.purses:
        for event in purse.events:
            data = event.data
            if data["type"] == "reorganisation":
                old, new = case.tree.find(data["from"]), case.tree.find(data["to"])
                yield Check(bool(old and new and not new.holds(old)), event, data)
            elif data["block"]:
                yield Check(case.tree.find(data["block"]) is not None, event, data)


def events_tell_the_history(case: Case) -> Iterator[Check]:
    """A client that applies the events up to a history's `event` has that history's states."""
    for purse in case.purses:
        events = [event.data for event in purse.events]
        for view in purse.views:
            number = view.call.reply["event"]
            if not number or (
                events and events[0]["number"] % 2**20 == 1 and number <= events[-1]["number"]
            ):
                told = {
                    e["id"]: e["state"]
                    for e in events
                    if e["type"] == "activity" and e["number"] <= number
                }
                wrong = [
                    (told.get(n), item)
                    for n, item in (view.items | view.orders).items()
                    if told.get(n) != item["state"]
                ]
                yield Check(not wrong, view.call, (purse.wallet.origin, number, wrong))
            elif view.call.sent >= case.settled:
                yield Check(False, view.call, f"the stream did not give events 1 to {number}")


def histories_give_their_events_cursor(case: Case) -> Iterator[Check]:
    """A history's `cursor` is that of its `event`, so a stream from there misses nothing."""
    for purse in case.purses:
        cursors = {event.data["number"]: event.data.get("cursor") for event in purse.events}
        for view in purse.views:
            if cursor := cursors.get(view.call.reply["event"]):
                yield Check(view.call.reply.get("cursor") == cursor, view.call, cursor)


def reorged_deposits_have_left_the_chain(case: Case) -> Iterator[Check]:
    """No event calls a deposit `reorged` if the event's own chain holds it."""
    for purse in case.purses:
        items = (item for view in purse.views for item in view.items.values())
        deposits = {item["id"]: item["txid"] for item in items if item["kind"] == "receive"}
        for event in purse.events:
            txid = event.data.get("state") == "reorged" and deposits.get(event.data["id"])
            if txid and (tip := case.tree.find(event.data["block"])):
                yield Check(txid not in case.held(purse, tip).moves, event, (txid, event.data))
