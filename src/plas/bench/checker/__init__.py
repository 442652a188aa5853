"""Checks the promises from outside, on client histories and the engines' ledgers."""
