"""The rules. Each public function of these modules is one, and its docstring is the promise."""

import inspect

from ..rule import Rule
from . import (
    addresses,
    amounts,
    balances,
    certificates,
    completeness,
    conflict,
    copies,
    crashes,
    deposits,
    events,
    feed,
    freshness,
    history,
    limits,
    market,
    money,
    monitors,
    orders,
    outcomes,
    prices,
    quotes,
    reading,
    refusals,
    service,
    shops,
    signing,
)

_MODULES = (
    addresses,
    balances,
    freshness,
    conflict,
    certificates,
    crashes,
    history,
    outcomes,
    deposits,
    feed,
    amounts,
    completeness,
    orders,
    signing,
    copies,
    money,
    market,
    limits,
    prices,
    quotes,
    refusals,
    shops,
    events,
    reading,
    monitors,
    service,
)
RULES: list[Rule] = [
    member
    for module in _MODULES
    for name, member in vars(module).items()
    if inspect.isfunction(member) and member.__module__ == module.__name__ and name[0] != "_"
]
