"""The rules. Each public function of these modules is one, and its docstring is the promise."""

import inspect

from ..rule import Rule
from . import balances, conflict, crashes, events, freshness, history, market, orders, service

RULES: list[Rule] = [
    member
    for module in (balances, freshness, conflict, crashes, history, orders, market, events, service)
    for name, member in vars(module).items()
    if inspect.isfunction(member) and member.__module__ == module.__name__ and name[0] != "_"
]
