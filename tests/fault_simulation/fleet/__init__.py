"""Runs the processes of a whole fleet in virtual time, and checks them through HTTP."""
