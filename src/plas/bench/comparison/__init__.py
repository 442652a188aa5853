"""Compares the JSON reports of several runs."""
