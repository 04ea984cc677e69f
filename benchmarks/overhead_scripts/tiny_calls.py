"""Marked calls that take no time and make no request. Argument: calls."""

import sys

from lookahead import tool


@tool(prefetch=True)
def square(number):
    return number * number


print(sum(square(number) for number in range(int(sys.argv[1]))))
