"""Translation memory and gettext output."""

from .catalog import Catalog
from .translator import Translator

__all__ = ["Catalog", "Translator"]
