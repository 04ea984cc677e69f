"""Helpers for scoring tenders."""
