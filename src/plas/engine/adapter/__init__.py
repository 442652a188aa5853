"""Enrols an OpenAI-compatible server as an engine."""
