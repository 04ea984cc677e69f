"""Dependency pins, and the advisories that affect them."""

from depscan.feed import advisories
from depscan.models import Severity, parse_requirements

__all__ = ["Severity", "advisories", "parse_requirements"]
