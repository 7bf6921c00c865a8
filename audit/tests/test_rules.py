"""Every rule passes a sound record, and fails it once something has been forged."""

import io
import unittest
from collections.abc import Callable, Sequence
from contextlib import redirect_stdout

from kestrel_audit.bitcoin import sha256d, shown
from kestrel_audit.judge.case import Case
from kestrel_audit.judge.rules import RULES
from kestrel_audit.judge.rules.amounts import unsold_offers_have_their_amounts
from kestrel_audit.judge.rules.completeness import (
    complete_histories_are_whole,
    only_spent_remainders_stay_unknown,
)
from kestrel_audit.judge.rules.conflict import outrun_nodes_refuse
from kestrel_audit.judge.rules.copies import key_refusals_are_true
from kestrel_audit.judge.rules.crashes import restarts_keep_the_newest_snapshot
from kestrel_audit.judge.rules.feed import credited_deposits_are_buried
from kestrel_audit.judge.rules.freshness import (
    lonely_nodes_sign_nothing,
    no_block_is_shown_for_long,
)
from kestrel_audit.judge.rules.history import failed_items_moved_nothing, final_transfers_are_listed
from kestrel_audit.judge.rules.limits import (
    offers_end_only_when_due,
    offers_have_the_end_that_was_asked,
)
from kestrel_audit.judge.rules.market import fills_add_up
from kestrel_audit.judge.rules.money import exports_add_up
from kestrel_audit.judge.rules.orders import keys_give_the_same_items, restores_sign_nothing_early
from kestrel_audit.judge.rules.outcomes import made_payments_never_read_conflicted
from kestrel_audit.judge.rules.quotes import fills_have_a_recent_price
from kestrel_audit.judge.rules.service import rosters_only_rise
from kestrel_audit.judge.verdict import examine, report
from kestrel_audit.record import Event, Mempool, Played, Upgraded, Wallet, What

from .story import (
    BANK,
    COIN_RING,
    EXPORT,
    FAR,
    INVALID,
    OURS,
    PAYEE,
    PROVIDERS,
    UNSHARED,
    Story,
    address,
    preview_key,
    psbts,
)
from .toy_chain import transaction

Forgery = Callable[[Story], object]
CUT_HEAD = "tokens,coin,fee,kind,height\n"


def reply(call: str, *path: str | int, **fields: object) -> Forgery:
    def forge(story: Story) -> None:
        part = story.calls[call].reply
        for step in path:
            part = part[step]
        part.update(fields)

    return forge


def item(number: int, **fields: object) -> Forgery:
    return lambda story: story.item("last history", number).update(fields)


def late_item(number: int, **fields: object) -> Forgery:
    return lambda story: story.item("late history", number).update(fields)


def answer(call: str, status: int, body: object) -> Forgery:
    return lambda story: vars(story.calls[call]).update(status=status, reply=body)


def confirm(at: float, block: int) -> Forgery:
    return lambda story: story.balances("forged", at, block)


def certify(call: str, block: int, *path: str) -> Forgery:
    return lambda story: reply(call, *path, certified=story.ids[block])(story)


def lose(number: int) -> Forgery:
    return lambda story: story.drop("last history", number)


def confirm_an_old_block_after_a_start(story: Story) -> None:
    story.change(14, "node", "kill", "down", "start", "up")
    story.change(-100, "p0", "start", "up")
    story.balances("forged", 15, 10)


def confirm_a_block_that_nobody_signed(story: Story) -> None:
    story.chain.mine(305, parent=13)
    story.lines.append(story.chain.blocks[-1])
    story.call("forged", 310, "/v1/wallet/balance", {"block": story.ids[305]})


def wake_up_synced(story: Story) -> None:
    story.lines.remove(story.calls["woken"])
    story.balances("forged", 161)


def sign_while_alone(story: Story) -> None:
    answer("lonely sell", 200, story.items[2])(story)


def pay_twice(story: Story) -> None:
    story.chain.transfer(14, [(story.items[3]["txid"], 1)], 40, {PAYEE: 330, BANK: 330})
    story.lines.append(story.chain.blocks[-1])


def pay_after_a_refusal(story: Story) -> None:
    for call in ("send", "send again", "send elsewhere"):
        answer(call, 422, {"code": "insufficient_coin"})(story)


def pay_from_a_full_disk_elsewhere(story: Story) -> None:
    pay_after_a_refusal(story)
    answer("send elsewhere", 507, {"code": "storage"})(story)


def mine_a_bump_elsewhere_too(story: Story) -> None:
    story.item("copy's last history", 2).update(txid=story.items[3]["txid"])


def await_signatures(*, is_upgraded: bool = True, resumes_at: int = 10) -> Forgery:
    def forge(story: Story) -> None:
        story.lines += [Upgraded(150.5)] * is_upgraded
        status = story.calls["resumed"].reply
        story.call("signed", 154, "/v1/status", status | {"resumed": story.figures(resumes_at)})
        status.update(release="unsigned", resumed=story.figures(1))

    return forge


def doubt_a_cancellation(number: int, previewed: float) -> Forgery:
    """The maker restarts at 185, and its quote is item 1."""

    def forge(story: Story) -> None:
        path, refusal = f"/v1/wallet/history/{number}/cancel", {"code": "key_unverifiable"}
        story.call("look", previewed, path, {"key": "k"}, body={"dry_run": True}).host = "maker"
        story.call("doubt", 187, path, refusal, 409, {}, "k").host = "maker"

    return forge


def repeat_with_another_swap(*, is_other_copys: bool) -> Forgery:
    def forge(story: Story) -> None:
        order = story.calls["buy"]
        fill = {"item": story.items[3] | {"id": 9, "txid": "33" * 32}}
        repeat = story.call("buy again", 207, order.path, order.reply, 200, order.body, order.key)
        repeat.reply["fills"].append(fill)
        story.calls["buy elsewhere"].reply["fills"] += [fill] * is_other_copys

    return forge


def pay_again_elsewhere(story: Story) -> None:
    reply("send elsewhere", txid=story.items[3]["txid"])(story)


def buy_more_elsewhere(story: Story) -> None:
    story.calls["buy"].body["tokens"] = "69"
    reply("buy elsewhere", "fills", 0, "item", txid=story.items[4]["txid"])(story)


def doubt_a_key_with_no_other_copy(story: Story) -> None:
    for call in story.calls.values():
        if call.host == "copy":
            call.key = None
    answer("sell", 409, {"code": "key_unverifiable"})(story)


def refuse_a_declared_wallets_key(upgraded_at: float) -> Forgery:
    def forge(story: Story) -> None:
        doubt_a_key_with_no_other_copy(story)
        answer("sell", 409, {"code": "bare_key"})(story)
        story.call("declaration", 10, "/v1/wallet/only-copy", {}, body={})
        story.lines.append(Upgraded(upgraded_at))

    return forge


def skip_an_event(story: Story) -> None:
    story.lines.remove([line for line in story.lines if isinstance(line, Event)][3])


def forget_the_roster_of_a_copied_folder(story: Story) -> None:
    story.change(150, "node", "copy_folder")
    story.change(150.5, "node", "old_folder")
    reply("later providers", roster=1)(story)


def first_event(**fields: object) -> Forgery:
    return lambda story: next(e for e in story.lines if isinstance(e, Event)).data.update(fields)


def post_65_quotes(story: Story) -> None:
    quotes = [story.items[5] | {"id": number, "state": "negotiating"} for number in range(10, 75)]
    story.calls["history"].reply["items"] += quotes


def close_an_offer(story: Story) -> None:
    story.item("last history", 3)["offer"]["open"] = False


def pay_from_an_unconfirmed_purchase(story: Story) -> None:
    vars(story.calls["send"]).update(sent=4, got=4.1)
    story.calls["send"].reply["txid"] = story.items[4]["txid"]


def pay_from_the_cancellation_of_an_offer(story: Story) -> None:
    raws, parent = [], story.items[2]["offer"]["outpoint"].partition(":")[0]
    for _ in range(3):
        raws.append(transaction([(parent, 0)], [(OURS[0], 330)]))
        parent = shown(sha256d(raws[-1]))
    story.lines.append(Mempool(120, [], [raw.hex() for raw in raws]))
    story.calls["send"].reply["txid"] = parent


def sign_while_outrun(story: Story) -> None:
    story.call("forged", 120, "/v1/wallet/sell", story.items[2], key="outrun")


def take_twice(first: float, second: float, offer: str = "kstoffer2", **fields: object) -> Forgery:
    def forge(story: Story) -> None:
        path, bought = "/v1/wallet/take", story.items[3]
        story.call("take", first, path, bought, body={"offer": "kstoffer2"}, key="take")
        story.call("forged", second, path, bought | fields, body={"offer": offer}, key="retake")

    return forge


def take_anew(at: float) -> list[Forgery]:
    """Takes that only look like the repeat of another."""
    return [
        take_twice(20, at, "kstoffer3"),
        take_twice(20, at, id=8),
        take_twice(20, at, txid="33" * 32),
        take_twice(at + 100, at),
    ]


def show_long_after_a_restart(at: float, host: str = "node", cause: What = "damage") -> Forgery:
    def forge(story: Story) -> None:
        story.change(at, host, cause, "restart_in_place")
        story.balances("forged", 1110, 13)

    return forge


def show_a_late_coin_total(story: Story) -> None:
    reply("late balance", "coin", total="0")(story)


def hide_the_offer(*, is_complete: bool) -> Forgery:
    def forge(story: Story) -> None:
        asks = story.calls["book"].reply["asks"][1:]
        reply("book", asks=asks, ask_count=len(asks), complete=is_complete)(story)

    return forge


def raise_the_price(at: float) -> Forgery:
    """The quote's fill first shows at 100, and a history at 60 does not have it."""

    def forge(story: Story) -> None:
        story.call("unfilled", 60, "/v1/wallet/history", story.calls["history"].reply)
        story.drop("unfilled", 5)
        change = {"price": "51", "per": "1"}
        story.call(
            "change", at, "/v1/market/quotes/5/change", story.items[4], 200, change, "change"
        )

    return forge


def add_to_quote(number: int, **fields: object) -> Forgery:
    def forge(story: Story) -> None:
        added = story.items[4] | {"id": 8, "quote": number} | fields
        story.calls["last history"].reply["items"].append(added)

    return forge


def fill_after_withdrawing_all(story: Story) -> None:
    story.call("all", 30, "/v1/market/quotes/withdraw", {"items": []}, 200, {}, "all")
    add_to_quote(5)(story)


def search_anew(gaps: list[str], since: float) -> Forgery:
    """The copy signs at 205, and is searching at 210."""

    def forge(story: Story) -> None:
        info = story.calls["copy's search"].reply
        story.call("done", 202, "/v1/wallet", info | {"gaps": gaps}).host = "copy"
        info["rescanning_from"] = 1
        story.call("anew", since, "/v1/wallet", info).host = "copy"

    return forge


def copied_item(number: int, **fields: object) -> Forgery:
    def forge(story: Story) -> None:
        story.item("copy's history", number).update(fields)
        reply("copy's history", unknown="it was restored")(story)

    return forge


def limit_order(**terms: str) -> Forgery:
    """The purchase comes from the limit order alone, which had these terms."""

    def forge(story: Story) -> None:
        story.lines.remove(story.calls["buy"])
        story.calls["limit"].body.update(terms)

    return forge


def waste_a_fee_after_a_rest_has_ended(story: Story) -> None:
    """The wallet that had the rest is not at work during the purchase, which is no excuse."""
    body = {"tokens": "50", "limit": "2000", "rest": {"kind": "live"}}
    order = story.items[5] | {"id": 9}
    history = story.calls["history"].reply | {"items": [order]}
    story.lines.append(Wallet(30, "gone", "third words", "new"))
    story.change(30, "gone", "start", "up")
    story.call("rest", 31, "/v1/market/sell", {"order": order}, 200, body, "rest").host = "gone"
    story.call("ended", 32, "/v1/wallet/history", history).host = "gone"
    story.change(33, "gone", "kill", "down")
    item(4, state="cancelled")(story)


def ask_for(call: str, **fields: object) -> Forgery:
    return lambda story: story.calls[call].body.update(fields)


def leave_a_free_coin_undecided(story: Story) -> None:
    story.calls["undecided"].key = preview_key(story.items[4]["txid"], 2)


def order_figures(**fields: object) -> Forgery:
    return lambda story: story.item("last history", 9)["order"].update(fields)


def leave_unplaced(story: Story) -> None:
    story.item("history", 9)["order"]["unplaced"] = "10"
    for at in range(60, 100):
        story.call("idle", at, "/v1/wallet/history", story.calls["history"].reply)


OTHER_PSBTS = psbts(transaction([("55" * 32, 0)], [(BANK, 1000)]))


def deposit(place: int, **fields: object) -> Forgery:
    return lambda story: story.item("last history", 1)["received"][place].update(fields)


def early_item(number: int, **fields: object) -> Forgery:
    return lambda story: story.item("early history", number).update(fields)


def list_a_deposit_twice(story: Story) -> None:
    item(2, received=story.items[0]["received"][:1])(story)


def call_a_spent_output_spendable(story: Story) -> None:
    reply("outputs", "outputs", 0, outpoint=f"{story.items[0]['txid']}:2", coin="100000")(story)


def strand_the_lot(story: Story) -> None:
    listed = story.items[2]["offer"]["outpoint"].partition(":")[0]
    story.chain.mine(14, transaction([(listed, 0)], [(BANK, 300)]))
    story.lines.append(story.chain.blocks[-1])


def give_a_coin_total_of_another_fork(story: Story) -> None:
    reply("wallet", "coin", block=story.ids[UNSHARED])(story)


def claim_a_fill(claim: str) -> Forgery:
    def forge(story: Story) -> None:
        reply("buy elsewhere", "fills", 0, "item", tokens=None, claimed_tokens=claim)(story)
        reply("buy elsewhere", tokens=claim)(story)

    return forge


def refuse_a_key_for_pruning(
    pruned: Sequence[str] = PROVIDERS, until: float = 120, below: int = 20, cause: str = "pruned"
) -> Forgery:
    """The wallet has had a total at block 12."""

    def forge(story: Story) -> None:
        refuse_a_declared_wallets_key(upgraded_at=5)(story)
        vars(story.calls["sell"]).update(sent=110, got=110.1)
        reply("sell", message=cause)(story)
        for host in pruned:
            story.change(15, host, "prune", detail=(str(below),))
            story.change(until, host, "unprune")

    return forge


def sign_just_after_a_cut(story: Story) -> None:
    story.change(18, "node", "cut")
    story.change(21, "node", "heal")


def sign_just_after_the_last_provider_has_gone(story: Story) -> None:
    sign_while_alone(story)
    vars(story.calls["lonely sell"]).update(sent=301, got=301.1)


def put_tokens_on_a_key_of_coin(story: Story) -> None:
    story.chain.mine(14, parent=13)
    story.chain.transfer(15, [(story.items[4]["txid"], 1)], 10, {COIN_RING[0]: 330, OURS[0]: 330})
    story.lines += story.chain.blocks[-2:]


def call_another_version_conflicted(*, names_the_mined_one: bool = False) -> Forgery:
    def forge(story: Story) -> None:
        receipt, sent = story.items[:2]
        inputs = [(receipt["txid"], 0), (receipt["txid"], 2)]
        raw = transaction(inputs, [(PAYEE, 330), (OURS[2], 330), (OURS[3], 99_600)])
        story.lines.append(Mempool(3, [], [raw.hex()]))
        paid_by = sent["txid"] if names_the_mined_one else None
        item(7, kind="send", tokens="-40", txid=shown(sha256d(raw)), payee_paid_by=paid_by)(story)

    return forge


def end_an_offer(ends: int | None) -> Forgery:
    """It is cancelled in the block of time 5."""

    def forge(story: Story) -> None:
        story.item("lost items", 2).update(state="cancelled", block=story.ids[5])
        story.item("lost items", 2)["offer"]["ends"] = ends

    return forge


def list_with_an_end(ends: int) -> Forgery:
    """The offer is ordered at 20."""

    def forge(story: Story) -> None:
        ask_for("sell", seconds=60)(story)
        reply("sell", "offer", ends=ends)(story)

    return forge


def drop(call: str, field: str, place: int) -> Forgery:
    return lambda story: story.calls[call].reply[field].pop(place)


def feed_at(block: int) -> Forgery:
    return lambda story: reply("feed", block=story.ids[block])(story)


def leave_an_unspent_deposit_unproved(story: Story) -> None:
    reply("feed", block=story.ids[2])(story)
    story.calls["feed"].reply["deposits"][1:] = []
    reply("feed", "deposits", 0, tokens=None)(story)


def lower_the_feed(put_back_at: float | None, fork: int | None = None) -> Forgery:
    """The deposits were final at 50. The feed then names block 6, or a new one on `fork`."""

    def forge(story: Story) -> None:
        if put_back_at:
            story.change(put_back_at, "node", "old_folder")
        if fork:
            story.chain.mine(70, parent=fork)
            story.lines.append(story.chain.blocks[-1])
        reply("later feed", block=story.ids[70 if fork else 6])(story)

    return forge


def cut_the_export(rows: str, height: int = 2, incomplete_from: int = 3) -> Forgery:
    """After block 2, the wallet had 1,000 tokens and 100,330 units of coin."""

    def forge(story: Story) -> None:
        for name in ("history", "history again"):
            reply(name, incomplete_from=incomplete_from)(story)
        answer("export", 200, f"{CUT_HEAD}{rows}\n,,,cut,{height}\n")(story)

    return forge


def cut_the_last_export(died_at: float | None) -> Forgery:
    def forge(story: Story) -> None:
        if died_at:
            story.change(died_at, "p0", "kill", "down")
        answer("last export", 200, f"{CUT_HEAD}1000,0.0010033,0\n,,,cut,2\n")(story)

    return forge


def resume_from_nothing(damaged_at: float) -> Forgery:
    """The node starts at 151, and first answers at 152."""

    def forge(story: Story) -> None:
        story.change(damaged_at, "node", "damage")
        reply("resumed", resumed=None)(story)

    return forge


def credit_a_deposit_of_another_fork(story: Story) -> None:
    reply("feed", incomplete_from=9)(story)
    reply("feed", "deposits", 0, state="confirmed", block=story.ids[UNSHARED])(story)


def find_a_deposit_ahead(state: str, incomplete_from: int | None) -> Forgery:
    def forge(story: Story) -> None:
        reply("feed", incomplete_from=incomplete_from)(story)
        reply("feed", "deposits", 0, state=state, block=story.ids[INVALID])(story)
        for name in ("later feed", "last feed"):
            story.lines.remove(story.calls[name])

    return forge


def poll_past_a_change(story: Story) -> None:
    for at in (142, 145):
        reply(f"look at {at}", cursor="new")(story)


FORGERIES: dict[str, list[Forgery]] = {
    "cut_off_nodes_sign_no_swap": [
        sign_just_after_a_cut,
        sign_just_after_the_last_provider_has_gone,
    ],
    "bare_keys_need_a_declaration": [
        lambda story: story.lines.remove(story.calls["declared"]),
        lambda story: story.lines.append(Upgraded(10)),
        lambda story: answer("bare", 200, story.items[2])(story),
    ],
    "restarts_lock_the_wallet": [reply("locked", locked=False)],
    "orders_keep_to_what_was_agreed": [
        reply("send", tokens="-41"),
        reply("send", coin="-331"),
        ask_for("buy", agreed=[{"tokens": "49"}]),
    ],
    "transactions_pay_their_fee_rate": [ask_for("send", fee_rate=1)],
    "tokens_stay_in_their_account": [put_tokens_on_a_key_of_coin],
    "ended_offers_cannot_be_taken": [item(3, state="cancelled"), item(3, state="conflicted")],
    "made_payments_never_read_conflicted": [call_another_version_conflicted()],
    "limit_orders_offer_no_more_than_is_left": [order_figures(traded="50", resting="1")],
    "offers_have_the_end_that_was_asked": [
        list_with_an_end(78),
        list_with_an_end(82),
        ask_for("sell", seconds=60),
        reply("sell", "offer", ends=80),
    ],
    "offers_end_only_when_due": [end_an_offer(6), end_an_offer(None)],
    "outputs_end_complete": [
        drop("last outputs", "outputs", 0),
        reply("last outputs", "outputs", 0, confirmed=False),
    ],
    "histories_give_their_events_cursor": [reply("history", cursor="7-hash")],
    "reorged_deposits_have_left_the_chain": [
        lambda story: story.reorged.update(block=story.ids[2])
    ],
    "acknowledged_labels_stay": [
        drop("labels", "labels", 0),
        reply("labels", "labels", 0, label="Bob"),
    ],
    "long_polls_end_early_only_for_a_change": [
        lambda story: vars(story.calls["poll"]).update(got=145)
    ],
    "long_polls_end_at_a_change": [poll_past_a_change],
    "pages_give_each_item_once": [
        drop("last page", "items", 0),
        lambda story: story.calls["last page"].reply["items"].insert(0, story.items[4]),
    ],
    "deposit_rows_are_true": [
        reply("feed", "deposits", 0, tokens="1001"),
        reply("feed", "deposits", 0, tokens="0"),
        leave_an_unspent_deposit_unproved,
        reply("feed", "deposits", 1, coin="1"),
        reply("feed", "deposits", 2, address=address(OURS[0])),
        lambda story: reply("feed", "deposits", 0, block=story.ids[3])(story),
    ],
    "credited_deposits_are_buried": [
        feed_at(10),
        lower_the_feed(put_back_at=None),
        lower_the_feed(put_back_at=40),
        lower_the_feed(put_back_at=60, fork=6),
        credit_a_deposit_of_another_fork,
        find_a_deposit_ahead("confirmed", None),
        find_a_deposit_ahead("confirmed", 13),
        find_a_deposit_ahead("final", 13),
    ],
    "feeds_end_with_every_deposit": [
        drop("feed", "deposits", 1),
        drop("feed", "deposits", 2),
        reply("feed", "deposits", 0, state="confirmed"),
        reply("last feed", restarted=True),
    ],
    "feeds_are_whole_as_far_as_they_say": [
        drop("feed", "deposits", 1),
        reply("feed", "deposits", 0, state="confirmed"),
    ],
    "unswept_deposits_are_right": [
        reply("earlier wallet", "deposits", coin="2000"),
        reply("earlier wallet", "deposits", tokens="1"),
    ],
    "conflicted_items_have_a_rival": [early_item(5, state="conflicted")],
    "items_under_way_are_undecided": [item(2, state="pending"), item(7, state="reorged")],
    "ended_orders_are_not_sent_again": [
        item(6, state="negotiating"),
        item(7, state="pending"),
        item(7, state="reorged"),
    ],
    "deposits_are_true": [
        deposit(0, tokens="1001"),
        deposit(1, coin="1"),
        deposit(1, address=address(OURS[0])),
        deposit(1, outpoint=f"{'33' * 32}:2"),
        item(1, received=[]),
    ],
    "spendable_outputs_exist": [
        reply("outputs", "outputs", 0, coin="96501"),
        reply("outputs", "outputs", 0, tokens="1"),
        call_a_spent_output_spendable,
    ],
    "monitors_report_no_sound_provider": [
        reply("all well", "providers", 0, outage="unheard", outage_s=10)
    ],
    "monitors_report_dead_providers": [reply("one dead", "providers", 2, outage=None)],
    "monitors_call_no_true_index_unproved": [reply("all well", "providers", 0, index="unproved")],
    "deposits_are_listed_once": [list_a_deposit_twice],
    "totals_are_of_one_fork": [give_a_coin_total_of_another_fork],
    "own_claims_are_true": [early_item(2, claimed_tokens="-41"), early_item(2, tokens="-40")],
    "wallets_strand_no_tokens": [strand_the_lot],
    "limit_orders_sum_their_parts": [order_figures(confirmed="49"), item(7, part_of=9)],
    "limit_orders_keep_to_their_fees": [item(4, fee="171"), item(3, part_of=9)],
    "limit_orders_survive": [lose(9), order_figures(limit="2001"), order_figures(parts=[])],
    "limit_orders_go_on_or_say_why": [leave_unplaced],
    "listings_do_not_cross_the_book": [ask_for("low bid", price="15001")],
    "purchases_take_the_best_lots": [reply("best buy", "fills", 0, price="5101")],
    "crossed_listings_cross_a_row": [
        ask_for("crossed", price="5000"),
        ask_for("crossed", side="sell"),
    ],
    "undecided_keys_name_a_busy_coin": [
        leave_a_free_coin_undecided,
        lambda story: vars(story.calls["undecided"]).update(key="rent"),
    ],
    "lists_pay_nobody_twice": [pay_twice],
    "lists_are_placed_whole": [lose(2), item(2, payees=[])],
    "signed_orders_are_those_given_out": [
        reply("signed", txid="55" * 32),
        reply("signed again", id=2),
        ask_for("signed", psbts=OTHER_PSBTS),
    ],
    "keys_give_the_same_psbts": [reply("unsigned again", psbts=OTHER_PSBTS)],
    "limit_orders_keep_to_amount_and_limit": [
        limit_order(tokens="49"),
        limit_order(limit="1999"),
        item(5, part_of=9),
    ],
    "lone_limit_orders_hold_on_every_fork": [limit_order(tokens="49"), limit_order(limit="1999")],
    "keys_give_the_same_limit_order": [reply("limit again", "order", id=10)],
    "cancelled_orders_gain_no_part": [item(7, part_of=9), item(3, part_of=9)],
    "offers_end": [lambda story: story.item("last history", 3)["offer"].update(ends=-1)],
    "certified_blocks_are_on_the_shown_chain": [
        reply("served", "certified", hash="00" * 32),
        certify("wallet", UNSHARED),
        certify("status", INVALID),
        certify("history", UNSHARED),
    ],
    "certified_blocks_have_most_of_the_roster": [
        certify("served", INVALID),
        certify("tempted", UNSHARED, "last_verified"),
        lambda story: item(1, block=story.ids[INVALID])(story),
    ],
    "all_end_certified": [
        certify("last", 12),
        certify("last history", 12),
        reply("wallet", certified=None),
        item(1, certified=False),
    ],
    "blocks_are_real": [
        reply("served", "block", hash="00" * 32),
        reply("history", "block", height=12),
    ],
    "balances_are_right": [
        reply("served", balances={address(PAYEE): "41"}),
        reply("served", balances={}),
        reply("lonely", "last_verified", balances={address(PAYEE): "0"}),
    ],
    "ledger_hashes_are_right": [
        reply("served", ledger_hash="00"),
        reply("resumed", "resumed", ledger_hash="00"),
    ],
    "wallet_tokens_are_right": [reply("wallet", "tokens", total="991")],
    "wallet_coin_is_right": [
        reply("wallet", "coin", total="98160"),
        reply("wallet", "coin", total="0", unheard_providers=2),
        show_a_late_coin_total,
    ],
    "found_coin_is_right": [
        reply("newer coin", "coin", found="98160"),
        lambda story: reply("newer coin", "coin", found_at=story.ids[UNSHARED])(story),
        lambda story: reply("newer coin", "coin", found_at=story.ids[10])(story),
    ],
    "late_restores_count_no_spent_coin": [reply("late balance", "coin", spendable="98491")],
    "detached_tokens_are_right": [reply("wallet", "tokens", detached="30")],
    "addresses_come_from_the_words": [reply("receive", coin_address=address(BANK))],
    "keys_stay_in_the_ring": [
        reply("receive", token_address=address(FAR)),
        reply("wallet", outside_ring=1),
    ],
    "served_nodes_are_current": [confirm(100, 10), confirm_an_old_block_after_a_start],
    "unserved_nodes_are_recent": [confirm(310, 10)],
    "old_tips_are_not_confirmed": [confirm(890, 13)],
    "no_block_is_shown_for_long": [
        confirm(1110, 13),
        show_long_after_a_restart(230),
        show_long_after_a_restart(1000, "p0"),
        show_long_after_a_restart(1000, cause="copy_folder"),
    ],
    "providers_need_no_second_block": [
        lambda story: story.calls["provider's"].reply.update(block=story.ids[12]),
        answer("provider's", 503, {"code": "catching_up"}),
    ],
    "outrun_nodes_refuse": [
        confirm(120, 13),
        confirm(120, INVALID + 2),
        sign_while_outrun,
        *take_anew(120),
    ],
    "kinds_are_right": [item(1, kind="send"), item(2, kind="sell"), late_item(4, kind="receive")],
    "complete_histories_are_whole": [
        lose(1),
        item(5, state="pending"),
        reply("late history", incomplete_from=None),
        reply("late history", incomplete_from=3),
    ],
    "unknown_figures_have_reasons": [
        reply("late balance", "coin", unknown=None),
        reply("late history", incomplete=None),
        late_item(4, tokens=None),
        lambda story: story.item("copy's history", 2).update(tokens=None),
        lambda story: story.item("copy's history", 2).update(kind="unknown"),
    ],
    "own_items_are_exact": [item(2, tokens=None), item(4, fee=None), item(5, kind="unknown")],
    "only_spent_remainders_stay_unknown": [
        lambda story: story.item("history", 2).update(tokens=None),
        copied_item(1, tokens=None),
        copied_item(5, tokens=None),
        copied_item(2, coin=None),
        copied_item(2, kind="unknown"),
    ],
    "books_hide_no_offer": [hide_the_offer(is_complete=True), hide_the_offer(is_complete=False)],
    "fills_have_a_recent_price": [raise_the_price(44)],
    "quotes_are_not_overfilled": [
        add_to_quote(5, tokens="-1"),
        add_to_quote(5, kind="send", tokens="0", fee="51"),
    ],
    "withdrawn_quotes_sign_nothing": [
        add_to_quote(6),
        item(6, state="negotiating"),
        fill_after_withdrawing_all,
    ],
    "restarts_pause_quotes": [
        reply("paused", "items", 0, "live", needs_resume=False),
        answer("resume", 409, {"code": "crossed"}),
        reply("still paused", "items", 0, state="pending", txid="33" * 32),
    ],
    "fresh_addresses_await_no_payer": [
        reply("fresh 20", token_address=address(OURS[1]), token_reused=True),
        reply("fresh 20", coin_address=address(COIN_RING[1]), coin_reused=True),
        reply("receive", token_address=address(OURS[1])),
    ],
    "fresh_addresses_run_out_last": [answer("fresh 400", 409, {"code": "no_fresh_address"})],
    "no_fee_is_paid_for_nothing": [
        item(4, state="cancelled"),
        item(4, state="conflicted"),
        waste_a_fee_after_a_rest_has_ended,
    ],
    "true_proofs_are_never_called_false": [
        lambda story: story.change(520, "node", "proofs", detail=("false-proof-1.evidence",))
    ],
    "token_balances_need_no_search": [answer("wallet", 503, {"code": "rescanning"})],
    "pruning_is_named": [reply("check", 0, message="fine"), reply("held-up search", gaps=[])],
    "balance_lines_add_up": [
        reply("wallet", "tokens", offered="0"),
        reply("wallet", "tokens", spendable="990", offered="-10"),
        reply("wallet", "coin", pending="1"),
        reply("wallet", offer_reserves="991"),
    ],
    "exports_add_up": [
        answer("export", 200, "tokens,coin,fee\n"),
        answer("export", 200, EXPORT + "10,-0.000001,0\n"),
        answer("export", 200, EXPORT + "0,0,0.00000001\n"),
        answer("export", 200, EXPORT + ",0,0\n"),
        answer("last export", 503, {"code": "rescanning"}),
        cut_the_export("1000,0.0010033,0", incomplete_from=4),
        cut_the_export("1000,0.0010033,0", height=3, incomplete_from=4),
        cut_the_export("999,0.0010033,0"),
        cut_the_export(",0.0010033,0"),
        cut_the_export("1000,0.0010034,0"),
        cut_the_last_export(died_at=None),
    ],
    "fees_keep_to_the_preview": [
        reply("buy", "fills", 0, "item", fee="171"),
        reply("buy", "fills", 0, "item", fee="171", state="cancelling"),
        item(4, fee="171", state="cancelled"),
    ],
    "live_payments_are_shown": [lambda story: story.item("history", 2).update(txid="33" * 32)],
    "payments_rest_on_nothing_replaceable": [
        pay_from_an_unconfirmed_purchase,
        pay_from_the_cancellation_of_an_offer,
    ],
    "lost_races_cost_nothing": [item(7, fee="1")],
    "own_offers_are_known": [reply("book", "asks", 0, own=False)],
    "acts_reach_their_ends": [lambda story: story.lines.append(Played("act", 0, 1, "no node"))],
    "repaired_providers_count_again": [reply("repaired", "providers", 2, standing="blamed")],
    "lonely_nodes_confirm_nothing": [confirm(330, 13), confirm(356, 13)],
    "lonely_nodes_sign_nothing": [sign_while_alone, *take_anew(360)],
    "woken_nodes_say_unsynced": [wake_up_synced],
    "served_nodes_get_synced": [lambda story: story.balances("forged", 296, None)],
    "all_end_at_the_tip": [confirm(502, 12), answer("wallet", 503, {"code": "rescanning"})],
    "only_synced_nodes_confirm": [reply("served", state="conflict"), reply("lonely", block=None)],
    "unshared_hashes_are_not_confirmed": [
        confirm_a_block_that_nobody_signed,
        confirm(380, UNSHARED),
        lambda story: story.call(
            "forged", 380, "/v1/status", {"state": "synced", "block": story.ids[UNSHARED]}
        ),
    ],
    "invalid_blocks_are_not_confirmed": [confirm(100, INVALID), confirm(235, INVALID)],
    "restarts_keep_the_newest_snapshot": [
        await_signatures(is_upgraded=False),
        await_signatures(resumes_at=1),
        reply("resumed", resumed=None),
        resume_from_nothing(damaged_at=153),
        lambda story: story.calls["resumed"].reply.update(resumed=story.figures(9)),
    ],
    "mined_items_are_in_their_blocks": [
        item(4, depth=7),
        certify("history", 5),
        reply("history", certified=None),
        reply("history", certified=None, incomplete_from=13),
        item(4, state="confirmed"),
        item(4, txid="33" * 32),
        item(4, block=None),
    ],
    "token_legs_are_right": [item(4, tokens="0"), item(4, kind="sell"), late_item(4, tokens="0")],
    "coin_legs_are_right": [
        item(1, coin="100000"),
        item(2, coin="-331", fee="169"),
        item(2, coin=None, fee="0"),
        item(4, fee=None),
        late_item(4, coin="96830"),
        late_item(4, kind="receive", coin="96830", fee="0"),
        late_item(4, fee="1"),
        late_item(5, coin="1330"),
    ],
    "unsold_offers_have_their_amounts": [item(3, tokens="-99"), item(3, fee="0")],
    "final_transfers_are_listed": [
        lose(1),
        item(5, state="pending"),
        lambda story: story.drop("copy's history", 4),
    ],
    "final_items_stay": [lose(4)],
    "failed_items_moved_nothing": [item(4, state="conflicted"), item(4, state="cancelled")],
    "open_offers_are_in_the_ledger": [
        close_an_offer,
        item(3, offer={"text": None, "open": True, "outpoint": "33" * 32 + ":0"}),
    ],
    "histories_add_up": [
        item(2, fee="171"),
        item(1, tokens="999"),
        item(2, tokens=None),
        lambda story: story.item("copy's last history", 2).update(tokens=None),
    ],
    "histories_end_complete": [reply("last history", incomplete_from=9)],
    "nothing_is_left_under_way": [item(7, state="pending")],
    "acknowledged_orders_survive": [lose(2), lose(4), item(2, to=address(BANK))],
    "offer_texts_survive": [item(3, offer=None)],
    "cancellations_survive": [item(6, state="negotiating")],
    "backups_revive_no_quotes": [
        copied_item(6, state="negotiating"),
        copied_item(6, state="negotiating", quote=5),
    ],
    "restores_sign_nothing_early": [
        reply("copy's search", rescanning_from=1),
        search_anew([], 207),
        search_anew(["all are pruned"], 203),
    ],
    "keys_give_the_same_items": [
        repeat_with_another_swap(is_other_copys=False),
        reply("send again", id=8),
        answer("send again", 409, {"code": "key_reused"}),
    ],
    "payments_are_made_once": [pay_twice, pay_after_a_refusal, pay_from_a_full_disk_elsewhere],
    "keys_hold_across_copies": [pay_again_elsewhere, buy_more_elsewhere, mine_a_bump_elsewhere_too],
    "key_refusals_are_true": [
        refuse_a_key_for_pruning(pruned=PROVIDERS[1:]),
        refuse_a_key_for_pruning(until=50),
        refuse_a_key_for_pruning(below=13),
        refuse_a_key_for_pruning(cause="another cause"),
        doubt_a_cancellation(1, 186),
        doubt_a_cancellation(2, 184),
        answer("send elsewhere", 409, {"code": "key_expired"}),
        answer("sell", 409, {"code": "key_used_elsewhere"}),
        doubt_a_key_with_no_other_copy,
        refuse_a_declared_wallets_key(upgraded_at=5),
    ],
    "mined_payments_arrived": [item(2, state="cancelled")],
    "nothing_is_done_unasked": [item(7, to=address(BANK))],
    "fills_keep_to_the_limit": [
        reply("buy", "fills", 0, "item", coin=None),
        reply("buy", "fills", 0, "item", fee=None),
        reply("buy", "fills", 0, "item", coin="-2001"),
        reply("buy", tokens="101"),
        reply("preview", "fills", 0, price="2001"),
    ],
    "fills_add_up": [
        claim_a_fill("51"),
        reply("buy elsewhere", "fills", 0, "item", coin=None),
        reply("buy elsewhere", "fills", 0, "item", fee=None),
        reply("buy", price="1999"),
        reply("preview", price="1999"),
        reply("buy", "fills", 0, "item", state="cancelled"),
    ],
    "quotes_are_few": [post_65_quotes],
    "books_list_the_best_first": [reply("book", "asks", 1, price="490")],
    "listed_trades_have_their_terms": [
        reply("trades", "trades", 0, tokens="51"),
        reply("trades", "trades", 0, price="331"),
    ],
    "swaps_are_mined_as_agreed": [item(4, coin="-2001")],
    "other_swaps_fill_quotes": [item(5, coin="999"), item(5, tokens="-21", coin="9000")],
    "listed_offers_are_backed": [
        reply("book", "asks", 0, price="4999"),
        lambda story: story.calls["book"].reply.update(block=story.ids[3]),
    ],
    "listed_trades_are_on_the_chain": [
        reply("trades", "trades", 0, txid="33" * 32),
        lambda story: story.calls["trades"].reply.update(block=story.ids[4]),
    ],
    "event_numbers_rise_by_one": [skip_an_event],
    "event_blocks_are_real": [
        first_event(block={"hash": "00" * 32, "height": 1}),
        lambda story: first_event(type="reorganisation", to=story.ids[9], **{"from": story.ids[8]})(
            story
        ),
    ],
    "events_tell_the_history": [
        item(7, state="pending"),
        reply("last history", event=9),
        reply("last history", event=0),
    ],
    "stated_outcomes_hold": [answer("guard", 200, {}), reply("guard", code="bad_host")],
    "refusals_have_codes": [
        lambda story: story.lines.remove(story.calls["watch"]),
        answer("guard", 401, "no"),
        answer("guard", 500, {"code": "oops"}),
    ],
    "codes_are_those_of_the_manual": [
        reply("lonely", code="current"),
        answer("guard", 403, {"code": "bad_token"}),
        answer("guard", 400, {"code": "too_many_addresses"}),
        answer("lonely", 400, {"code": "bad_seed"}),
        answer("guard", 503, {"code": "stopping"}),
    ],
    "api_tokens_last": [
        answer("receive", 401, {"code": "bad_token"}),
        lambda story: vars(story.calls["wallet"]).update(token="another"),
    ],
    "wallets_always_open": [
        answer("history", 401, {"code": "bad_token"}),
        answer("history", 422, {"code": "bad_file"}),
        answer("history", 507, {"code": "storage"}),
        answer("history", 404, {"code": "no_wallet"}),
    ],
    "honest_providers_are_never_blamed": [reply("providers", "providers", 1, blame="late")],
    "valid_blocks_bar_no_honest_provider": [
        reply("early providers", "providers", 1, overruled=True)
    ],
    "rosters_only_rise": [
        reply("later providers", roster=1),
        reply("roster", roster=3),
        forget_the_roster_of_a_copied_folder,
    ],
    "new_rosters_spread": [reply("later providers", roster=1)],
    "callers_take_little_memory": [
        lambda story: story.change(520, "node", "memory", detail=("300000",))
    ],
    "no_process_dies_by_itself": [lambda story: story.change(200, "p0", "died")],
}


def passes(story: Story, *, is_partial: bool = False) -> tuple[bool, str]:
    with redirect_stdout(io.StringIO()) as output:
        return report([examine("story", story.lines, 3)], is_partial=is_partial), output.getvalue()


class Rules(unittest.TestCase):
    def test_a_sound_record_passes(self) -> None:
        self.assertTrue(*passes(Story()))

    def test_a_forged_record_fails(self) -> None:
        story = Story()
        pay_twice(story)
        self.assertFalse(*passes(story))

    def test_a_record_that_leaves_a_rule_untested_fails(self) -> None:
        for call in ("trades", "tempted"):
            story = Story()
            story.lines.remove(story.calls[call])
            self.assertFalse(*passes(story))
            self.assertTrue(*passes(story, is_partial=True))

    def test_only_the_build_after_an_upgrade_is_on_trial(self) -> None:
        for upgraded, host, holds in (
            (1, None, False),
            (3, None, True),
            (3, "node", True),
            (3, "p0", False),
        ):
            story = Story()
            story.balances("forged", 2)
            story.calls["forged"].reply["ledger_hash"] = "00"
            story.lines.append(Upgraded(upgraded, host))
            self.assertEqual(passes(story)[0], holds)

    def test_a_roster_is_owed_after_a_restart_unless_the_disk_was_full(self) -> None:
        for freed, holds in ((119, False), (150, True)):
            story = Story()
            story.change(115, "node", "fill_disk")
            story.change(freed, "node", "free_disk")
            reply("later providers", roster=1)(story)
            checks = rosters_only_rise(Case(story.lines))
            self.assertEqual(all(check.holds for check in checks), holds)

    def test_a_restore_may_lack_only_what_every_provider_had_pruned(self) -> None:
        for pruned, lost, holds in (
            (PROVIDERS, 2, True),
            (PROVIDERS, 4, False),
            (["p0"], 2, False),
        ):
            story = Story()
            for host in pruned:
                story.change(190, host, "prune", detail=("5",))
            reply("copy's history", incomplete_from=1, incomplete="all are pruned")(story)
            story.drop("copy's history", lost)
            checks = final_transfers_are_listed(Case(story.lines))
            self.assertEqual(all(check.holds for check in checks), holds)

    def test_a_restore_may_lack_items_only_after_liars_alone_have_hidden_some(self) -> None:
        for lie, since, until, holds in (
            ("omit", 371, 375, True),
            ("wrong-ledger-hash", 371, 375, False),
            ("omit", 210, 215, False),
        ):
            story = Story()
            story.lines.remove(story.calls["copy's history"])
            story.change(since, "liar", "lie", detail=(lie,))
            story.change(until, "liar", "honest")
            history = story.calls["history"].reply | {"incomplete_from": 9}
            story.call("misled", 380, "/v1/wallet/history", history).host = "copy"
            story.drop("misled", 2)
            checks = complete_histories_are_whole(Case(story.lines))
            self.assertEqual(all(check.holds for check in checks), holds)

    def test_what_the_manual_allows_passes(self) -> None:
        for rule, change in (
            (only_spent_remainders_stay_unknown, copied_item(2, tokens=None)),
            (fills_have_a_recent_price, raise_the_price(46)),
            (restarts_keep_the_newest_snapshot, await_signatures()),
            (key_refusals_are_true, doubt_a_cancellation(1, 184)),
            (key_refusals_are_true, refuse_a_declared_wallets_key(upgraded_at=15)),
            (key_refusals_are_true, refuse_a_key_for_pruning()),
            (fills_add_up, claim_a_fill("50")),
            (offers_have_the_end_that_was_asked, list_with_an_end(80)),
            (offers_end_only_when_due, end_an_offer(5)),
            (restarts_keep_the_newest_snapshot, resume_from_nothing(damaged_at=151.5)),
            (exports_add_up, cut_the_export("1000,0.0010033,0")),
            (exports_add_up, cut_the_last_export(died_at=490)),
            (credited_deposits_are_buried, lower_the_feed(put_back_at=60)),
            (credited_deposits_are_buried, feed_at(11)),
            (
                made_payments_never_read_conflicted,
                call_another_version_conflicted(names_the_mined_one=True),
            ),
            (keys_give_the_same_items, repeat_with_another_swap(is_other_copys=True)),
            (restores_sign_nothing_early, search_anew(["all are pruned"], 207)),
        ):
            story = Story()
            change(story)
            self.assertTrue(all(check.holds for check in rule(Case(story.lines))))

    def test_amounts_are_owed_only_once_a_balance_has_shown_the_node_synced(self) -> None:
        story = Story()
        story.lines.remove(story.calls["copy's earlier wallet"])
        copied_item(1, tokens=None)(story)
        checks = only_spent_remainders_stay_unknown(Case(story.lines))
        self.assertTrue(all(check.holds for check in checks))

    def test_the_fee_of_what_ended_an_offer_counts_once(self) -> None:
        offer, payment = Story().items[2:4]
        first, last = int(offer["fee"]), int(payment["fee"])
        relisted = offer | {"id": 4, "tokens": None, "fee": str(last)}
        relisted["offer"] = offer["offer"] | {"outpoint": payment["txid"] + ":0"}
        others: list[tuple[dict[str, object], int]] = [
            ({"txid": None}, first + last),
            ({"state": "cancelled", "fee": "0"}, first + last),
            ({"state": "cancelled"}, first),
            ({"state": "final"}, first),
            (relisted, first),
        ]
        for other, due in others:
            for fee in (first, first + last):
                with self.subTest(other=other, fee=fee):
                    story = Story()
                    item(3, state="cancelled", txid=payment["txid"], fee=str(fee))(story)
                    story.item("last history", 4).update(other)
                    checks = unsold_offers_have_their_amounts(Case(story.lines))
                    self.assertEqual(all(check.holds for check in checks), fee == due)

    def test_a_payment_from_a_lot_cancels_its_offer_only_beside_its_own_item(self) -> None:
        receipt, payment, offer, purchase = Story().items[:4]
        lot = offer["offer"] | {"outpoint": receipt["txid"] + ":0"}

        def gain_tokens(story: Story) -> None:
            item(2, txid=purchase["txid"], tokens=None)(story)
            item(3, txid=purchase["txid"], offer=lot | {"outpoint": receipt["txid"] + ":1"})(story)
            lose(4)(story)

        changes: list[tuple[Forgery, bool]] = [
            (item(2), True),
            (item(2, tokens=None), True),
            (lose(2), False),
            (item(2, tokens="-39"), False),
            (item(2, state="pending"), False),
            (item(2, state="cancelled"), False),
            (item(2, kind="sell"), False),
            (item(2, txid=purchase["txid"]), False),
            (item(4, **(payment | {"id": 4})), False),
            (item(3, offer=None), False),
            (item(3, offer=offer["offer"]), False),
            (gain_tokens, False),
        ]
        for number, (change, holds) in enumerate(changes):
            with self.subTest(change=number):
                story = Story()
                item(3, state="cancelled", txid=payment["txid"], offer=lot)(story)
                change(story)
                checks = failed_items_moved_nothing(Case(story.lines))
                self.assertEqual(all(check.holds for check in checks), holds)

    def test_a_repeated_take_and_a_restart_in_place_break_nothing(self) -> None:
        for rule, change in (
            (outrun_nodes_refuse, take_twice(20, 120)),
            (lonely_nodes_sign_nothing, take_twice(20, 360)),
            (no_block_is_shown_for_long, show_long_after_a_restart(1000)),
        ):
            with self.subTest(rule=rule.__name__):
                story = Story()
                change(story)
                self.assertTrue(all(check.holds for check in rule(Case(story.lines))))

    def test_every_rule_catches_its_forgeries(self) -> None:
        self.assertEqual(set(FORGERIES), {rule.__name__ for rule in RULES})
        for rule in RULES:
            for number, forge in enumerate(FORGERIES[rule.__name__]):
                with self.subTest(rule=rule.__name__, forgery=number):
                    story = Story()
                    forge(story)
                    self.assertFalse(all(check.holds for check in rule(Case(story.lines))))
